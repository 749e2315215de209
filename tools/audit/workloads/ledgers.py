"""Steps, queries, snapshots, exports and maintenance on ledgers that many clients share."""

import functools
import random
import time
import uuid
from dataclasses import dataclass

from audit.client import LONG_TIMEOUT_S, Client, Request
from audit.ledger import SCHEMA, build_file, build_query, build_step, summarize_export
from audit.record import Json

# Short timeouts keep steps flowing through the other servers while one is paused.
TIMEOUTS_S = [1.5] * 30 + [LONG_TIMEOUT_S]
SNAPSHOT_TTL_MS = 3_600_000


@dataclass(frozen=True)
class Ledger:
    session: str
    row_count: int

    def choose_range(self, max_row_count: int) -> dict[str, Json]:
        row_count = random.randint(1, min(max_row_count, self.row_count))
        first_id = random.randint(0, self.row_count - row_count)
        return {"first_id": first_id, "last_id": first_id + row_count - 1}


def choose_ledger(ledgers: list[Ledger]) -> Ledger:
    return ledgers[int(len(ledgers) * random.random() ** 2)]


def create_ledger(client: Client, ledger: Ledger, is_imported: bool, operation: str = "create") -> None:
    if is_imported:
        request = Request(operation, ledger.session, "PUT", "/database", build_file(ledger.session, ledger.row_count))
    else:
        body = {"statements": [{"sql": sql} for sql in SCHEMA]}
        request = Request(operation, ledger.session, "POST", "/transactions", body, key="schema")
    request.arguments = {"row_count": ledger.row_count if is_imported else 0}
    if not (attempt := client.send_until_definite(request)).is_success:
        raise RuntimeError(f"cannot create a ledger: {attempt}")


def send_step(client: Client, ledgers: list[Ledger], is_large: bool = False) -> None:
    ledger = random.choice(ledgers) if is_large else choose_ledger(ledgers)
    kind = random.choices(["write", "delete", "fail"], [85, 10, 5])[0]
    step = {"key": uuid.uuid4().hex[:20], "kind": kind, **ledger.choose_range(ledger.row_count if is_large else 3)}
    step["has_key"] = has_key = random.random() < 0.9
    request = Request("step", ledger.session, "POST", "/transactions", build_step(step), step)
    request.key = step["key"] if has_key else None
    request.timeout_s = LONG_TIMEOUT_S if is_large else random.choice(TIMEOUTS_S)
    attempt = client.send_once(request)
    # A refused key is never sent again, so that `not_committed` can be checked. Some unknown outcomes stay unknown.
    while has_key and attempt.is_retryable and not attempt.is_not_committed and random.random() < 0.8:
        attempt = client.send_once(request)
    if has_key and attempt.is_success and random.random() < 0.05:
        client.send_once(request)
        request.operation, request.body = "conflict", build_step({**step, "last_id": step["last_id"] + 1})
        client.send_once(request)
    time.sleep(random.uniform(0, 4) if is_large else 0.05 * attempt.is_retryable)


def send_query(client: Client, ledgers: list[Ledger]) -> None:
    ledger = choose_ledger(ledgers)
    row_range = ledger.choose_range(300 if random.random() < 0.02 else 8)
    body = build_query(**row_range)
    client.send_once(Request("query", ledger.session, "POST", "/query", body, row_range, None, TIMEOUTS_S[0]))
    time.sleep(0.005)


def send_query_after_idling(client: Client, ledgers: list[Ledger]) -> None:
    """Uses an idle connection, which can deliver a query to a paused owner after its successor has committed."""
    time.sleep(random.uniform(0, 5))
    ledger = choose_ledger(ledgers)
    row_range = ledger.choose_range(2)
    request = Request("query", ledger.session, "POST", "/query", build_query(**row_range), row_range)
    request.url = random.choice([*client.connections, None])
    client.send_once(request)


def read_snapshot(client: Client, ledgers: list[Ledger], max_delay_s: float) -> None:
    ledger = random.choice(ledgers)
    options = {"ttl_ms": random.choice([SNAPSHOT_TTL_MS, round(800 * max_delay_s)])}
    creation = client.send_once(Request("snapshot", ledger.session, "POST", "/snapshots", options, options))
    if not creation.is_success:
        time.sleep(0.3)
        return
    snapshot_id = creation.reply["snapshot_id"]
    path = f"/snapshots/{snapshot_id}"
    for _ in range(4):
        time.sleep(random.uniform(0, max_delay_s))
        row_range = ledger.choose_range(2000)
        body, arguments = build_query(**row_range), {**row_range, "snapshot_id": snapshot_id}
        client.send_once(Request("snapshot_query", ledger.session, "POST", f"{path}/query", body, arguments))
    if client.send_until_definite(Request("release", ledger.session, "DELETE", path)).is_success:
        client.send_once(Request("released_query", ledger.session, "POST", f"{path}/query", build_query(0, 0)))


def export_ledger(client: Client, ledgers: list[Ledger]) -> None:
    client.send_once(Request("export", random.choice(ledgers).session, "GET", "/database", read_reply=summarize_export))
    time.sleep(0.5)


def request_maintenance(client: Client, ledgers: list[Ledger]) -> None:
    action = random.choice(["checkpoint", "promote", "compact", "cleanup", "vacuum", "verify"])
    client.send_once(Request(action, random.choice(ledgers).session, "POST", f"/{action}"))
    time.sleep(0.3)


def read_final_state(client: Client, ledger: Ledger) -> None:
    read_reply = functools.partial(summarize_export, include_keys=True)
    client.send_until_definite(Request("final_export", ledger.session, "GET", "/database", read_reply=read_reply))
    client.send_until_definite(Request("verify", ledger.session, "POST", "/verify"))
    read_all_pages(client, "journal", ledger.session, "/journal")


def read_all_pages(client: Client, operation: str, session: str, path: str) -> None:
    query = ""
    while (page := client.send_until_definite(Request(operation, session, "GET", path + query))).is_success:
        if page.reply["next_cursor"] is None:
            return
        query = f"?cursor={page.reply['next_cursor']}"
