"""Checks that need only one reply: documented errors, `verify` and object keys."""

from audit.checks.violation import Violations
from audit.record import NO_REPLY, Attempt

RETRYABLE_STATUSES = {"overloaded": 429, "hot_tier_full": 503, "bulk_unavailable": 503, "unavailable": 503}
# The requests of the workloads are valid, so only these may get an error that is not retryable.
EXPECTED_ERRORS = {
    "conflict": (409, "idempotency_conflict"),
    "released_query": (410, "snapshot_expired"),
    "snapshot_query": (410, "snapshot_expired"),
    "copy_export": (404, "not_found"),
    "deleted_query": (404, "not_found"),
    "delete": (404, "not_found"),
    "race_delete": (404, "not_found"),
    "race_outcome": (404, "not_found"),
    "race_read": (404, "not_found"),
    "race_write": (404, "not_found"),
}
# These may create a session during or shortly after a DELETE of the same id.
RACING_OPERATIONS = {"race_write", "race_open", "clone", "import", "copy_step"}
WRITE_OPERATIONS = {"step", "conflict", "copy_step", "clone", "import", "delete", "start_workflow", "signal", "cancel"}
WRITE_OPERATIONS |= {"small_step", "race_write", "race_delete"}


def check_reply(attempt: Attempt) -> Violations:
    if attempt.is_success:
        yield from check_success(attempt)
    elif attempt.status != NO_REPLY:
        yield from check_error(attempt)


def check_success(attempt: Attempt) -> Violations:
    reply = attempt.reply
    if attempt.operation == "conflict":
        yield "idempotency_conflict", f"a used key was accepted with another body: {attempt}"
    if attempt.operation == "released_query":
        yield "snapshot_release", f"a released snapshot answered: {attempt}"
    if attempt.operation == "verify" and not reply["ok"]:
        yield "verify", str(attempt)
    if attempt.operation == "bulk_stats" and reply["overwrite_count"] != 0:
        yield "object_keys", f"an object key was written twice: {attempt}"


def check_error(attempt: Attempt) -> Violations:
    reply, code = attempt.reply, attempt.error_code
    expected_error = EXPECTED_ERRORS.get(attempt.operation)
    if attempt.arguments.get("kind") == "fail":
        expected_error = (400, "sql_error")
    if attempt.operation in RACING_OPERATIONS and code == "session_deleted":
        expected_error = (404, "session_deleted")
    # A start or a keyed write has no sequence, so it is refused if the DELETE came first.
    if attempt.operation == "race_write" and "Quirelog-Bound-Sequence" in str(reply.get("detail")):
        expected_error = (409, "idempotency_conflict")
    if attempt.arguments.get("may_have_ended"):
        expected_error = (409, "workflow_ended")
    # A racing start of a workflow creates the session before its first step creates the table.
    if attempt.operation == "race_read" and code == "sql_error":
        expected_error = (400, "sql_error")
    if code in ("corrupt_data", "invalid_database"):
        yield "false_damage", f"intact data was reported as damaged: {attempt}"
    elif code == "step_timeout":
        yield "step_failure", f"a valid request of at most a second of CPU time timed out: {attempt}"
    elif RETRYABLE_STATUSES.get(code or "") != attempt.status and (attempt.status, code) != expected_error:
        yield "error_code", f"a valid request got an error that is not retryable: {attempt}"
    elif reply.get("retryable") != attempt.is_retryable or (attempt.is_retryable and not reply["retry_after"]):
        yield "error_format", f"`retryable` or Retry-After does not match the status: {attempt}"
    elif attempt.operation in WRITE_OPERATIONS and reply.get("outcome") not in ("not_committed", "unknown"):
        yield "error_format", f"a failed write has no `outcome`: {attempt}"
