/**
 * Keeps the excess of an overload in the client, behind the calls that can still get a timely reply. It does no I/O.
 *
 * A refusal costs a serving process CPU time, so a large excess, which retries multiply, would leave it no time for
 * steps. Each process, shard or session that has recently refused a request has a window: a limit on the attempts in
 * flight, and a queue of the others. The Rust and Python clients have the same rules.
 */

import type { Response } from "./messages.js";

/** From the widest to the narrowest. */
const SCOPES = ["process", "shard", "session"] as const;
const INITIAL_LIMIT = 256;
const MIN_LIMIT = 16;
// Added for each accepted request, while a refusal subtracts 1. So it is also the ratio of refused to accepted requests.
const LIMIT_INCREMENT = 0.1;
// An attempt leaves its windows after this long. A long poll or a cold read would occupy them without loading the server.
const PERMIT_TIMEOUT_MS = 250;
// A window without waiters ends this long after the last refusal.
const IDLE_TIMEOUT_MS = 2_000;
// The waiters up to this age go first, in order. Then the newest goes, so that a call that was delayed or refused does not
// fall behind a whole backlog.
const MAX_NEW_CALL_AGE_MS = 100;
// One in this many slots goes to the oldest waiter, so that none starves.
const OLDEST_CALL_INTERVAL = 6;
// A queue's arrivals are compared with its grants over periods of at least this many grants and this duration.
const MIN_PERIOD_GRANT_COUNT = 128;
const MIN_PERIOD_DURATION_MS = 1_000;
// A queue is steady if its arrivals differ from its grants by less than the grants divided by this.
const STEADY_DIVISOR = 8;

export type Scope = (typeof SCOPES)[number];
/** What identifies the process, the shard and the session of an attempt. */
export type Targets = Record<Scope, string | number | undefined>;

/** Returns undefined unless admission control has refused the request. */
export function getAdmissionScope(response: Response): Scope | undefined {
  return SCOPES.find((scope) => scope === response.headers["quirelog-overload-scope"]);
}

export function getRefusalScope(response: Response): Scope | undefined {
  return response.status === 429 ? (getAdmissionScope(response) ?? "session") : undefined;
}

interface Slot {
  window: Window;
  /** The start of its call. */
  startedAt: number;
  /** Set while the slot waits in its window's queue. */
  notify: (() => void) | undefined;
  isInFlight: boolean;
}

/** Returns the index of the first of the sorted `waiters` that started after `time`, or their count. */
function findLaterWaiter(waiters: readonly Slot[], time: number): number {
  let [start, end] = [0, waiters.length];
  while (start < end) {
    const middle = (start + end) >>> 1;
    [start, end] = (waiters[middle] as Slot).startedAt > time ? [start, middle] : [middle + 1, end];
  }
  return start;
}

/**
 * Tells a queue that neither grows nor drains, as with a fixed number of callers. All slots then go to the oldest waiter,
 * since each call that overtakes is followed by another, and the backlog would time out.
 */
class QueueTrend {
  arrivalCount = 0;
  /** In the previous period. */
  isSteady = false;
  #grantCount = 0;

  constructor(private periodStartedAt: number) {}

  recordGrant(now: number): void {
    this.#grantCount++;
    if (this.#grantCount >= MIN_PERIOD_GRANT_COUNT && now - this.periodStartedAt >= MIN_PERIOD_DURATION_MS) {
      this.isSteady = Math.abs(this.arrivalCount - this.#grantCount) < this.#grantCount / STEADY_DIVISOR;
      [this.periodStartedAt, this.arrivalCount, this.#grantCount] = [now, 0, 0];
    }
  }
}

/** It has waiters only while it is full, so a departure always follows. */
class Window {
  limit = INITIAL_LIMIT;
  inFlightCount = 0;
  /** Sorted by `startedAt`. A slot that no longer waits is skipped. */
  readonly #waiters: Slot[] = [];
  /** The slots granted since the last turn of the oldest waiter. */
  #grantCount = 0;
  readonly #trend: QueueTrend;

  constructor(public lastRefusedAt: number) {
    this.#trend = new QueueTrend(lastRefusedAt);
  }

  isIdle(now: number): boolean {
    return now - this.lastRefusedAt > IDLE_TIMEOUT_MS && this.#waiters.length === 0;
  }

  requestSlot(startedAt: number | undefined, notify: () => void): Slot {
    const slot = { window: this, startedAt: startedAt ?? 0, notify, isInFlight: false };
    if (startedAt === undefined || this.inFlightCount < this.limit) {
      this.#occupySlot(slot);
    } else {
      this.#waiters.splice(findLaterWaiter(this.#waiters, startedAt), 0, slot);
      this.#trend.arrivalCount++;
    }
    return slot;
  }

  releaseSlot(slot: Slot, now: number): void {
    this.inFlightCount -= Number(slot.isInFlight);
    [slot.notify, slot.isInFlight] = [undefined, false];
    this.#grantSlots(now);
  }

  #popNewWaiter(now: number): Slot {
    const index = Math.min(findLaterWaiter(this.#waiters, now - MAX_NEW_CALL_AGE_MS), this.#waiters.length - 1);
    return this.#waiters.splice(index, 1)[0] as Slot;
  }

  /** One splice also removes the calls that have timed out, since each moves the whole array. */
  #popOldestWaiter(): Slot {
    const index = this.#waiters.findIndex((slot) => slot.notify);
    return this.#waiters.splice(0, index < 0 ? this.#waiters.length : index + 1).pop() as Slot;
  }

  #grantSlots(now: number): void {
    while (this.#waiters.length > 0 && this.inFlightCount < this.limit) {
      const grantCount = (this.#grantCount + 1) % OLDEST_CALL_INTERVAL;
      const slot = grantCount === 0 || this.#trend.isSteady ? this.#popOldestWaiter() : this.#popNewWaiter(now);
      const { notify } = slot;
      if (notify) {
        this.#grantCount = grantCount;
        this.#trend.recordGrant(now);
        this.#occupySlot(slot);
        notify();
      }
    }
  }

  #occupySlot(slot: Slot): void {
    [slot.notify, slot.isInFlight] = [undefined, true];
    this.inFlightCount++;
  }
}

export class Throttle {
  readonly #windows = new Map<string, Window>();
  #sweptAt: number;

  constructor(private readonly getTime = () => performance.now()) {
    this.#sweptAt = getTime();
  }

  /** Otherwise an attempt needs no permit. */
  get hasWindows(): boolean {
    return this.#windows.size > 0;
  }

  createPermit(targets: Targets): Permit {
    const now = this.getTime();
    if (now - this.#sweptAt > IDLE_TIMEOUT_MS) {
      this.#sweptAt = now;
      for (const [key, window] of this.#windows) {
        if (window.isIdle(now)) {
          this.#windows.delete(key);
        }
      }
    }
    return new Permit((scope) => this.#windows.get(`${scope} ${targets[scope]}`), this.getTime);
  }

  /** Opens a window for the target of `scope`, or keeps it open. */
  recordRefusal(targets: Targets, scope: Scope): void {
    const key = `${scope} ${targets[scope]}`;
    const window = this.#windows.get(key) ?? new Window(this.getTime());
    window.lastRefusedAt = this.getTime();
    this.#windows.set(key, window);
  }
}

/** The slots of one attempt in its windows. Its owner must call `releaseSlots` in the end. */
export class Permit {
  readonly #slots = new Map<Scope, Slot>();
  #expiresAt = Number.POSITIVE_INFINITY;

  constructor(
    private readonly findWindow: (scope: Scope) => Window | undefined,
    private readonly getTime: () => number,
  ) {}

  /**
   * Returns whether it has a slot in each window. Otherwise call it again once `notify` has been called.
   *
   * While it waits, it holds no slot in a wider window, so that a flood of one session does not delay the others. Without
   * `startedAt`, the start of the call, it never waits.
   */
  requestSlots(startedAt: number | undefined, notify: () => void): boolean {
    if ([...this.#slots.values()].some((slot) => slot.notify)) {
      return false;
    }
    const now = this.getTime();
    for (const [index, scope] of SCOPES.entries()) {
      const window = this.#slots.has(scope) ? undefined : this.findWindow(scope);
      if (window && !window.isIdle(now)) {
        const slot = window.requestSlot(startedAt, notify);
        this.#slots.set(scope, slot);
        if (!slot.isInFlight) {
          this.releaseSlots(SCOPES.slice(0, index));
          return false;
        }
      }
    }
    this.#expiresAt = now + PERMIT_TIMEOUT_MS;
    return true;
  }

  /** The reply still adjusts the limits. */
  releaseIfExpired(): void {
    const now = this.getTime();
    if (now >= this.#expiresAt) {
      this.#expiresAt = Number.POSITIVE_INFINITY;
      for (const slot of this.#slots.values()) {
        // Long polls get no reply that would raise the limit, so it doubles with each timeout until a refusal.
        slot.window.limit += Number(now - slot.window.lastRefusedAt > PERMIT_TIMEOUT_MS);
        slot.window.releaseSlot(slot, now);
      }
    }
  }

  /**
   * `refusalScope` is undefined if the request was admitted. It keeps the slot of that scope, for the delay before the
   * retry. At `MIN_LIMIT` each waiter would otherwise take the slot in turn, and be refused too.
   */
  recordReply(refusalScope: Scope | undefined): void {
    for (const [scope, { window }] of this.#slots) {
      window.limit =
        scope === refusalScope
          ? Math.max(Math.min(window.limit, window.inFlightCount) - 1, MIN_LIMIT)
          : window.limit + LIMIT_INCREMENT;
    }
    this.releaseSlots(SCOPES.filter((scope) => scope !== refusalScope));
  }

  releaseSlots(scopes: readonly Scope[] = SCOPES): void {
    for (const scope of scopes) {
      const slot = this.#slots.get(scope);
      this.#slots.delete(scope);
      slot?.window.releaseSlot(slot, this.getTime());
    }
  }
}
