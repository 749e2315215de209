"""Applies every check to a record."""

from audit.checks.copies import check_copies, list_clone_observations
from audit.checks.deletions import check_deletions
from audit.checks.fault_coverage import check_fault_coverage
from audit.checks.history import check_history
from audit.checks.hot_budget import check_hot_budget
from audit.checks.ledgers import check_ledger
from audit.checks.liveness import check_liveness
from audit.checks.payments import check_payments
from audit.checks.replies import check_reply
from audit.checks.schedules import check_schedules
from audit.checks.slow_steps import check_slow_steps
from audit.checks.small_sessions import check_small_sessions
from audit.checks.violation import Violations, group_attempts
from audit.checks.workflows import check_workflows
from audit.record import Attempt

REQUIRED_OPERATIONS = ["step", "query", "snapshot_query", "export", "copy_export", "start_workflow", "cluster"]
REQUIRED_OPERATIONS += ["bank_call", "small_status", "start_schedule", "race_delete"]


def check_record(attempts: list[Attempt]) -> Violations:
    if disk_loss := next((attempt for attempt in attempts if attempt.operation == "disk_loss"), None):
        return check_history(attempts, disk_loss)
    return check_load_record(attempts)


def check_load_record(attempts: list[Attempt]) -> Violations:
    successful_operations = {attempt.operation for attempt in attempts if attempt.is_success}
    for operation in REQUIRED_OPERATIONS:
        if operation not in successful_operations:
            yield "coverage", f"no {operation} succeeded, so the record cannot show that it is correct"
    for attempt in attempts:
        yield from check_reply(attempt)
    cluster_samples = [a for a in attempts if a.operation == "cluster" and a.is_success]
    yield from check_hot_budget(cluster_samples)
    yield from check_small_sessions(attempts, cluster_samples)
    cycles = group_attempts((a for a in attempts if "cycle" in a.arguments), lambda a: a.arguments["cycle"]).values()
    yield from check_copies(cycles)
    for session_attempts in group_attempts(attempts + list_clone_observations(cycles), lambda a: a.session).values():
        if session_attempts[0].operation in ("create", "create_idle"):
            yield from check_ledger(session_attempts)
    yield from check_workflows(attempts)
    yield from check_payments(attempts)
    yield from check_schedules(attempts)
    yield from check_deletions(attempts)
    yield from check_slow_steps(attempts)
    yield from check_liveness(attempts)
    yield from check_fault_coverage(attempts)
