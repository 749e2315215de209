"""Keeps the excess of an overload in the client, behind the calls that can still get a timely reply. It does no I/O.

A refusal costs a serving process CPU time, so a large excess, which retries multiply, would leave it no time for steps.
Each process, shard or session that has recently refused a request has a window: a limit on the attempts in flight, and
a queue of the others. The Rust and TypeScript clients have the same rules.
"""

import bisect
import threading
import time
from collections.abc import Callable
from dataclasses import dataclass, field

from .messages import Response

SCOPE_HEADER = "quirelog-overload-scope"
# From the widest to the narrowest.
SCOPES = ("process", "shard", "session")
INITIAL_LIMIT = 256.0
MIN_LIMIT = 16.0
# Added for each accepted request, while a refusal subtracts 1. So it is also the ratio of refused to accepted requests.
LIMIT_INCREMENT = 0.1
# An attempt leaves its windows after this long. A long poll or a cold read would occupy them without loading the server.
PERMIT_TIMEOUT_S = 0.25
# A window without waiters ends this long after the last refusal.
IDLE_TIMEOUT_S = 2.0
# The waiters up to this age go first, in order. Then the newest goes, so that a call that was delayed or refused does not
# fall behind a whole backlog.
MAX_NEW_CALL_AGE_S = 0.1
# One in this many slots goes to the oldest waiter, so that none starves.
OLDEST_CALL_INTERVAL = 6
# A queue's arrivals are compared with its grants over periods of at least this many grants and this duration.
MIN_PERIOD_GRANT_COUNT = 128
MIN_PERIOD_DURATION_S = 1.0
# A queue is steady if its arrivals differ from its grants by less than the grants divided by this.
STEADY_DIVISOR = 8

# The URL, the shard and the session of an attempt, in the order of `SCOPES`.
Targets = tuple[str, int, str]


def get_refusal_scope(response: Response) -> str | None:
    if response.status != 429:
        return None
    scope = response.headers.get(SCOPE_HEADER)
    return scope if scope in SCOPES else "session"


@dataclass(slots=True)
class Slot:
    window: "Window"
    # The start of its call.
    started_at: float
    # Set while the slot waits in its window's queue.
    notify: Callable[[], None] | None = None
    is_in_flight: bool = False


def get_start_time(slot: Slot) -> float:
    return slot.started_at


@dataclass(slots=True)
class QueueTrend:
    """Tells a queue that neither grows nor drains, as with a fixed number of callers.

    All slots then go to the oldest waiter, since each call that overtakes is followed by another, and the backlog would
    time out.
    """

    period_started_at: float
    arrival_count: int = 0
    grant_count: int = 0
    # In the previous period.
    is_steady: bool = False

    def record_grant(self, now: float) -> None:
        self.grant_count += 1
        if self.grant_count >= MIN_PERIOD_GRANT_COUNT and now - self.period_started_at >= MIN_PERIOD_DURATION_S:
            self.is_steady = abs(self.arrival_count - self.grant_count) < self.grant_count / STEADY_DIVISOR
            self.period_started_at, self.arrival_count, self.grant_count = now, 0, 0


@dataclass(slots=True)
class Window:
    """It has waiters only while it is full, so a departure always follows."""

    last_refused_at: float
    trend: QueueTrend
    limit: float = INITIAL_LIMIT
    in_flight_count: int = 0
    # Sorted by `started_at`. A slot that no longer waits is skipped.
    waiters: list[Slot] = field(default_factory=list)
    # The slots granted since the last turn of the oldest waiter.
    grant_count: int = 0

    def is_idle(self, now: float) -> bool:
        return now - self.last_refused_at > IDLE_TIMEOUT_S and not self.waiters

    def is_full(self) -> bool:
        return self.in_flight_count >= self.limit

    def occupy_slot(self, slot: Slot) -> None:
        slot.notify, slot.is_in_flight = None, True
        self.in_flight_count += 1

    def release_slot(self, slot: Slot, now: float) -> None:
        self.in_flight_count -= slot.is_in_flight
        slot.notify, slot.is_in_flight = None, False
        while self.waiters and not self.is_full():
            grant_count = (self.grant_count + 1) % OLDEST_CALL_INTERVAL
            prefers_oldest = grant_count == 0 or self.trend.is_steady
            next_slot = self._pop_oldest_waiter() if prefers_oldest else self._pop_new_waiter(now)
            if notify := next_slot.notify:
                self.grant_count = grant_count
                self.trend.record_grant(now)
                self.occupy_slot(next_slot)
                notify()

    def _pop_new_waiter(self, now: float) -> Slot:
        index = bisect.bisect_left(self.waiters, now - MAX_NEW_CALL_AGE_S, key=get_start_time)
        return self.waiters.pop(min(index, len(self.waiters) - 1))

    def _pop_oldest_waiter(self) -> Slot:
        # One deletion also removes the calls that have timed out, since each moves the whole list.
        index = next((index for index, slot in enumerate(self.waiters) if slot.notify), len(self.waiters) - 1)
        slot = self.waiters[index]
        del self.waiters[: index + 1]
        return slot


class Throttle:
    """Thread-safe."""

    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self.get_time = get_time
        # The garbage collector can end an abandoned coroutine, and so release its permit, while this is held.
        self.lock = threading.RLock()
        # While it is empty, an attempt needs no permit.
        self.windows: dict[tuple[str, object], Window] = {}
        self._swept_at = get_time()

    def create_permit(self, targets: Targets) -> "Permit":
        with self.lock:
            if (now := self.get_time()) - self._swept_at > IDLE_TIMEOUT_S:
                windows, self._swept_at = self.windows.items(), now
                self.windows = {key: window for key, window in windows if not window.is_idle(now)}
        return Permit(self, targets)

    def record_refusal(self, targets: Targets, scope: str) -> None:
        """Opens a window for the target of `scope`, or keeps it open."""
        with self.lock:
            now = self.get_time()
            key = scope, targets[SCOPES.index(scope)]
            self.windows.setdefault(key, Window(now, QueueTrend(now))).last_refused_at = now


class Permit:
    """The slots of one attempt in its windows. Its owner must call `release_slots` in the end."""

    def __init__(self, throttle: Throttle, targets: Targets) -> None:
        self._throttle = throttle
        self._targets = targets
        self._slots: dict[str, Slot] = {}
        self._expires_at: float | None = None

    def request_slots(self, started_at: float | None, notify: Callable[[], None]) -> bool:
        """Returns whether it has a slot in each window. Otherwise call it again after `notify` has been called.

        While it waits, it holds no slot in a wider window, so that a flood of one session does not delay the others.
        Without `started_at`, the start of the call, it never waits.
        """
        with self._throttle.lock:
            now = self._throttle.get_time()
            for index, key in enumerate(zip(SCOPES, self._targets, strict=True)):
                window = self._throttle.windows.get(key)
                if key[0] in self._slots or window is None or window.is_idle(now):
                    continue
                slot = self._slots[key[0]] = Slot(window, started_at or 0.0, notify)
                if started_at is None or not window.is_full():
                    window.occupy_slot(slot)
                    continue
                bisect.insort(window.waiters, slot, key=get_start_time)
                window.trend.arrival_count += 1
                for scope in SCOPES[:index]:
                    if wider_slot := self._slots.pop(scope, None):
                        wider_slot.window.release_slot(wider_slot, now)
                return False
            self._expires_at = now + PERMIT_TIMEOUT_S
            return True

    def release_if_expired(self) -> None:
        """The reply still adjusts the limits."""
        with self._throttle.lock:
            now = self._throttle.get_time()
            if self._expires_at is None or now < self._expires_at:
                return
            self._expires_at = None
            for slot in self._slots.values():
                # Long polls get no reply that would raise the limit, so it doubles with each timeout until a refusal.
                slot.window.limit += now - slot.window.last_refused_at > PERMIT_TIMEOUT_S
                slot.window.release_slot(slot, now)

    def record_reply(self, refusal_scope: str | None) -> None:
        """`refusal_scope` is None if the request was admitted.

        It keeps the slot of that scope, for the delay before the retry. At `MIN_LIMIT` each waiter would otherwise take
        the slot in turn, and be refused too.
        """
        with self._throttle.lock:
            for scope, slot in list(self._slots.items()):
                window = slot.window
                if scope == refusal_scope:
                    window.limit = max(min(window.limit, window.in_flight_count) - 1, MIN_LIMIT)
                else:
                    window.limit += LIMIT_INCREMENT
                    window.release_slot(self._slots.pop(scope), self._throttle.get_time())

    def release_slots(self) -> None:
        with self._throttle.lock:
            while self._slots:
                _, slot = self._slots.popitem()
                slot.window.release_slot(slot, self._throttle.get_time())
