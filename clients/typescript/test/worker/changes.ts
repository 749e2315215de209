/** Functions that change what they capture. */

export class Cart {
  readonly #lines = [5, 7];

  takeLine(): number {
    return this.#lines.pop() ?? 0;
  }
}

/** Each returns a function that changes a variable of its own. */
export const CHANGES: Record<string, () => () => unknown> = {
  "an array": () => {
    const changed = [5, 7];
    return () => changed.pop();
  },
  "a nested field": () => {
    const changed = { lines: [{ id: 0 }] };
    return () => changed.lines.map((line) => Object.assign(line, { id: 1 })).length;
  },
  "a map": () => {
    const changed = new Map([["cents", 1]]);
    return () => changed.set("cents", 2).size;
  },
  bytes: () => {
    const changed = new Uint8Array(2);
    return () => changed.fill(1).length;
  },
  "a binding": () => {
    let changed = 0;
    return () => (changed += 1);
  },
  "a binding by a prefix operator": () => {
    let changed = 0;
    return () => ++changed;
  },
  "a binding by destructuring": () => {
    let changed = 0;
    return () => {
      ({ cents: changed } = { cents: 1 });
      return changed;
    };
  },
  "an instance": () => {
    const changed = new Cart();
    return () => changed.takeLine();
  },
  "a URL": () => {
    const changed = new URL("https://example.com");
    return () => changed.searchParams.set("cents", "5");
  },
  headers: () => {
    const changed = new Headers();
    return () => changed.set("cents", "5");
  },
  "a form": () => {
    const changed = new FormData();
    return () => changed.set("cents", "5");
  },
  "a field of a collection's subclass": () => {
    const changed = new (class extends Map {
      total = 0;
    })();
    return () => ++changed.total;
  },
  "a spread array": () => {
    const changed = [[1]];
    return () => [...changed].map((row) => row.pop());
  },
};
