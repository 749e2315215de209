/** Describes a request and its result, without doing I/O. */

import { randomUUID } from "node:crypto";
import type { JsonObject, Request, Response } from "./messages.js";

export interface CallOptions {
  /** Ends the call with the signal's reason. A write may still commit, so give it a `key` if it will be repeated. */
  signal?: AbortSignal;
}

export interface Operation<T>
  extends CallOptions,
    Pick<Request, "method" | "path" | "body" | "statements" | "upload" | "download"> {
  /** Throws for a body that is truncated or has another shape. */
  decode: (response: Response) => T;
  key?: string;
  /** Identifies the attempts of one call: a refused signal's key may be used again, and a snapshot has none. */
  requestId?: string;
  /** How long the server may hold the request before it answers. */
  waitMs?: number;
  isLongRunning?: boolean;
  /** The request is not sent again while an attempt may commit. */
  isSentOnce?: boolean;
  /** Every request other than a GET is bound to a sequence of its session, unless this is set. */
  needsNoSequence?: boolean;
  /** An attempt leaves the outcome "not_committed", whatever becomes of it. */
  cannotCommit?: boolean;
  /** It gets one short attempt. */
  isBestEffort?: boolean;
  /** The session that the write concerns, if it is not the one in the path. */
  targetId?: string;
  /** Reads the session's sequence first. A refusal would come too late for an upload, or for copies without a key. */
  readsSequence?: boolean;
  /** A change of the cluster, which allocates a sequence first so that a late copy cannot undo a later change. */
  isClusterChange?: boolean;
  /** The start of the first run of its transaction, which keeps its position in the throttle when it runs again. */
  firstRunAt?: number;
  /** It never waits in the throttle, because its transaction may hold a lock, or else is likelier to conflict. */
  continuesTransaction?: boolean;
}

/** A route with pages. */
export interface Listing {
  path: string;
  query?: Query;
  itemsField: string;
  isLongRunning?: boolean;
}

type Query = Record<string, string | number | boolean | undefined>;

/** Leaves out the parameters that are undefined or empty. */
export function appendQuery(path: string, query: Query): string {
  const pairs = Object.entries(query).filter(([, value]) => value !== undefined && value !== "");
  return `${path}?${pairs.map(([name, value]) => `${name}=${encodeURIComponent(String(value))}`).join("&")}`;
}

export function encodeId(id: string): string {
  if (typeof id !== "string" || id === "") {
    throw new TypeError(`an id must be a string that is not empty, not ${JSON.stringify(id)}`);
  }
  // URL normalization would remove the segments "." and "..".
  return encodeURIComponent(id).replaceAll(".", "%2E");
}

/** Returns a version 7 UUID, which the journal indexes by time. */
export function generateKey(): string {
  const time = Date.now().toString(16).padStart(12, "0");
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}

export function ignoreReply(response: Response): void {
  response.parseBody();
}

/** Throws if `body` lacks the field, as the JSON page of a proxy does. */
export function getField<T>(body: JsonObject, name: string): T {
  if (body[name] === undefined) {
    throw new TypeError(`the body has no field ${name}`);
  }
  return body[name] as T;
}

/** Renames the API's fields to camel case, except within a workflow's `input` and `output`. */
export function convertFieldNames<T>(value: unknown): T {
  if (Array.isArray(value)) {
    return value.map(convertFieldNames) as T;
  }
  if (typeof value !== "object" || value === null || value.constructor !== Object) {
    return value as T;
  }
  const fields = Object.entries(value).map(([name, member]) => [
    name.replace(/_(.)/g, (_, letter: string) => letter.toUpperCase()),
    name === "input" || name === "output" ? member : convertFieldNames(member),
  ]);
  return Object.fromEntries(fields);
}

export function decodeObject<T>(response: Response): T {
  return convertFieldNames(response.parseBody());
}
