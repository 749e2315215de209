/** Waits until workflow code has run as far as it can. See journal/typescript-turns.md. */

let nextImmediate: Promise<void> | undefined;

/** Call it from a microtask. Node then empties that queue first, and polls for no I/O. */
export function waitForMicrotasks(): Promise<void> {
  return new Promise(process.nextTick);
}

/** Node also reports unhandled rejections and polls for I/O first. The callers continue together, so their answers share a write. */
export function waitForImmediate(): Promise<void> {
  nextImmediate ??= new Promise((resolve) => {
    setImmediate(() => {
      nextImmediate = undefined;
      resolve();
    });
  });
  return nextImmediate;
}
