"""A DELETE that races with a write which the engine may repeat: a transaction, a long poll, a message or a call.

Each write stores a token in the target. The client sends it once, so only the engine can make it run again.
"""

import random
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass

from audit.client import Client, Request
from audit.record import Attempt, Json

CLIENT_KINDS = ["keyed_transaction", "transaction", "long_poll"]
SENDER_KINDS = ["message", "call"]
LONG_POLL_MS = 1500
EFFECT_TIMEOUT_S = 4.0
# The sender gets this many polls of 2 s to deliver a message or end a call. Only polls that are answered count.
OUTCOME_POLL_COUNT = 30
READ_TOKENS = {"statements": [{"sql": "SELECT description FROM entries"}]}


@dataclass
class DeletionRace:
    name: str
    kind: str
    is_recreated: bool

    @property
    def target(self) -> str:
        return f"{self.name}-target"

    @property
    def sender(self) -> str:
        return f"{self.name}-sender"

    @property
    def sessions(self) -> list[str]:
        return [self.target, self.sender] if self.kind in SENDER_KINDS else [self.target]

    def get_token(self, workflow_id: str) -> str:
        """Returns the description that the example's `transfer` gives its entries. The other kinds imitate it."""
        return f"transfer {self.sender}/{workflow_id}"

    def build_request(self, operation: str, session: str, method: str, path: str, body: Json = None) -> Request:
        return Request(operation, session, method, path, body, {"race": self.name, "kind": self.kind})


def open_session(client: Client, race: DeletionRace, session: str) -> None:
    body = {"name": "open_ledger", "input": {"capital_cents": 1000}}
    request = race.build_request("race_open", session, "PUT", "/workflows/opening?wait_ms=30000", body)
    request.accepts_any_incarnation = True
    for _ in range(OUTCOME_POLL_COUNT):
        # Shortly after a DELETE, a request that meets a failover may get `session_deleted`, and must be sent again.
        if client.send_until_definite(request).reply.get("status") in ("completed", "failed"):
            return
        time.sleep(0.3)


def create_race(client: Client, prefix: str, kind: str, is_recreated: bool) -> DeletionRace:
    race = DeletionRace(f"{prefix}-{kind}-{uuid.uuid4().hex[:8]}", kind, is_recreated)
    for session in race.sessions:
        open_session(client, race, session)
    return race


def send_write(client: Client, race: DeletionRace, workflow_id: str = "first") -> Attempt:
    token, path = race.get_token(workflow_id), f"/workflows/{workflow_id}"
    # The table is absent if the write runs in a session that it has created itself.
    create_table = {"sql": "CREATE TABLE IF NOT EXISTS entries(description)"}
    step = {"statements": [create_table, {"sql": "INSERT INTO entries(description) VALUES (?)", "params": [token]}]}
    body: Json
    if race.kind == "long_poll":
        body = {"name": "sql_script", "input": {"steps": [step, {"signal": "never", "statements": []}]}}
        request = race.build_request("race_write", race.target, "PUT", f"{path}?wait_ms={LONG_POLL_MS}", body)
    elif race.kind == "message":
        body = {"name": "send_script", "input": [race.target, {"steps": [step]}]}
        request = race.build_request("race_write", race.sender, "PUT", path, body)
    elif race.kind == "call":
        body = {"name": "transfer", "input": {"target_ledger": race.target, "amount_cents": 100}}
        request = race.build_request("race_write", race.sender, "PUT", path, body)
    else:
        request = race.build_request("race_write", race.target, "POST", "/transactions", step)
        request.key = workflow_id if race.kind == "keyed_transaction" else None
    request.arguments |= {"token": token, "id": workflow_id}
    return client.send_once(request)


def list_tokens(read: Attempt) -> list[str]:
    return [token for (token,) in read.reply["results"][0]["rows"]] if read.is_success else []


def read_target(client: Client, race: DeletionRace) -> list[str]:
    request = race.build_request("race_read", race.target, "POST", "/query", READ_TOKENS)
    return list_tokens(client.send_until_definite(request))


def wait_for_effect(client: Client, race: DeletionRace) -> None:
    deadline = time.monotonic() + EFFECT_TIMEOUT_S
    while race.get_token("first") not in read_target(client, race) and time.monotonic() < deadline:
        time.sleep(0.02)


def delete_target(client: Client, race: DeletionRace) -> None:
    client.send_until_definite(race.build_request("race_delete", race.target, "DELETE", ""))
    if race.is_recreated:
        open_session(client, race, race.target)


def wait_for_outcome(client: Client, race: DeletionRace, workflow_id: str, is_delivery_expected: bool) -> None:
    request = race.build_request("race_outcome", race.sender, "GET", f"/workflows/{workflow_id}?wait_ms=2000")
    for _ in range(OUTCOME_POLL_COUNT):
        is_finished = client.send_until_definite(request).reply.get("status") not in ("running", "waiting")
        is_delivered = race.get_token(workflow_id) in read_target(client, race)
        if is_finished and (is_delivered or not is_delivery_expected):
            return
        time.sleep(2 * is_finished)


def finish_race(client: Client, race: DeletionRace) -> None:
    """Sends a second message or call, which follows the deletion, and reads the final state of both sessions."""
    if race.kind in SENDER_KINDS:
        is_sent = send_write(client, race, "second").is_success
        wait_for_outcome(client, race, "first", is_delivery_expected=False)
        wait_for_outcome(client, race, "second", is_delivery_expected=is_sent and race.is_recreated)
        client.send_until_definite(race.build_request("race_sender_read", race.sender, "POST", "/query", READ_TOKENS))
    # No reply says that a message was dropped, so allow time for a wrong delivery.
    time.sleep(0.5)
    read_target(client, race)
    for session in reversed(race.sessions):
        client.send_until_definite(Request("delete", session, "DELETE", ""))


def run_deletion_race(client: Client, prefix: str) -> None:
    race = create_race(client, f"{prefix}-race", random.choice(CLIENT_KINDS + SENDER_KINDS), random.random() < 0.5)
    with ThreadPoolExecutor(1) as pool:
        write = pool.submit(send_write, Client(client.cluster), race)
        if random.random() < 0.7:
            wait_for_effect(client, race)
        else:
            time.sleep(random.uniform(0, 0.02))
        delete_target(client, race)
        write.result()
    finish_race(client, race)
