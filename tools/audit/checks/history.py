"""Checks a run in which store disks lost acknowledged steps: each reply has them all, or is a refusal."""

from audit.checks.violation import Violations, group_attempts
from audit.record import Attempt

# These errors describe a state of the session, so they are answers and not refusals.
ANSWER_CODES = ("not_found", "sql_error")


def is_answer(attempt: Attempt) -> bool:
    return attempt.is_success or attempt.error_code in ANSWER_CODES


def check_history(attempts: list[Attempt], loss: Attempt) -> Violations:
    requests = [a for a in attempts if a.operation in ("history_step", "history_read")]
    for session_attempts in group_attempts(requests, lambda a: a.session).values():
        steps = [a for a in session_attempts if a.operation == "history_step" and a.is_success]
        for attempt in filter(is_answer, session_attempts):
            yield from check_answer(attempt, find_read_time(attempt, session_attempts), steps)
        for first, *retries in group_attempts(steps, lambda a: a.arguments["key"]).values():
            for retry in (retry for retry in retries if retry.reply != first.reply):
                yield "older_history", f"an acknowledged step ran again, with another reply: {retry}"
    if not any(a.operation == "history_step" and a.is_success and a.end_time < loss.start_time for a in requests):
        yield "coverage", f"no step was acknowledged before {loss}"
    yield from check_refusals(attempts, loss)


def find_read_time(answer: Attempt, session_attempts: list[Attempt]) -> float:
    """A repeated step gets the reply of the attempt that committed it, which may be any earlier one with its key."""
    if answer.operation != "history_step" or not answer.is_success:
        return float(answer.arguments.get("snapshot_time", answer.start_time))
    copies = (a for a in session_attempts if a.arguments.get("key") == answer.arguments["key"])
    return min(a.start_time for a in copies if not a.is_not_committed)


def check_answer(answer: Attempt, read_time: float, steps: list[Attempt]) -> Violations:
    rows = answer.reply["results"][-1]["rows"] if answer.is_success else []
    if any(session != answer.session for session, _, _ in rows):
        yield "foreign_rows", f"a session has rows of another: {answer}"
    earlier_steps = [step for step in steps if step.end_time < read_time or step is answer]
    expected_rows = [[answer.session, step.arguments["key"], step.arguments["row_count"]] for step in earlier_steps]
    if missing_count := sum(row not in rows for row in expected_rows):
        yield "older_history", f"{missing_count} of {len(expected_rows)} acknowledged steps are missing: {answer}"


def check_refusals(attempts: list[Attempt], loss: Attempt) -> Violations:
    """The last reads follow the samples of `/readyz`, so a session that still refuses did so during them."""
    samples = [a for a in attempts if a.operation == "readiness"]
    reads = [a for a in attempts if a.operation == "history_read" and a.start_time > loss.end_time]
    if not samples:
        yield "coverage", f"readiness was not sampled after {loss}"
    elif all(sample.is_success for sample in samples):
        last_reads = group_attempts((a for a in reads if a.start_time > samples[-1].end_time), lambda a: a.session)
        for session_reads in last_reads.values():
            if not any(map(is_answer, session_reads)):
                yield "silent_refusal", f"every node is ready, but a session is refused: {session_reads[-1]}"
