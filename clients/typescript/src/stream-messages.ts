/** The encoding of the stream protocol's messages (docs/stream-protocol.md). This module does no I/O. */

import { findStringEnd } from "./json.js";
import { type EncodedStatement, joinStatement } from "./values.js";

export const MAX_FRAME_BYTES = 256 << 10;
export const FIRST_FRAGMENT_FLAG = 1;
export const LAST_FRAGMENT_FLAG = 2;
const MAX_REGISTERED_COUNT = 1024;
const MAX_REGISTERED_BYTES = 256 << 10;
// A longer statement would take much of the table.
const MAX_TEMPLATE_LENGTH = 8 << 10;

export interface ServerMessage {
  type: string;
  id?: number;
  status?: number;
  headers?: Record<string, string>;
  /** JSON text, since only the receiver knows how to read its numbers. A worker's is parsed already. */
  body?: string;
  error?: unknown;
}

/** Parses the array of a text message, or the object that fragments have carried. */
export function parseServerMessages(text: string, isArray: boolean): ServerMessage[] {
  const fieldDepth = isArray ? 2 : 1;
  const bodies: string[] = [];
  let envelope = "";
  let copiedLength = 0;
  let depth = 0;
  let isInBody = false;
  for (let index = 0; index < text.length; index++) {
    const code = text.charCodeAt(index);
    if (code === 0x22) {
      const end = findStringEnd(text, index);
      if (depth === fieldDepth && !isInBody && text.startsWith('"body"', index)) {
        const valueStart = text.indexOf(":", end) + 1;
        isInBody = text.slice(end, valueStart).trim() === ":";
        if (isInBody) {
          envelope += text.slice(copiedLength, valueStart) + bodies.length;
          copiedLength = valueStart;
        }
      }
      index = end - 1;
    } else if (code === 0x5b || code === 0x7b) {
      depth++;
    } else if (code === 0x5d || code === 0x7d || code === 0x2c) {
      if (isInBody && depth === fieldDepth) {
        bodies.push(text.slice(copiedLength, index));
        copiedLength = index;
        isInBody = false;
      }
      depth -= code === 0x2c ? 0 : 1;
    }
  }
  const parsed = JSON.parse(envelope + text.slice(copiedLength));
  const messages: ServerMessage[] = isArray ? parsed : [parsed];
  for (const message of messages) {
    message.body = bodies[Number(message.body)];
  }
  return messages;
}

export function* splitIntoFragments(message: string): Generator<Buffer> {
  const bytes = Buffer.from(message);
  for (let start = 0; start < bytes.length; start += MAX_FRAME_BYTES - 1) {
    const end = start + MAX_FRAME_BYTES - 1;
    const flags = (start === 0 ? FIRST_FRAGMENT_FLAG : 0) | (end >= bytes.length ? LAST_FRAGMENT_FLAG : 0);
    yield Buffer.concat([Buffer.of(flags), bytes.subarray(start, end)]);
  }
}

/** The registered statements of one stream. A statement is registered at its second use, since many have only one. */
export class StatementRegistry {
  readonly #ids = new Map<string, number>();
  readonly #usedOnce = new Set<string>();
  #sizeBytes = 0;

  constructor(private readonly sendMessage: (message: string) => void) {}

  /** Returns the field `statements` after a comma, or nothing without `statements`. */
  encodeField(statements: readonly EncodedStatement[] | undefined): string {
    const elements = statements?.map((statement) => {
      const id = this.#ids.get(statement.template) ?? this.#registerIfRepeated(statement.template);
      return id === undefined ? joinStatement(statement) : `[${id},${statement.parameters}]`;
    });
    return elements ? `,"statements":[${elements.join(",")}]` : "";
  }

  #registerIfRepeated(template: string): number | undefined {
    const id = this.#ids.size;
    if (id === MAX_REGISTERED_COUNT || template.length > MAX_TEMPLATE_LENGTH) {
      return undefined;
    }
    if (!this.#usedOnce.delete(template)) {
      if (this.#usedOnce.size === MAX_REGISTERED_COUNT) {
        this.#usedOnce.clear();
      }
      this.#usedOnce.add(template);
      return undefined;
    }
    const body = `{${template}}`;
    const sizeBytes = this.#sizeBytes + Buffer.byteLength(body);
    if (sizeBytes > MAX_REGISTERED_BYTES) {
      return undefined;
    }
    this.#sizeBytes = sizeBytes;
    this.#ids.set(template, id);
    this.sendMessage(`{"type":"register","id":${id},"body":${body}}`);
    return id;
  }
}
