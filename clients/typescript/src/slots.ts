/** The slot of a session, and the map from slots to serving processes. */

import { createXXHash3, type IHasher } from "hash-wasm";

export const SLOT_COUNT = 16_384;

export interface SlotMap {
  mapVersion: number;
  /** Those of the serving processes. */
  urls: string[];
  /** For each slot, the index in `urls` of its owner. */
  owners: (number | null)[];
  sequences: (number | bigint)[];
}

let hasherPromise: Promise<IHasher> | undefined;

/** The same function as the server's, which is part of the API. */
export async function computeSlot(sessionId: string): Promise<number> {
  hasherPromise ??= createXXHash3();
  const digest = (await hasherPromise).init().update(sessionId).digest("binary");
  return Buffer.from(digest).readUInt16BE(6) % SLOT_COUNT;
}
