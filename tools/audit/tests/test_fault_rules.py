"""The rules for injected faults, on minimal records: each is valid, and each corruption of it breaks the given rules."""

from collections.abc import Callable

import pytest

from audit.checker import check_record
from audit.checks.deletions import check_deletions
from audit.checks.fault_coverage import check_fault_coverage
from audit.checks.slow_steps import check_slow_steps
from audit.checks.violation import Violations
from audit.record import NO_REPLY, Attempt, Json

Record = dict[str, Attempt]
# The new values of some fields of the record's attempts, by the attempts' names.
Changes = dict[str, dict[str, Json]]
OPENING, FIRST, SECOND = "opening capital", "transfer sender/first", "transfer sender/second"
NOT_FOUND = {"status": 404, "reply": {"code": "not_found"}}
REFUSED = {"status": 503, "reply": {"code": "unavailable", "outcome": "not_committed"}}
UNANSWERED = {"status": NO_REPLY, "reply": {}}


def build_record(**entries: tuple[str, str, dict[str, Json], dict[str, Json]]) -> Record:
    """Builds consecutive attempts from their operations, sessions, arguments and replies."""
    return {
        name: Attempt(operation, session, arguments, index, index + 0.5, fields.get("status", 200), fields["reply"])
        for index, (name, (operation, session, arguments, fields)) in enumerate(entries.items())
    }


def build_reply(**reply: Json) -> dict[str, Json]:
    return {"status": 200, "reply": reply}


def build_rows(*rows: Json) -> dict[str, Json]:
    return build_reply(results=[{"rows": [row if isinstance(row, list) else [row] for row in rows]}])


def build_outcome(status: str, error: str | None = None) -> dict[str, Json]:
    return build_reply(id="first", status=status, error=error)


def list_rules(check: Callable[[list[Attempt]], Violations], record: Record, changes: Changes) -> set[str]:
    for name, fields in changes.items():
        for field, value in fields.items():
            setattr(record[name], field, value)
    return {rule for rule, _ in check(sorted(record.values(), key=lambda attempt: attempt.start_time))}


@pytest.mark.parametrize(
    ("changes", "expected_rules"),
    [
        ({}, set()),
        ({"absent_read": build_rows(FIRST)}, {"write_after_deletion", "session_resurrection"}),
        ({"absent_read": {"status": 400, "reply": {"code": "sql_error"}}}, {"session_resurrection"}),
        ({"last_read": build_rows(OPENING, FIRST)}, {"write_after_deletion"}),
        ({"last_read": NOT_FOUND}, {"recreation"}),
        ({"first_read": build_rows(OPENING, FIRST, FIRST)}, {"exactly_once"}),
        ({"write": REFUSED}, {"not_committed"}),
        # An effect proves the receipt of a write without a reply, and so does a reply without an effect.
        ({"write": UNANSWERED, "last_read": build_rows(OPENING, FIRST)}, {"write_after_deletion"}),
        ({"first_read": build_rows(OPENING), "last_read": build_rows(OPENING, FIRST)}, {"write_after_deletion"}),
        # With neither, the write may have arrived after the deletion.
        ({"write": UNANSWERED, "first_read": build_rows(OPENING), "absent_read": build_rows(FIRST)}, set()),
    ],
)
def test_a_write_from_before_a_deletion_must_not_follow_it(changes: Changes, expected_rules: set[str]) -> None:
    race = {"race": "race", "kind": "transaction"}
    record = build_record(
        opening=("race_open", "target", race, build_reply(status="completed")),
        write=("race_write", "target", {**race, "token": FIRST, "id": "first"}, build_reply()),
        first_read=("race_read", "target", race, build_rows(OPENING, FIRST)),
        deletion=("race_delete", "target", race, build_reply()),
        absent_read=("race_read", "target", race, NOT_FOUND),
        recreation=("race_open", "target", race, build_reply(status="completed")),
        last_read=("race_read", "target", race, build_rows(OPENING)),
    )
    assert list_rules(check_deletions, record, changes) == expected_rules


@pytest.mark.parametrize(
    ("kind", "changes", "expected_rules"),
    [
        ("keyed_transaction", {}, set()),
        ("long_poll", {}, set()),
        ("transaction", {}, {"needless_refusal"}),
        ("keyed_transaction", {"write": {"start_time": -2, "end_time": -1}}, {"needless_refusal"}),
        ("keyed_transaction", {"write": {"session": "sender"}}, {"needless_refusal"}),
    ],
)
def test_a_sequence_is_required_only_after_a_deletion(kind: str, changes: Changes, expected_rules: set[str]) -> None:
    race = {"race": "race", "kind": kind}
    problem = {"code": "idempotency_conflict", "outcome": "not_committed", "detail": "add Quirelog-Bound-Sequence"}
    record = build_record(
        deletion=("race_delete", "target", race, build_reply()),
        write=("race_write", "target", {**race, "token": FIRST, "id": "first"}, {"status": 409, "reply": problem}),
    )
    assert list_rules(check_deletions, record, changes) == expected_rules


REFUNDED = build_rows(OPENING, FIRST, f"refund of {FIRST}")


@pytest.mark.parametrize(
    ("changes", "expected_rules"),
    [
        ({}, set()),
        ({"outcome": build_outcome("completed")}, set()),
        ({"first_read": build_rows(OPENING), "sender_read": REFUNDED}, set()),
        ({"sender_read": REFUNDED}, {"deletion_conservation"}),
        ({"outcome": build_outcome("failed", "no such session")}, {"deletion_conservation"}),
        ({"outcome": build_outcome("waiting")}, {"call_outcome"}),
        ({"last_read": build_rows(OPENING, FIRST, SECOND)}, {"write_after_deletion"}),
        ({"last_read": build_rows(OPENING)}, {"recreation"}),
        # A new call is no client's write, so it must not create the target.
        ({"recreation": REFUSED}, {"session_resurrection"}),
    ],
)
def test_a_call_to_a_deleted_session_must_conserve_money(changes: Changes, expected_rules: set[str]) -> None:
    race = {"race": "race", "kind": "call"}
    record = build_record(
        call=("race_write", "sender", {**race, "token": FIRST, "id": "first"}, build_reply()),
        first_read=("race_read", "target", race, build_rows(OPENING, FIRST)),
        deletion=("race_delete", "target", race, build_reply()),
        recreation=("race_open", "target", race, build_reply(status="completed")),
        second_call=("race_write", "sender", {**race, "token": SECOND, "id": "second"}, build_reply()),
        outcome=("race_outcome", "sender", race, build_outcome("failed", "the outcome is unknown")),
        sender_read=("race_sender_read", "sender", race, build_rows(OPENING, FIRST)),
        last_read=("race_read", "target", race, build_rows(OPENING, SECOND)),
    )
    assert list_rules(check_deletions, record, changes) == expected_rules


@pytest.mark.parametrize(
    ("changes", "expected_rules"),
    [
        ({}, set()),
        ({"read": build_rows()}, {"older_history"}),
        ({"read": NOT_FOUND}, {"older_history"}),
        ({"read": build_rows(["acme", "a", 1])}, {"older_history"}),
        ({"later_step": build_rows(["acme", "b", 1])}, {"older_history"}),
        ({"read": build_rows(["acme", "a", 2], ["other", "c", 1])}, {"foreign_rows"}),
        ({"read": REFUSED}, {"silent_refusal"}),
        ({"read": REFUSED, "readiness": {"status": 503}}, set()),
        ({"step": REFUSED}, {"coverage"}),
        ({"readiness": {"operation": "other"}}, {"coverage"}),
    ],
)
def test_a_loss_of_disks_must_leave_every_step_or_a_refusal(changes: Changes, expected_rules: set[str]) -> None:
    record = build_record(
        step=("history_step", "acme", {"key": "a", "row_count": 2}, build_rows(["acme", "a", 2])),
        loss=("disk_loss", "", {}, build_reply()),
        later_step=("history_step", "acme", {"key": "b", "row_count": 1}, REFUSED),
        readiness=("readiness", "", {}, build_reply()),
        read=("history_read", "acme", {}, build_rows(["acme", "a", 2])),
    )
    assert list_rules(check_record, record, changes) == expected_rules


@pytest.mark.parametrize(
    ("changes", "expected_rules"),
    [
        ({}, set()),
        ({"first": REFUSED}, {"older_history"}),
        ({"first": build_reply(lsn=7, results=[{"rows": [["acme", "a", 1]]}])}, {"older_history"}),
    ],
)
def test_a_repeated_step_reads_as_of_the_attempt_that_committed_it(changes: Changes, expected_rules: set[str]) -> None:
    first_reply = build_rows(["acme", "a", 1])
    record = build_record(
        first=("history_step", "acme", {"key": "a", "row_count": 1}, UNANSWERED),
        second=("history_step", "acme", {"key": "b", "row_count": 1}, build_rows(["acme", "a", 1], ["acme", "b", 1])),
        loss=("disk_loss", "", {}, build_reply()),
        repeated=("history_step", "acme", {"key": "a", "row_count": 1}, first_reply),
        readiness=("readiness", "", {}, build_reply()),
    )
    assert list_rules(check_record, record, changes) == expected_rules


def build_script_output(*values: int) -> dict[str, Json]:
    return build_reply(status="completed", output={"results": [[{}, {"rows": [[value]]}] for value in values]})


@pytest.mark.parametrize(
    ("changes", "expected_rules"),
    [
        ({}, set()),
        ({"last_poll": build_reply(status="failed", error="timeout")}, {"step_failure"}),
        ({"last_poll": build_script_output(1, 3, 4, 5)}, {"script_steps"}),
    ],
)
def test_a_paused_workflow_must_complete(changes: Changes, expected_rules: set[str]) -> None:
    record = build_record(
        first_poll=("slow_workflow", "acme", {}, build_reply(status="running")),
        last_poll=("slow_workflow", "acme", {}, build_script_output(1, 2, 3, 4)),
    )
    assert list_rules(check_slow_steps, record, changes) == expected_rules


@pytest.mark.parametrize(
    ("changes", "expected_rules"),
    [
        ({}, set()),
        ({"plan": {"arguments": {"scenarios": ["pause", "stop"]}}}, {"coverage"}),
        ({"request": {"end_time": 1.5}}, {"coverage"}),
        ({"request": {"session": "other"}}, {"coverage"}),
    ],
)
def test_each_planned_fault_must_interrupt_a_request(changes: Changes, expected_rules: set[str]) -> None:
    record = build_record(
        plan=("fault_plan", "", {"scenarios": ["pause"]}, build_reply()),
        request=("slow_request", "pause-0", {}, build_reply()),
        fault=("fault", "", {"scenario": "pause", "session_prefix": "pause-"}, build_reply()),
    )
    record["request"].end_time = record["fault"].end_time
    assert list_rules(check_fault_coverage, record, changes) == expected_rules
