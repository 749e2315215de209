"""Checks the calls that the mock bank received, and the messages between sessions, against the final rows."""

import itertools
from collections import defaultdict

from audit.checks.violation import Violations, group_attempts
from audit.record import Attempt, Json
from audit.workloads.payments import NOTICES_PER_PAYMENT, PAYMENT_COUNT

Rows = list[list[Json]]


def check_payments(attempts: list[Attempt]) -> Violations:
    successes = group_attempts((a for a in attempts if a.is_success), lambda a: a.operation)
    companies = {attempt.session for attempt in successes["open_company"]}
    if missing_sessions := companies - {query.session for query in successes["final_payments"]}:
        yield "availability", f"the payments of sessions {missing_sessions} could not be read after the faults"
        return
    # Both map a session and a workflow id to rows in the order of their insertion.
    payments: dict[tuple[str, str], Rows] = defaultdict(list)
    notices: dict[tuple[str, str], Rows] = defaultdict(list)
    for query in successes["final_payments"]:
        for table, result in zip((payments, notices), query.reply["results"], strict=True):
            for row in result["rows"]:
                table[query.session, row[0]].append(row)
    calls = [attempt for attempt in attempts if attempt.operation == "bank_call"]
    yield from check_calls(calls, list(itertools.chain(*payments.values())))
    starts = group_attempts(
        (a for a in attempts if a.arguments.get("name") == "make_payments"), lambda a: a.arguments["id"]
    )
    for workflow_id, (*_, start) in starts.items():
        rows = payments.get((start.session, workflow_id), [])
        if (rows or start.is_success) and [row[1] for row in rows] != list(range(PAYMENT_COUNT)):
            yield "payment_steps", f"expected {PAYMENT_COUNT} payments in order, but they are {rows}: {start}"
        notice_rows = notices.pop((start.arguments["target_ledger"], workflow_id), [])
        yield from check_notices(rows, [row[:4] for row in notice_rows])
    for (session, _), rows in notices.items():
        yield "message_delivery", f"session {session} has messages that were not sent to it: {rows}"


def check_calls(calls: list[Attempt], payments: Rows) -> Violations:
    """A payment row is the workflow id, the index, a recorded random value, the transaction's nonce and the receipt."""
    receipts = {tuple(row[:4]): row[4] for row in payments}
    calls_by_payment = defaultdict(list)
    for call in calls:
        calls_by_payment[tuple(call.arguments["payment"])].append(call)
    for payment in calls_by_payment.keys() - receipts.keys():
        yield "call_durability", f"the bank saw steps that are not in the database: {calls_by_payment[payment][0]}"
    for payment, receipt in receipts.items():
        if not any(call.is_success and call.reply["receipt"] == receipt for call in calls_by_payment[payment]):
            yield "call_result", f"the bank did not issue receipt {receipt} for payment {payment}"
        if len(keys := {call.arguments["key"] for call in calls_by_payment[payment]}) > 1:
            yield "call_key", f"the attempts for payment {payment} have the idempotency keys {keys}"
    for key, key_calls in group_attempts(calls, lambda a: a.arguments["key"]).items():
        if len(payment_ids := {tuple(call.arguments["payment"][:2]) for call in key_calls}) > 1:
            yield "call_key", f"payments {payment_ids} share the idempotency key {key}"


def check_notices(payments: Rows, notices: Rows) -> Violations:
    expected_notices = [[*row[:2], index, row[4]] for row in payments for index in range(NOTICES_PER_PAYMENT)]
    if sorted(notices, key=str) != sorted(expected_notices, key=str):
        yield "message_delivery", f"expected each of {expected_notices} once, but the target has {notices}"
    elif notices != expected_notices:
        yield "message_order", f"the target ran the messages in the order {notices}"
