"""The life cycle of a session that one client uses alone: clone or import, export, snapshot, delete, re-create."""

import random
import time
import uuid

from audit.client import Client, Request
from audit.ledger import build_file, build_query, build_step, summarize_export
from audit.record import Attempt, Json
from audit.workloads.ledgers import SNAPSHOT_TTL_MS, Ledger


def run_copy_cycles(client: Client, ledgers: list[Ledger], prefix: str, max_delay_s: float) -> None:
    session = f"{prefix}-copy-{uuid.uuid4().hex[:12]}"
    # A request with an unknown outcome may take effect at any later time, so its session id is not used again.
    for _ in range(2):
        if not run_copy_cycle(client, random.choice(ledgers), session, max_delay_s, random.random() < 0.5):
            return


def run_copy_cycle(client: Client, source: Ledger, session: str, max_delay_s: float, is_imported: bool) -> bool:
    """Returns whether the creation and the deletion were both acknowledged at their first attempt."""
    cycle = uuid.uuid4().hex[:12]
    arguments: dict[str, Json] = {"cycle": cycle, "row_count": source.row_count}

    def send_request(operation: str, method: str, path: str, body: Json = None) -> Attempt:
        return client.send_until_definite(Request(operation, session, method, path, body, arguments))

    if not is_imported:
        request = Request("clone", source.session, "POST", "/clone", {"target": session}, arguments)
    else:
        request = Request("import", session, "PUT", "/database", build_file(cycle, source.row_count), arguments)
    creation = client.send_once(request)
    time.sleep(random.uniform(0, max_delay_s))
    export = Request("copy_export", session, "GET", "/database", None, arguments, read_reply=summarize_export)
    if not client.send_until_definite(export).is_success:
        return False
    send_request("copy_journal", "GET", "/journal")
    snapshot = send_request("copy_snapshot", "POST", "/snapshots", {"ttl_ms": SNAPSHOT_TTL_MS})
    # This step must reach neither the source nor the snapshot.
    step = build_step({"key": cycle, "kind": "write", "first_id": 0, "last_id": 3})
    request = Request("copy_step", session, "POST", "/transactions", step, arguments, cycle)
    request.accepts_any_incarnation = True
    write = client.send_once(request)
    deletion = client.send_once(Request("delete", session, "DELETE", "", None, arguments))
    if deletion.is_retryable:
        send_request("delete", "DELETE", "")
    time.sleep(random.uniform(0, max_delay_s))
    send_request("deleted_query", "POST", "/query", build_query(0, 0))
    if snapshot.is_success:
        path = f"/snapshots/{snapshot.reply['snapshot_id']}"
        send_request("copy_snapshot_query", "POST", f"{path}/query", build_query(0, source.row_count))
        send_request("release", "DELETE", path)
    return creation.is_success and write.is_success and deletion.is_success
