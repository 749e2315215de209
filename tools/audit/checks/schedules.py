"""Checks that each occurrence of a schedule ran once, in order and not before its deadline."""

import itertools

from audit.checks.violation import Violations
from audit.checks.workflows import CLOCK_RESOLUTION_S
from audit.healthy_period import HealthyPeriod, list_healthy_periods
from audit.record import Attempt

# The deadline, then `Context::now`, SQL's clock and the system's clock after it, all in Unix time.
Occurrence = list[float]


def get_occurrences(attempts: list[Attempt]) -> dict[str, list[Occurrence]]:
    queries = (a for a in attempts if a.operation == "final_schedule" and a.is_success)
    return {query.session: query.reply["results"][0]["rows"] for query in queries}


def check_schedules(attempts: list[Attempt]) -> Violations:
    occurrences, periods = get_occurrences(attempts), list_healthy_periods(attempts)
    for start in (a for a in attempts if a.operation == "start_schedule" and a.is_success):
        if start.session not in occurrences:
            yield "availability", f"session {start.session} could not be read after the faults"
            continue
        interval_s, rows = start.arguments["interval_s"], occurrences[start.session]
        deadlines = range(start.arguments["previous_time"] + interval_s, start.arguments["end_time"] + 1, interval_s)
        for expected_deadline, row in itertools.zip_longest(deadlines, rows):
            if row is None or row[0] != expected_deadline:
                yield "schedule_occurrences", f"expected deadline {expected_deadline}, but the row is {row}: {start}"
                break
        for row in rows:
            if is_early(row, periods):
                yield "early_timer", f"the deadline and the three clocks after it are {row} in session {start.session}"


def is_early(occurrence: Occurrence, periods: list[HealthyPeriod]) -> bool:
    """A workflow's time is raised to its expired deadlines, so only the system's clock can show an early expiry."""
    deadline, workflow_time, sql_time, system_time = occurrence
    is_clock_right = any(p.recovery_time <= deadline - p.unix_offset_s <= p.end_time for p in periods)
    return min(workflow_time, sql_time, system_time if is_clock_right else deadline) < deadline - CLOCK_RESOLUTION_S
