"""A period in which the operator injects no fault and every clock is right, so that the cluster must make progress."""

import time
from dataclasses import dataclass

from audit.record import Attempt, RecordWriter


@dataclass
class HealthyPeriod:
    start_time: float
    end_time: float
    # Allowed for recovery from earlier faults, and for each request and each step of a workflow that is due.
    timeout_s: float
    # Added to a time of the record, this gives Unix time.
    unix_offset_s: float

    @property
    def recovery_time(self) -> float:
        return self.start_time + self.timeout_s

    def is_overdue(self, due_time: float, completion_time: float) -> bool:
        """Returns whether something was pending for longer than the timeout within this period."""
        return min(completion_time, self.end_time) - max(due_time, self.start_time) > self.timeout_s


def record_healthy_period(writer: RecordWriter, duration_s: float, timeout_s: float) -> None:
    start_time = time.monotonic()
    arguments = {"timeout_s": timeout_s, "unix_offset_s": time.time() - start_time}
    time.sleep(duration_s)
    writer.append_attempt(Attempt("healthy_period", "", arguments, start_time, time.monotonic(), 200, {}))


def list_healthy_periods(attempts: list[Attempt]) -> list[HealthyPeriod]:
    return [HealthyPeriod(a.start_time, a.end_time, **a.arguments) for a in attempts if a.operation == "healthy_period"]
