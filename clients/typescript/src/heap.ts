/** A binary heap whose first item has the lowest `priority`. */
export class MinHeap<T extends { priority: number }> {
  readonly #items: T[] = [];

  get first(): T | undefined {
    return this.#items[0];
  }

  push(item: T): void {
    const items = this.#items;
    let index = items.length;
    for (; index > 0; index = (index - 1) >> 1) {
      const parent = items[(index - 1) >> 1] as T;
      if (parent.priority <= item.priority) {
        break;
      }
      items[index] = parent;
    }
    items[index] = item;
  }

  pop(): T | undefined {
    const items = this.#items;
    const [first, last] = [items[0], items.pop()];
    if (last === undefined || items.length === 0) {
      return first;
    }
    const getPriority = (index: number) => items[index]?.priority ?? Number.POSITIVE_INFINITY;
    for (let index = 0; ;) {
      const childIndex = 2 * index + (getPriority(2 * index + 2) < getPriority(2 * index + 1) ? 2 : 1);
      if (last.priority <= getPriority(childIndex)) {
        items[index] = last;
        return first;
      }
      items[index] = items[childIndex] as T;
      index = childIndex;
    }
  }
}
