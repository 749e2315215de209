"""A real record passes, and each rule reports a copy of it that was corrupted to violate that rule."""

import copy
from collections.abc import Callable
from pathlib import Path

import pytest

from audit.checker import check_record
from audit.record import Attempt, Json, read_record

Record = list[Attempt]
Corruption = Callable[[Record], object]
REFUSAL = {"code": "unavailable", "outcome": "not_committed", "retryable": True, "retry_after": "1"}


def select_successes(record: Record, operation: str, **arguments: Json) -> Record:
    return [a for a in record if a.operation == operation and a.is_success and arguments.items() <= a.arguments.items()]


def edit_attempts(operation: str, edit: Callable[[Attempt], object], **arguments: Json) -> Corruption:
    return lambda record: [edit(attempt) for attempt in select_successes(record, operation, **arguments)]


def set_fields(operation: str, **fields: Json) -> Corruption:
    return edit_attempts(operation, lambda attempt: attempt.reply.update(fields))


def replace_reply(operation: str, status: int, reply: Json) -> Corruption:
    def replace_replies(record: Record) -> None:
        for attempt in record:
            if attempt.operation == operation:
                attempt.status, attempt.reply = status, reply

    return replace_replies


def edit_rows(operation: str, result_index: int, edit: Callable[[list[Json]], object]) -> Corruption:
    return edit_attempts(operation, lambda attempt: edit(attempt.reply["results"][result_index]["rows"]))


def increment_cell(operation: str, result_index: int, column_index: int) -> Corruption:
    def increment(rows: list[Json]) -> None:
        rows[0][column_index] += 1

    return edit_rows(operation, result_index, increment)


def shift_time(operation: str, offset_s: float) -> Corruption:
    """Moves the first attempts later, which makes them stale, or the last ones earlier."""

    def shift(record: Record) -> None:
        for attempt in select_successes(record, operation)[:: 1 if offset_s > 0 else -1][:20]:
            attempt.start_time += offset_s
            attempt.end_time += offset_s

    return shift


def add_different_retry(record: Record) -> None:
    retry = copy.deepcopy(select_successes(record, "step")[0])
    retry.reply["lsn"] += 1
    record.append(retry)


def drop_signals(record: Record) -> None:
    record[:] = [attempt for attempt in record if attempt.operation != "signal"]


def delay_timer(start: Attempt) -> None:
    start.arguments["wake_time"] += 60


def add_call_with_another_key(record: Record) -> None:
    retry = copy.deepcopy(select_successes(record, "bank_call")[0])
    retry.arguments["key"] += "-retry"
    record.append(retry)


def add_call_from_lost_step(record: Record) -> None:
    call = copy.deepcopy(select_successes(record, "bank_call")[0])
    call.arguments["payment"][3] = "another nonce"
    record.append(call)


def add_to_column(operation: str, result_index: int, column_index: int, offset: float) -> Corruption:
    def add_offset(rows: list[Json]) -> None:
        for row in rows:
            row[column_index] += offset

    return edit_rows(operation, result_index, add_offset)


def extend_healthy_period(offset_s: float, *corruptions: Corruption) -> Corruption:
    """Moves the period's end later, or its start earlier, and also applies `corruptions`."""

    def extend(record: Record) -> None:
        period = select_successes(record, "healthy_period")[0]
        period.start_time += min(offset_s, 0)
        period.end_time += max(offset_s, 0)
        record.sort(key=lambda attempt: attempt.start_time)
        for corrupt_record in corruptions:
            corrupt_record(record)

    return extend


def delay_reply(attempt: Attempt) -> None:
    attempt.end_time += 100


CORRUPTIONS: list[tuple[str, Corruption]] = [
    ("durability", edit_attempts("final_export", lambda a: a.reply["keys"].pop())),
    ("exactly_once", edit_attempts("final_export", lambda a: a.reply["keys"].extend(a.reply["keys"][:1]))),
    ("foreign_step", edit_attempts("final_export", lambda a: a.reply["keys"].append("other"))),
    ("not_committed", replace_reply("step", 503, REFUSAL)),
    ("atomicity", edit_attempts("step", lambda a: a.arguments.update(kind="fail"))),
    ("first_reply", add_different_retry),
    ("idempotency_conflict", replace_reply("conflict", 200, {})),
    ("journal", edit_attempts("journal", lambda a: a.reply["entries"].reverse())),
    ("journal", edit_attempts("step", lambda a: a.reply.update(lsn=a.reply["lsn"] + 1))),
    ("single_history", increment_cell("step", 0, 1)),
    ("single_history", edit_attempts("export", lambda a: a.reply.update(head=[10**9, 0]))),
    ("lsn_order", set_fields("query", lsn=1)),
    ("query_contents", increment_cell("query", 1, 1)),
    ("query_contents", increment_cell("snapshot_query", 0, 2)),
    *[("linearizability", shift_time(name, 100)) for name in ("step", "query", "snapshot", "export", "clone")],
    ("linearizability", shift_time("query", -100)),
    ("snapshot_stability", set_fields("snapshot", lsn=0)),
    ("snapshot_release", replace_reply("released_query", 200, {})),
    ("integrity", set_fields("export", integrity="page 3 is never used")),
    *[("export_contents", set_fields(name, rows_hash=1)) for name in ("export", "final_export", "copy_export")],
    ("import_contents", set_fields("copy_export", rows_hash=1)),
    ("copy_durability", replace_reply("copy_export", 404, {"code": "not_found", "retryable": False})),
    ("copy_not_committed", replace_reply("clone", 503, REFUSAL)),
    ("copy_journal", set_fields("copy_journal", entries=[{"kind": "transaction"}])),
    ("copy_snapshot", increment_cell("copy_snapshot_query", 0, 0)),
    ("deletion", replace_reply("deleted_query", 200, {})),
    ("deletion", replace_reply("delete", 404, {**REFUSAL, "code": "not_found", "retryable": False})),
    ("verify", set_fields("verify", ok=False)),
    ("object_keys", set_fields("bulk_stats", overwrite_count=1)),
    ("hot_budget", set_fields("cluster", shards=[{"hot_bytes": 2, "hot_budget_bytes": 1}])),
    ("enforced_hot_budget", set_fields("cluster", hot_budget_bytes=1)),
    ("snapshot_expiry", replace_reply("snapshot_query", 410, {"code": "snapshot_expired", "retryable": False})),
    ("error_code", replace_reply("query", 404, {"code": "not_found", "retryable": False})),
    ("false_damage", replace_reply("query", 500, {"code": "corrupt_data", "retryable": False})),
    ("false_damage", replace_reply("import", 400, {"code": "invalid_database", "retryable": False})),
    ("step_failure", replace_reply("query", 422, {"code": "step_timeout", "retryable": False})),
    ("session_resurrection", replace_reply("race_read", 200, {"results": [{"rows": []}]})),
    ("error_format", replace_reply("query", 503, {**REFUSAL, "retry_after": None})),
    ("error_format", replace_reply("step", 503, {**REFUSAL, "outcome": None})),
    ("availability", replace_reply("final_export", 503, REFUSAL)),
    ("availability", replace_reply("final_company", 503, REFUSAL)),
    ("coverage", replace_reply("query", 503, REFUSAL)),
    ("conservation", increment_cell("final_company", 2, 0)),
    ("transfer_postings", edit_rows("final_company", 1, lambda rows: rows.extend(rows[:1]))),
    ("script_steps", edit_rows("final_company", 0, lambda rows: rows.extend(rows[:1]))),
    ("script_steps", edit_rows("final_company", 0, list.clear)),
    ("script_steps", drop_signals),
    ("early_timer", edit_attempts("start_workflow", delay_timer, name="sql_script")),
    ("cancellation", edit_rows("final_company", 0, lambda rows: rows.extend(rows[:]))),
    ("workflow_status", drop_signals),
    ("workflow_durability", set_fields("list_workflows", workflows=[])),
    ("workflow_not_committed", replace_reply("start_workflow", 503, REFUSAL)),
    ("availability", replace_reply("final_payments", 503, REFUSAL)),
    ("payment_steps", edit_rows("final_payments", 0, lambda rows: rows.extend(rows[:1]))),
    ("payment_steps", edit_rows("final_payments", 0, list.clear)),
    ("call_durability", add_call_from_lost_step),
    ("call_result", set_fields("bank_call", receipt="another receipt")),
    ("call_key", add_call_with_another_key),
    ("call_key", edit_attempts("bank_call", lambda a: a.arguments.update(key=a.arguments["payment"][0]))),
    ("message_delivery", edit_rows("final_payments", 1, lambda rows: rows.extend(rows[:1]))),
    ("message_delivery", edit_rows("final_payments", 1, list.clear)),
    ("message_delivery", edit_rows("final_payments", 1, lambda rows: rows.append(["other", 0, 0, ""]))),
    ("message_order", edit_rows("final_payments", 1, list.reverse)),
    ("small_session_steps", increment_cell("small_step", 1, 0)),
    ("small_session_tier", set_fields("small_status", bulk_bytes=1)),
    ("small_session_tier", replace_reply("small_step", 503, {**REFUSAL, "code": "bulk_unavailable"})),
    ("coverage", set_fields("small_status", size_bytes=2**21)),
    ("availability", replace_reply("final_schedule", 503, REFUSAL)),
    ("schedule_occurrences", edit_rows("final_schedule", 0, lambda rows: rows.insert(0, rows[0]))),
    ("schedule_occurrences", edit_rows("final_schedule", 0, list.pop)),
    ("schedule_occurrences", edit_rows("final_schedule", 0, list.reverse)),
    *[("early_timer", add_to_column("final_schedule", 0, column_index, -100)) for column_index in (1, 2)],
    ("early_timer", extend_healthy_period(-100, add_to_column("final_schedule", 0, 3, -100))),
    ("session_progress", extend_healthy_period(100)),
    ("request_progress", extend_healthy_period(100, edit_attempts("query", delay_reply))),
    ("healthy_availability", extend_healthy_period(-100, replace_reply("query", 503, REFUSAL))),
    ("workflow_progress", extend_healthy_period(100, add_to_column("final_company", 0, 2, 100))),
    ("workflow_progress", extend_healthy_period(100, add_to_column("final_payments", 1, 4, 100))),
    ("workflow_progress", extend_healthy_period(100, add_to_column("final_schedule", 0, 2, 100))),
]


def test_a_real_record_has_no_violation(record_path: Path) -> None:
    assert list(check_record(read_record(record_path))) == []


@pytest.mark.parametrize(("expected_rule", "corrupt_record"), CORRUPTIONS, ids=[rule for rule, _ in CORRUPTIONS])
def test_a_corrupted_record_is_reported(record_path: Path, expected_rule: str, corrupt_record: Corruption) -> None:
    record = read_record(record_path)
    corrupt_record(record)
    assert any(rule == expected_rule for rule, _ in check_record(record))


def test_delays_and_a_wrong_system_clock_are_allowed_outside_a_healthy_period(record_path: Path) -> None:
    record = read_record(record_path)
    edit_attempts("query", delay_reply)(record)
    add_to_column("final_company", 0, 2, 100)(record)
    add_to_column("final_schedule", 0, 3, -100)(record)
    assert list(check_record(record)) == []
