"""The order in which the throttle starts calls, on a simulated clock."""

import random
from functools import partial

import pytest

from quirelog.throttle import (
    IDLE_TIMEOUT_S,
    INITIAL_LIMIT,
    MIN_LIMIT,
    PERMIT_TIMEOUT_S,
    SCOPES,
    Permit,
    Targets,
    Throttle,
)

TARGETS: Targets = ("url", 0, "a")
LIMIT = int(INITIAL_LIMIT)


class Calls:
    """Starts with the window of `scope` full."""

    def __init__(self, scope: str = "process") -> None:
        self.now = 0.0
        self.throttle = Throttle(lambda: self.now)
        self.started: list[Permit] = []
        # The name and the start of each call.
        self.waiting: dict[Permit, tuple[str, float | None]] = {}
        self._notified: list[Permit] = []
        self.throttle.record_refusal(TARGETS, scope)
        assert all(self.add_call("", 0) for _ in range(LIMIT))

    def add_call(self, name: str, started_at: float | None, targets: Targets = TARGETS) -> bool:
        """Returns whether it has started at once."""
        permit = self.throttle.create_permit(targets)
        self.waiting[permit] = name, started_at
        return self._request_slots(permit)

    def resume_calls(self) -> list[str]:
        """Returns the names of the calls that have started."""
        names = []
        while self._notified:
            if (call := self.waiting.get(permit := self._notified.pop(0))) and self._request_slots(permit):
                names.append(call[0])
        return names

    def end_attempts(self, attempt_count: int) -> list[str]:
        names = []
        for _ in range(attempt_count):
            self.started.pop(0).release_slots()
            names += self.resume_calls()
        return names

    def _request_slots(self, permit: Permit) -> bool:
        if has_started := permit.request_slots(self.waiting[permit][1], partial(self._notified.append, permit)):
            self.started.append(permit)
            del self.waiting[permit]
        return has_started


def test_oldest_call_starts_first_although_its_retry_arrives_last() -> None:
    calls = Calls()
    assert not any([calls.add_call("second", 0.2), calls.add_call("third", 0.3), calls.add_call("retry", 0.1)])
    assert calls.end_attempts(3) == ["retry", "second", "third"]


def test_new_and_recent_calls_overtake_a_backlog_that_keeps_a_sixth_of_the_slots() -> None:
    calls = Calls()
    for name, call_count, delay_s in [("old", 4, 2), ("recent", 2, 0.5), ("new", 7, 0.05)]:
        assert not any(calls.add_call(name, calls.now) for _ in range(call_count))
        calls.now += delay_s
    assert calls.end_attempts(13) == ["new"] * 5 + ["old"] + ["new"] * 2 + ["recent"] * 2 + ["old"] * 3


def test_call_that_has_waited_for_seconds_still_precedes_an_older_backlog() -> None:
    calls = Calls()
    assert not any(calls.add_call("backlog", 0) for _ in range(100))
    calls.add_call("delayed", 5)
    calls.now = 8
    assert calls.end_attempts(2) == ["delayed", "backlog"]


def test_fixed_number_of_callers_waits_little_longer_than_in_order() -> None:
    calls = Calls()
    # At 60 departures a second, a call waits for 18 s in order.
    assert not any(calls.add_call("0", 0) for _ in range(1_080))
    for index in range(4_000):
        calls.now += 1 / 60
        oldest_name, _ = next(iter(calls.waiting.values()))
        [name] = calls.end_attempts(1)
        assert calls.now - float(name) < 24
        assert index < 300 or name == oldest_name
        calls.add_call(str(calls.now), calls.now)


@pytest.mark.parametrize("scope", ["shard", "session"])
def test_calls_of_a_full_session_or_shard_occupy_no_slot_of_their_process(scope: str) -> None:
    calls = Calls(scope)
    calls.throttle.record_refusal(TARGETS, "process")
    assert not any(calls.add_call("flood", 0) for _ in range(2 * LIMIT))
    assert all(calls.add_call("other", 0, ("url", 1, "b")) for _ in range(LIMIT))


def test_long_poll_frees_its_slot_and_a_transaction_in_progress_needs_none() -> None:
    calls = Calls()
    calls.add_call("waiter", 0)
    for calls.now, expected_names in [(PERMIT_TIMEOUT_S / 2, []), (PERMIT_TIMEOUT_S, ["waiter"])]:
        calls.started[0].release_if_expired()
        assert calls.resume_calls() == expected_names
    assert calls.add_call("commit", None)


def test_refused_calls_keep_their_slots_until_they_retry() -> None:
    calls = Calls()
    assert not any(calls.add_call("waiter", 0) for _ in range(LIMIT))
    for permit in calls.started:
        permit.record_reply("process")
    assert not calls.resume_calls()
    assert len(calls.end_attempts(LIMIT)) == MIN_LIMIT


@pytest.mark.parametrize("seed", range(10))
def test_random_replies_and_cancellations_leak_no_slot_and_strand_no_call(seed: int) -> None:
    calls, rng = Calls(), random.Random(seed)
    for _ in range(2_000):
        calls.now += 0.005
        targets, scope = (rng.choice("uv"), rng.randrange(2), rng.choice("ab")), rng.choice(SCOPES)
        if (action := rng.randrange(10)) < 5:
            calls.add_call("", calls.now if rng.random() < 0.9 else None, targets)
        elif action == 5 and calls.waiting:
            del calls.waiting[permit := rng.choice(list(calls.waiting))]
            permit.release_slots()
        elif action < 9 and calls.started:
            permit = calls.started.pop(rng.randrange(len(calls.started)))
            permit.release_if_expired()
            calls.throttle.record_refusal(targets, scope)
            permit.record_reply(rng.choice([scope, None]))
            permit.release_slots()
        else:
            calls.resume_calls()
    calls.resume_calls()
    while calls.started:
        calls.end_attempts(1)
    assert not calls.waiting
    assert not any(window.in_flight_count for window in calls.throttle.windows.values())
    calls.now += 2 * IDLE_TIMEOUT_S
    calls.throttle.create_permit(TARGETS)
    assert not calls.throttle.windows
