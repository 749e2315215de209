"""Checks that no request, session or workflow hangs during a healthy period, before a later restart can hide it."""

import bisect
import itertools
from collections.abc import Iterator

from audit.checks.schedules import get_occurrences
from audit.checks.violation import Violations, group_attempts
from audit.checks.workflows import FinalState
from audit.healthy_period import HealthyPeriod, list_healthy_periods
from audit.record import Attempt

# The operations that must keep succeeding on a session, by the operation that created it.
EXPECTED_OPERATIONS = {"create": ["step", "query"], "open_company": ["start_workflow"]}
# A description, the acknowledgement of the last input in the record's time, then the timer's deadline (0 for none)
# and the execution in Unix time.
WorkflowStep = tuple[str, float, float, float]


def check_liveness(attempts: list[Attempt]) -> Violations:
    expected_operations = {(a.session, name) for a in attempts for name in EXPECTED_OPERATIONS.get(a.operation, [])}
    workflow_steps = list(list_workflow_steps(attempts))
    for period in list_healthy_periods(attempts):
        first_index, end_index = (
            bisect.bisect_left(attempts, time, key=lambda a: a.start_time)
            for time in (period.start_time, period.end_time)
        )
        # An earlier request may wait for a machine that lost power, which closes no connection.
        requests = [attempt for attempt in attempts[first_index:end_index] if attempt.operation != "healthy_period"]
        yield from check_requests(period, requests)
        yield from check_sessions(period, requests, expected_operations)
        for description, input_time, deadline, execution_time in workflow_steps:
            due_time = max(input_time, deadline - period.unix_offset_s)
            if period.is_overdue(due_time, execution_time - period.unix_offset_s):
                yield "workflow_progress", f"{description}, due at {due_time:.3f}, ran at {execution_time}: {period}"


def check_requests(period: HealthyPeriod, requests: list[Attempt]) -> Violations:
    for request in requests:
        if period.is_overdue(request.start_time, request.end_time):
            yield "request_progress", f"a request outlasted the timeout of {period}: {request}"
        is_after_recovery = period.recovery_time <= request.start_time and request.end_time <= period.end_time
        if is_after_recovery and request.error_code in ("unavailable", "bulk_unavailable"):
            yield "healthy_availability", f"a request failed after the recovery in {period}: {request}"


def check_sessions(
    period: HealthyPeriod, requests: list[Attempt], expected_operations: set[tuple[str, str]]
) -> Violations:
    successes = group_attempts((a for a in requests if a.is_success), lambda a: a.session)
    for session, operation in sorted(expected_operations):
        success_times = sorted(attempt.end_time for attempt in successes[session] if attempt.operation == operation)
        for earlier, later in itertools.pairwise([period.start_time, *success_times, period.end_time]):
            if period.is_overdue(earlier, later):
                yield "session_progress", f"no {operation} of {session} succeeded from {earlier:.3f} to {later:.3f}"


def list_workflow_steps(attempts: list[Attempt]) -> Iterator[WorkflowStep]:
    """Lists the steps that ran. Other rules report those that never did."""
    successes = group_attempts((a for a in attempts if a.is_success), lambda a: a.operation)
    starts = {start.arguments["id"]: start for start in successes["start_workflow"]}
    signals = group_attempts(successes["signal"], lambda a: a.arguments["id"])
    for workflow_id, steps in FinalState(successes).script_steps.items():
        if start := starts.get(workflow_id):
            signals_by_key = group_attempts(signals[workflow_id], lambda a: a.arguments["key"])
            inputs = [start, start, *(duplicates[0] for duplicates in signals_by_key.values())]
            for (step_index, execution_time), last_input in zip(steps, inputs, strict=False):
                deadline = start.arguments["wake_time"] if step_index > 0 else 0
                yield (
                    f"step {step_index} of {start.session}/{workflow_id}",
                    last_input.end_time,
                    deadline,
                    execution_time,
                )
    for query in successes["final_payments"]:
        for workflow_id, *notice, execution_time in query.reply["results"][1]["rows"]:
            if start := starts.get(workflow_id):
                yield f"notice {notice} of {start.session}/{workflow_id}", start.end_time, 0, execution_time
    start_times = {start.session: start.end_time for start in successes["start_schedule"]}
    for session, occurrences in get_occurrences(attempts).items():
        for deadline, _, sql_time, _ in occurrences:
            yield f"an occurrence of {session}", start_times[session], deadline, sql_time
