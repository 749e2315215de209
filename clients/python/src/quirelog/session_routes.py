"""The routes of one session, for both clients."""

import json
import os
from collections.abc import Sequence
from datetime import datetime
from pathlib import Path
from typing import Any, Literal
from urllib.parse import urlencode

from .base_transport import BaseTransport
from .messages import Response, encode_json
from .operations import Listing, Operation, declare_listing, declare_operation, encode_id, generate_key
from .payloads import encode_payload
from .values import (
    Reply,
    SessionVersion,
    Statement,
    Workflow,
    WorkflowChild,
    WorkflowSignal,
    WorkflowStart,
    WorkflowTreeNode,
    decode_reply,
    decode_workflow,
    decode_workflow_child,
    decode_workflow_tree,
    encode_batch_fields,
    encode_statement,
    encode_workflow_input,
)

UndoneAction = Literal["rerun", "pause", "cancel"]


def encode_past_point(at: datetime | str | None, lsn: int | None) -> dict[str, Any]:
    """The server refuses a time without a UTC offset, and `at` together with `lsn`."""
    fields = {"at": at.isoformat() if isinstance(at, datetime) else at, "lsn": lsn}
    return {name: value for name, value in fields.items() if value is not None}


def decode_lsn(response: Response) -> int:
    return int(response.parse_json()["lsn"])


def ignore_reply(response: Response) -> None:
    """Only a whole JSON object shows that the success is the server's, and not the page of a proxy."""
    if not isinstance(json.loads(response.body, parse_int=str), dict):
        raise TypeError("the body is not a JSON object")


def build_query(path: str, statements: Sequence[Statement]) -> Operation[Reply]:
    return Operation(
        "POST", path, decode_reply, statements=list(map(encode_statement, statements)), needs_sequence=False
    )


class SessionRoutes:
    def __init__(self, transport: BaseTransport, session_id: str) -> None:
        self.id = self._session_id = session_id
        self._transport = transport
        self._path = f"/v1/sessions/{encode_id(session_id)}"

    @declare_operation
    def transact(
        self,
        *statements: Statement,
        key: str | None = None,
        if_version: SessionVersion | None = None,
        workflows: Sequence[WorkflowStart | WorkflowSignal] = (),
    ) -> Operation[Reply]:
        """Commits `statements` as one step, at most once per `key`. A repeated call returns the first reply.

        With an earlier reply's `version` as `if_version`, it fails with `precondition_failed` after any other step.
        `workflows` take effect in the same step: first the starts, then the signals.
        """
        key = generate_key() if key is None else key
        body, encoded = encode_batch_fields(if_version, workflows), list(map(encode_statement, statements))
        return Operation("POST", f"{self._path}/transactions", decode_reply, body, key, encoded)

    @declare_operation
    def query(self, *statements: Statement) -> Operation[Reply]:
        return build_query(f"{self._path}/query", statements)

    @declare_operation
    def get_status(self) -> Operation[dict[str, Any]]:
        return Operation("GET", self._path, Response.parse_json)

    @declare_listing
    def list_journal(self) -> Listing[dict[str, Any]]:
        """Yields the committed steps, oldest first."""
        return Listing(f"{self._path}/journal", "entries", dict)

    @declare_operation
    def migrate(self) -> Operation[int]:
        """Runs the application's migrations that the session lacks, and returns its schema version."""
        path = f"{self._path}/migrate"
        return Operation(
            "POST",
            path,
            lambda response: response.parse_json()["schema_version"],
            key=generate_key(),
            is_long_running=True,
        )

    @declare_operation
    def delete(self) -> Operation[None]:
        """Not retried after an unknown outcome, because a retry could delete a session that was created again."""
        return Operation("DELETE", self._path, ignore_reply, is_idempotent=False)

    @declare_operation
    def purge(self) -> Operation[None]:
        """Starts to erase the deleted session from the backup."""
        return Operation("POST", f"{self._path}/purge", ignore_reply, reads_sequence=True)

    @declare_operation
    def import_database(
        self,
        source: str | os.PathLike[str] | bytes,
        engine_state: Literal["keep", "drop"] | None = None,
        *,
        accept_repeats: bool = False,
    ) -> Operation[int]:
        """Creates the session from a SQLite file or its contents, and returns its LSN.

        An export that holds idempotency keys, workflows or receipts of messages needs `engine_state`: "keep" restores
        them and holds the workflows until `release_workflows`, and "drop" imports only the application's tables. "keep"
        needs `accept_repeats` if the export has unfinished work but records no session id. Not retried after an unknown
        outcome.
        """
        query = {"engine_state": engine_state, "accept_repeats": "true" if accept_repeats else None}
        path = f"{self._path}/database?{urlencode({name: value for name, value in query.items() if value})}"
        upload = source if isinstance(source, bytes) else Path(source)
        return Operation(
            "PUT", path, decode_lsn, upload=upload, is_long_running=True, is_idempotent=False, reads_sequence=True
        )

    @declare_operation
    def restore(
        self, *, at: datetime | str | None = None, lsn: int | None = None, accept_unlisted: bool = False
    ) -> Operation[dict[str, Any]]:
        """Replaces the session, which may have been deleted, with a past state, and holds its workflows.

        Returns `lsn`, `restored_lsn`, `replaced_lsn`, `undone_step_count` and `is_held`. `accept_unlisted` allows
        undoing what no release brings back, as the refusal of the restore describes it.
        """
        body = encode_json({**encode_past_point(at, lsn), "accept_unlisted": accept_unlisted})
        path = f"{self._path}/restore"
        return Operation(
            "POST", path, Response.parse_json, body, generate_key(), is_long_running=True, reads_sequence=True
        )

    @declare_operation
    def get_held_work(self) -> Operation[dict[str, Any]]:
        """What `release_workflows` would let run: `is_held`, `workflow_count` and the `targets` of messages and calls.

        If a restore has undone steps of workflows, `undone` lists them.
        """
        return Operation("GET", f"{self._path}/held_work", Response.parse_json)

    @declare_operation
    def release_workflows(
        self,
        *,
        deliver_to: Sequence[str] = (),
        abandon: Sequence[str] = (),
        rewound: UndoneAction | None = None,
        requested: UndoneAction | None = None,
        received: UndoneAction | None = None,
        signals: Literal["redeliver", "discard"] | None = None,
    ) -> Operation[None]:
        """Lets the workflows and messages of a restored or imported session run.

        Each missing target must be in `abandon`, and each unconfirmed one in `deliver_to` or `abandon`. Each of the
        other arguments is required if its count in `get_held_work()["undone"]` is not 0.
        """
        actions = {"rewound": rewound, "requested": requested, "received": received, "signals": signals}
        body = encode_json({"deliver_to": deliver_to, "abandon": abandon, **actions})
        return Operation("POST", f"{self._path}/release_workflows", ignore_reply, body=body, reads_sequence=True)

    @declare_operation
    def export_database(self, target: str | os.PathLike[str]) -> Operation[int]:
        """Writes one committed state as a SQLite file, and returns its LSN. Only a complete export replaces `target`."""
        path = f"{self._path}/database"
        return Operation("GET", path, lambda response: int(response.headers["quirelog-lsn"]), download=Path(target))

    @declare_operation
    def clone_to(self, target_id: str, *, at: datetime | str | None = None, lsn: int | None = None) -> Operation[int]:
        """Creates `target_id` as a copy of the current state, or of a past one, and returns its LSN.

        Not retried after an unknown outcome.
        """
        body = encode_json({"target": target_id, **encode_past_point(at, lsn)})
        return Operation(
            "POST",
            f"{self._path}/clone",
            decode_lsn,
            body,
            is_long_running=True,
            is_idempotent=False,
            target_id=target_id,
            reads_sequence=True,
        )

    @declare_operation
    def create_snapshot(
        self, *, at: datetime | str | None = None, lsn: int | None = None, ttl_s: float = 60
    ) -> Operation[dict[str, Any]]:
        """Pins the current state, or the one at a past time or LSN, and returns its `snapshot_id` and `lsn`."""
        body = encode_json({"ttl_ms": round(ttl_s * 1000), **encode_past_point(at, lsn)})
        path = f"{self._path}/snapshots"
        return Operation(
            "POST",
            path,
            Response.parse_json,
            body,
            is_long_running=at is not None or lsn is not None,
            reads_sequence=True,
            request_id=generate_key(),
        )

    @declare_operation
    def query_snapshot(self, snapshot_id: str, *statements: Statement) -> Operation[Reply]:
        return build_query(f"{self._path}/snapshots/{encode_id(snapshot_id)}/query", statements)

    @declare_operation
    def list_snapshots(self) -> Operation[list[dict[str, Any]]]:
        """Returns the live snapshots with their pinned bytes, oldest first, also after the session was deleted."""
        return Operation("GET", f"{self._path}/snapshots", lambda response: response.parse_json()["snapshots"])

    @declare_operation
    def release_snapshot(self, snapshot_id: str) -> Operation[None]:
        return Operation("DELETE", f"{self._path}/snapshots/{encode_id(snapshot_id)}", ignore_reply)

    @declare_operation
    def start_workflow(
        self, workflow_id: str, name: str, workflow_input: Any = None, *, wait_s: float = 0
    ) -> Operation[Workflow]:
        """Starts workflow `name` at most once per `workflow_id`, and waits up to `wait_s` for it to finish.

        If that id is in use, also by a workflow that has ended, it returns that workflow with `is_started` false.
        """
        body = f'{{"name":{encode_json(name)},"input":{encode_workflow_input(name, workflow_input)}}}'
        path = self._build_workflow_path(workflow_id) + (f"?wait_ms={round(wait_s * 1000)}" if wait_s else "")
        return Operation("PUT", path, self._decode_workflow, body, generate_key(), wait_s=wait_s)

    @declare_operation
    def get_workflow(self, workflow_id: str, wait_s: float = 0, *, include_input: bool = False) -> Operation[Workflow]:
        """Returns the workflow once it has finished, or as it is after `wait_s`."""
        path = f"{self._build_workflow_path(workflow_id)}?wait_ms={round(wait_s * 1000)}"
        path += "&include_input=true" if include_input else ""
        return Operation("GET", path, self._decode_workflow, wait_s=wait_s)

    @declare_operation
    def get_workflow_tree(
        self, workflow_id: str, *, awaited: bool = False, limit: int = 100
    ) -> Operation[list[WorkflowTreeNode]]:
        """Returns the workflow and its descendants in all sessions, each followed by its own descendants.

        `limit` is the most nodes, up to 1,000. Awaited children are chosen first, and with `awaited` no others are.
        """
        query = urlencode({"awaited": json.dumps(awaited), "limit": limit})
        path = f"{self._build_workflow_path(workflow_id)}/tree?{query}"
        return Operation("GET", path, decode_workflow_tree, is_long_running=True)

    @declare_listing
    def list_workflow_children(self, workflow_id: str, *, awaited: bool = False) -> Listing[WorkflowChild]:
        """Yields the workflows that its current run has started, or with `awaited` the calls that have no reply yet."""
        path = f"{self._build_workflow_path(workflow_id)}/children"
        return Listing(path, "children", decode_workflow_child, {"awaited": json.dumps(awaited)})

    @declare_listing
    def list_workflows(
        self, *, status: str = "", name: str = "", journal_version: int | None = None
    ) -> Listing[Workflow]:
        """Yields the session's workflows, oldest first, without their outputs."""
        query = {"status": status, "name": name, "journal_version": str(journal_version or "")}
        return Listing(f"{self._path}/workflows", "workflows", decode_workflow, query)

    @declare_listing
    def list_workflow_journal(self, workflow_id: str) -> Listing[dict[str, Any]]:
        """Yields the workflow's recorded steps, with their outputs."""
        path = f"{self._build_workflow_path(workflow_id)}/journal"
        return Listing(path, "entries", dict, parse_page=self._transport.parse_payload)

    @declare_operation
    def signal_workflow(
        self, workflow_id: str, name: str, payload: Any = None, key: str | None = None
    ) -> Operation[None]:
        path = f"{self._build_workflow_path(workflow_id)}/signals/{encode_id(name)}"
        body = None if payload is None else encode_payload(payload).decode()
        key = generate_key() if key is None else key
        return Operation("POST", path, ignore_reply, body, key, request_id=generate_key())

    @declare_operation
    def cancel_workflow(self, workflow_id: str) -> Operation[Workflow]:
        return self._build_workflow_action(workflow_id, "cancel")

    @declare_operation
    def resume_workflow(self, workflow_id: str) -> Operation[Workflow]:
        return self._build_workflow_action(workflow_id, "resume")

    @declare_operation
    def retry_workflow(self, workflow_id: str) -> Operation[Workflow]:
        """Continues a failed workflow from the step that failed."""
        return self._build_workflow_action(workflow_id, "retry")

    @declare_operation
    def retry_workflow_now(self, workflow_id: str) -> Operation[Workflow]:
        """Makes the next attempt of each `run` step that is in its backoff. It is refused if there is none."""
        return self._build_workflow_action(workflow_id, "retry_now")

    def _build_workflow_path(self, workflow_id: str) -> str:
        return f"{self._path}/workflows/{encode_id(workflow_id)}"

    def _build_workflow_action(self, workflow_id: str, action: str) -> Operation[Workflow]:
        path = f"{self._build_workflow_path(workflow_id)}/{action}"
        return Operation("POST", path, self._decode_workflow, key=generate_key())

    def _decode_workflow(self, response: Response) -> Workflow:
        return decode_workflow(self._transport.parse_payload(response))
