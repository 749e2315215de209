"""The workflow `make_payments` of `audit_server`, which calls the mock bank and sends messages to another session."""

import random
import time
import uuid

from audit.client import Client, Request
from audit.workloads.workflows import start_workflow

PAYMENT_COUNT = 3
NOTICES_PER_PAYMENT = 4
SCHEMA = [
    "CREATE TABLE payments(workflow_id, payment_index, recorded_value, nonce, receipt)",
    "CREATE INDEX payments_by_nonce ON payments(nonce)",
    "CREATE TABLE notices(workflow_id, payment_index, notice_index, receipt, executed_at)",
]


def create_tables(client: Client, session: str) -> None:
    body = {"statements": [{"sql": sql} for sql in SCHEMA]}
    request = Request("open_company", session, "POST", "/transactions", body, key="payments")
    if not (attempt := client.send_until_definite(request)).is_success:
        raise RuntimeError(f"cannot create the payment tables: {attempt}")


def run_payments(client: Client, companies: list[str], bank_address: str) -> None:
    source, target = random.sample(companies, 2)
    counts = {"payment_index": 0, "payment_count": PAYMENT_COUNT, "notices_per_payment": NOTICES_PER_PAYMENT}
    arguments = {"id": uuid.uuid4().hex[:16], "name": "make_payments", "target_ledger": target}
    start_workflow(client, source, arguments, {"bank_address": bank_address, "target_ledger": target, **counts})
    time.sleep(0.4)


def read_final_state(client: Client, session: str) -> None:
    body = {"statements": [{"sql": f"SELECT * FROM {table} ORDER BY rowid"} for table in ("payments", "notices")]}
    client.send_until_definite(Request("final_payments", session, "POST", "/query", body))
