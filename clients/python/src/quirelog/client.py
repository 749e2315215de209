"""The client and the routes of one session."""

import secrets
import ssl
import time
import uuid
from collections.abc import Iterator, Sequence
from datetime import datetime
from typing import Any, Self
from urllib.parse import quote, urlencode

from .retries import RetryPolicy
from .transport import Transport
from .values import Reply, Statement, Workflow, decode_reply, decode_workflow, encode_statement

CLONE_TIMEOUT_S = 3600


def generate_key() -> str:
    """Returns a version 7 UUID, which the journal indexes by time."""
    unix_time_ms = time.time_ns() // 1_000_000
    bits = unix_time_ms << 80 | 0x7 << 76 | secrets.randbits(12) << 64 | 0b10 << 62 | secrets.randbits(62)
    return str(uuid.UUID(int=bits))


def encode_id(identifier: str) -> str:
    if not identifier:
        raise ValueError("an id must not be empty")
    # URL normalization would remove the segments "." and "..".
    return quote(identifier, safe="").replace(".", "%2E")


def encode_past_point(at: datetime | str | None, lsn: int | None) -> dict[str, Any]:
    """The server refuses a time without a UTC offset, and `at` together with `lsn`."""
    fields = {"at": at.isoformat() if isinstance(at, datetime) else at, "lsn": lsn}
    return {name: value for name, value in fields.items() if value is not None}


class Session:
    """One session. Every method retries through failovers and raises `QuirelogError` once it gives up."""

    def __init__(self, transport: Transport, session_id: str) -> None:
        self.id = session_id
        self._transport = transport
        self._path = f"/v1/sessions/{encode_id(session_id)}"

    def transact(self, *statements: Statement, key: str | None = None) -> Reply:
        """Commits `statements` as one step, at most once per `key`. A repeated call returns the first reply."""
        body = {"statements": [encode_statement(statement) for statement in statements]}
        return decode_reply(self._send_request("POST", "/transactions", body, generate_key() if key is None else key))

    def query(self, *statements: Statement) -> Reply:
        body = {"statements": [encode_statement(statement) for statement in statements]}
        return decode_reply(self._send_request("POST", "/query", body))

    def get_status(self) -> dict[str, Any]:
        return dict(self._send_request("GET", ""))

    def create_snapshot(
        self, *, at: datetime | str | None = None, lsn: int | None = None, ttl_s: float = 60
    ) -> dict[str, Any]:
        """Pins the current state, or the one at a past time or LSN, and returns its `snapshot_id` and `lsn`."""
        body = {"ttl_ms": round(ttl_s * 1000), **encode_past_point(at, lsn)}
        return dict(self._send_request("POST", "/snapshots", body))

    def query_snapshot(self, snapshot_id: str, *statements: Statement) -> Reply:
        body = {"statements": [encode_statement(statement) for statement in statements]}
        return decode_reply(self._send_request("POST", f"/snapshots/{encode_id(snapshot_id)}/query", body))

    def clone_to(self, target_id: str, *, at: datetime | str | None = None, lsn: int | None = None) -> int:
        """Creates `target_id` as a copy of the current state, or of a past one, and returns its LSN.

        If the reply to a first attempt was lost, it raises `already_exists` although the copy was created.
        """
        body = {"target": target_id, **encode_past_point(at, lsn)}
        return int(self._send_request("POST", "/clone", body, wait_s=CLONE_TIMEOUT_S)["lsn"])

    def purge(self) -> None:
        """Starts to erase the deleted session from the backup."""
        self._send_request("POST", "/purge")

    def migrate(self) -> int:
        """Runs the application's migrations that the session lacks, and returns its schema version."""
        return int(self._send_request("POST", "/migrate", key=generate_key())["schema_version"])

    def list_snapshots(self) -> list[dict[str, Any]]:
        """Returns the live snapshots with their pinned bytes, oldest first, also after the session was deleted."""
        return list(self._send_request("GET", "/snapshots")["snapshots"])

    def release_snapshot(self, snapshot_id: str) -> None:
        self._send_request("DELETE", f"/snapshots/{encode_id(snapshot_id)}")

    def start_workflow(self, workflow_id: str, name: str, workflow_input: Any = None) -> Workflow:
        """Starts workflow `name` at most once per `workflow_id`."""
        body = {"name": name, "input": workflow_input}
        return decode_workflow(self._send_request("PUT", f"/workflows/{encode_id(workflow_id)}", body))

    def get_workflow(self, workflow_id: str, wait_s: float = 0) -> Workflow:
        """Returns the workflow once it has finished, or as it is after `wait_s`."""
        path = f"/workflows/{encode_id(workflow_id)}?wait_ms={round(wait_s * 1000)}"
        return decode_workflow(self._send_request("GET", path, wait_s=wait_s))

    def signal_workflow(self, workflow_id: str, name: str, payload: Any = None, key: str | None = None) -> None:
        path = f"/workflows/{encode_id(workflow_id)}/signals/{encode_id(name)}"
        self._send_request("POST", path, payload, generate_key() if key is None else key)

    def cancel_workflow(self, workflow_id: str) -> Workflow:
        path = f"/workflows/{encode_id(workflow_id)}/cancel"
        return decode_workflow(self._send_request("POST", path, key=generate_key()))

    def resume_workflow(self, workflow_id: str) -> Workflow:
        # The key binds all attempts to one incarnation of the session.
        path = f"/workflows/{encode_id(workflow_id)}/resume"
        return decode_workflow(self._send_request("POST", path, key=generate_key()))

    def retry_workflow(self, workflow_id: str) -> Workflow:
        """Continues a failed workflow from the step that failed."""
        path = f"/workflows/{encode_id(workflow_id)}/retry"
        return decode_workflow(self._send_request("POST", path, key=generate_key()))

    def _send_request(self, method: str, path: str, body: Any = None, key: str | None = None, wait_s: float = 0) -> Any:
        return self._transport.send_request(method, self.id, self._path + path, body, key, wait_s)


class Client:
    """A pool of connections to one cluster.

    `urls` are the base URLs of one or more serving processes, or of a load balancer. The client also uses the URLs that
    serving processes advertise, if they answer a probe, unless `uses_only_given_urls` is set.
    """

    def __init__(
        self,
        urls: str | Sequence[str],
        *,
        token: str | None = None,
        ca_file: str | None = None,
        timeout_s: float = 35,
        retry_timeout_s: float = 120,
        uses_only_given_urls: bool = False,
    ) -> None:
        urls = [urls] if isinstance(urls, str) else urls
        policy = RetryPolicy(token, timeout_s, retry_timeout_s)
        self._transport = Transport(urls, policy, ssl.create_default_context(cafile=ca_file), uses_only_given_urls)

    def get_session(self, session_id: str) -> Session:
        """Sends nothing: the first successful write creates the session."""
        return Session(self._transport, session_id)

    def get_slot_map(self) -> dict[str, Any]:
        """Returns the serving processes' `urls`, and in `owners` the index in `urls` of each slot's owner."""
        return dict(self._transport.send_request("GET", None, "/v1/slots"))

    def get_backup_status(self) -> dict[str, Any]:
        return dict(self._transport.send_request("GET", None, "/v1/cluster")["backup"])

    def set_backup_retention(self, retention_s: float) -> dict[str, Any]:
        """Returns the backup's status. A retention of 0 turns the backup off and deletes it."""
        body = {"retention_ms": round(retention_s * 1000)}
        return dict(self._transport.send_request("PUT", None, "/v1/cluster/backup", body))

    def release_workflows(self) -> None:
        """Lets the workflows of a restored cluster run."""
        self._transport.send_request("POST", None, "/v1/cluster/release_workflows")

    def search_workflows(self, *, status: str = "", name: str = "", prefix: str = "") -> Iterator[tuple[str, Workflow]]:
        """Yields the matching workflows of all sessions whose id starts with `prefix`, each after its session's id."""
        query = {key: value for key, value in {"status": status, "name": name, "prefix": prefix}.items() if value}
        cursor = ""
        while cursor is not None:
            page = self._transport.send_request("GET", None, "/v1/workflows?" + urlencode({**query, "cursor": cursor}))
            yield from ((workflow["session"], decode_workflow(workflow)) for workflow in page["workflows"])
            cursor = page["next_cursor"]

    def close(self) -> None:
        self._transport.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()
