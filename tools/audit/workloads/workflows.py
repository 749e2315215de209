"""SQL scripts with timers and signals, and the transfers of `examples/ledger`."""

import random
import time
import uuid

from audit.client import Client, Request
from audit.record import Json
from audit.workloads.ledgers import read_all_pages
from audit.workloads.schedules import format_time

CAPITAL_CENTS = 10**13
APPROVAL_THRESHOLD_CENTS = 1_000_000
FINAL_QUERIES = [
    "SELECT workflow_id, step_index, executed_at FROM script_steps ORDER BY rowid",
    """SELECT description, amount_cents FROM postings JOIN entries ON id = entry_id
        WHERE account = 'cash' AND description LIKE '%transfer %'""",
    "SELECT balance_cents FROM accounts WHERE name = 'cash'",
]


def create_company(client: Client, session: str) -> None:
    opening = {"name": "open_ledger", "input": {"capital_cents": CAPITAL_CENTS}}
    table = {"statements": [{"sql": "CREATE TABLE script_steps(workflow_id, step_index, executed_at)"}]}
    for request in [
        Request("open_company", session, "PUT", "/workflows/opening?wait_ms=30000", opening),
        Request("open_company", session, "POST", "/transactions", table, key="schema"),
    ]:
        if not (attempt := client.send_until_definite(request)).is_success:
            raise RuntimeError(f"cannot create a company; the servers must run audit_server: {attempt}")


def start_workflow(client: Client, session: str, arguments: dict[str, Json], workflow_input: Json) -> bool:
    body = {"name": arguments["name"], "input": workflow_input}
    request = Request("start_workflow", session, "PUT", f"/workflows/{arguments['id']}", body, arguments)
    attempt = client.send_once(request)
    if not attempt.is_not_committed and (attempt.is_retryable or random.random() < 0.1):
        attempt = client.send_until_definite(request)
    return attempt.is_success


def send_signal(
    client: Client, session: str, workflow_id: str, name: str, key: str, may_have_ended: bool = False
) -> None:
    path, payload = f"/workflows/{workflow_id}/signals/{name}", {"approver": "audit", "is_approved": True}
    arguments = {"id": workflow_id, "key": key, "may_have_ended": may_have_ended}
    client.send_until_definite(Request("signal", session, "POST", path, payload, arguments, key))


def run_script(client: Client, companies: list[str], max_delay_s: float) -> None:
    """Starts four steps: at once, after a timer, and after each of two signals. Some are cancelled before the last."""
    session, workflow_id = random.choice(companies), uuid.uuid4().hex[:16]
    wake_time = round(time.time() + random.uniform(0, 3 * max_delay_s), 3)
    wake_at = format_time(wake_time)
    insert = "INSERT INTO script_steps VALUES (?, ?, unixepoch('subsec'))"
    steps = [
        {**wait, "statements": [{"sql": insert, "params": [workflow_id, index]}]}
        for index, wait in enumerate([{}, {"wake_at": wake_at}, {"signal": "next"}, {"signal": "next"}])
    ]
    arguments = {"id": workflow_id, "name": "sql_script", "wake_time": wake_time}
    if start_workflow(client, session, arguments, {"steps": steps}):
        for suffix in random.choice(["aa", "aab", "ab"]):
            is_cancelled = suffix == "b" and random.random() < 0.3
            if is_cancelled:
                path = f"/workflows/{workflow_id}/cancel?wait_ms=0"
                client.send_until_definite(Request("cancel", session, "POST", path, None, {"id": workflow_id}))
            send_signal(client, session, workflow_id, "next", f"{workflow_id}-{suffix}", may_have_ended=is_cancelled)
    time.sleep(0.2)


def run_transfer(client: Client, companies: list[str]) -> None:
    source, target = random.sample(companies, 2)
    workflow_id, amount_cents = uuid.uuid4().hex[:16], random.randint(1, 2 * APPROVAL_THRESHOLD_CENTS)
    transfer = {"target_ledger": target, "amount_cents": amount_cents}
    is_started = start_workflow(client, source, {"id": workflow_id, "name": "transfer", **transfer}, transfer)
    if is_started and amount_cents > APPROVAL_THRESHOLD_CENTS:
        send_signal(client, source, workflow_id, "approval", workflow_id)
    time.sleep(0.2)


def read_final_state(client: Client, session: str) -> None:
    body = {"statements": [{"sql": sql} for sql in FINAL_QUERIES]}
    client.send_until_definite(Request("final_company", session, "POST", "/query", body))
    read_all_pages(client, "list_workflows", session, "/workflows")
