"""The requests of a client's interactive transaction, and when its function runs again. This module does no I/O."""

import time
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

import msgspec

from .backoff import Backoff
from .base_transport import BaseTransport
from .messages import EncodedStatement, Outcome, QuirelogError, Response
from .operations import Operation, encode_id, generate_key
from .payloads import encode_payload
from .savepoints import may_write, parse_savepoint_statement
from .transaction import BaseTransaction, decode_statement_error
from .values import (
    CheckedStatement,
    Parameters,
    Result,
    SessionVersion,
    Statement,
    StatementMode,
    WorkflowSignal,
    WorkflowStart,
    convert_blobs,
    encode_workflow_action,
    join_workflow_actions,
)

# Deferred statements are split into requests of about this size, far below the server's limits.
MAX_DEFERRED_BYTES = 1 << 20
STATEMENT_OVERHEAD_BYTES = 32


class Commit(msgspec.Struct):
    lsn: int
    timeline: int = 0
    output: str | None = None


class InteractiveReply(msgspec.Struct):
    results: list[Result]
    transaction_id: str | None = None
    error: Any = None
    commit: Commit | None = None


_parse_reply = msgspec.json.Decoder(InteractiveReply).decode


def decode_interactive_reply(response: Response) -> InteractiveReply:
    reply = _parse_reply(response.body)
    convert_blobs(reply.results, response.body)
    return reply


def take_excess_deferred(statements: list[EncodedStatement], deferred_count: int) -> list[list[EncodedStatement]]:
    """Removes the first deferred statements until the others fit one request, and returns them by request."""
    chunks, taken_count, size_bytes = [], 0, 0
    for end, (template, parameters) in enumerate(statements[:deferred_count], 1):
        size_bytes += len(template) + len(parameters) + STATEMENT_OVERHEAD_BYTES
        if size_bytes > MAX_DEFERRED_BYTES:
            chunks.append(statements[taken_count:end])
            taken_count, size_bytes = end, 0
    del statements[:taken_count]
    return chunks


def allows_rerun(error: BaseException | None) -> bool:
    """After these, the transaction did not commit and never will, whatever became of its attempts."""
    return isinstance(error, QuirelogError) and error.code in ("transaction_conflict", "transaction_lost")


@dataclass(frozen=True)
class TransactionOptions:
    is_read_only: bool = False
    key: str | None = None
    # None if the caller cannot run the transaction again.
    conflict_count: int | None = None
    statement_mode: StatementMode | None = None
    # As `time.monotonic`, if the caller can run the transaction again.
    first_run_at: float | None = None

    def __post_init__(self) -> None:
        if self.is_read_only and self.key is not None:
            raise ValueError("a read-only transaction takes no key")


@dataclass
class Savepoint:
    name: bytes
    action_count: int
    last_write_number: int


class TransactionState(BaseTransaction):
    """What `ClientTransaction` and `AsyncClientTransaction` share."""

    def __init__(self, transport: BaseTransport, session_id: str, options: TransactionOptions) -> None:
        super().__init__(options.statement_mode)
        self._transport: Any = transport
        self._session_id = session_id
        self._options = options
        self._savepoints: list[Savepoint] = []
        # The statements that may have written are numbered from 1. The second is the last that no rollback has undone.
        self._write_count = self._last_write_number = 0
        # Those of the current request, which take effect with their results.
        self._requested_statements: list[Statement] = []
        # Set while the server may have the transaction open.
        self._id: str | None = None
        self._request_index = 0
        # Why no further statement may be sent. It decides the transaction's end even if the caller has caught it.
        self._failure: BaseException | None = None
        self._commit_operation: Operation[InteractiveReply] | None = None
        self._commit: Commit | None = None

    @property
    def is_active(self) -> bool:
        """False after a commit, a rollback, or an error that has ended the transaction."""
        return not self._is_sealed and self._failure is None

    def start_workflow(self, workflow_id: str, name: str, workflow_input: Any = None) -> None:
        """Starts workflow `name` in the transaction's commit."""
        self._check_not_sealed()
        self._actions.append(("start", encode_workflow_action(WorkflowStart(workflow_id, name, workflow_input))))

    def signal_workflow(self, workflow_id: str, name: str, payload: Any = None) -> None:
        """Signals the workflow in the transaction's commit, after the starts."""
        self._check_not_sealed()
        self._actions.append(("signal", encode_workflow_action(WorkflowSignal(workflow_id, name, payload))))

    def defer_statement(self, sql: str, parameters: Parameters = (), *, expect_changes: int | None = None) -> None:
        super().defer_statement(sql, parameters, expect_changes=expect_changes)
        self._track_savepoint(sql)

    def _start_request(self, statements: Iterable[Statement]) -> tuple[list[EncodedStatement], int]:
        statements = list(statements)
        arguments = super()._start_request(statements)
        self._requested_statements = statements
        return arguments

    def _track_savepoint(self, statement: Statement) -> None:
        """A rollback to a savepoint discards the starts and signals that followed it."""
        sql = statement.sql if isinstance(statement, CheckedStatement) else statement
        sql = sql if isinstance(sql, str) else sql[0]
        if not (parsed := parse_savepoint_statement(sql)):
            if may_write(sql):
                self._write_count = self._last_write_number = self._write_count + 1
            return
        indexes = [index for index, savepoint in enumerate(self._savepoints) if savepoint.name == parsed.name]
        if parsed.keyword == "SAVEPOINT":
            self._savepoints.append(Savepoint(parsed.name, len(self._actions), self._last_write_number))
        elif indexes and parsed.keyword == "RELEASE":
            del self._savepoints[indexes[-1] :]
        elif indexes:
            del self._savepoints[indexes[-1] + 1 :], self._actions[self._savepoints[-1].action_count :]
            self._last_write_number = self._savepoints[-1].last_write_number

    def _mark_block(self) -> Callable[[], None]:
        action_count, write_count = len(self._actions), self._write_count

        def discard_actions() -> None:
            # A write that the rollback has left may be the one that a start belongs to.
            if self._last_write_number <= write_count and not self._is_sealed:
                del self._actions[action_count:]
                for savepoint in self._savepoints:
                    savepoint.action_count = min(savepoint.action_count, action_count)

        return discard_actions

    def _build_execution(self, statements: list[EncodedStatement], deferred_count: int) -> Operation[InteractiveReply]:
        if self._failure:
            raise self._failure
        key = self._options.key if self._id is None else None
        return self._build_operation({"deferred_count": deferred_count}, statements, key, can_commit=False)

    def _finish_execution(self, reply: InteractiveReply, deferred_count: int) -> list[Result]:
        self._record_reply(reply)
        for statement in self._requested_statements[: len(reply.results)]:
            self._track_savepoint(statement)
        error = decode_statement_error(reply.error, deferred_count)
        if reply.transaction_id is None:
            self._failure = error or RuntimeError(f"a transaction with key {self._options.key} has committed already")
            raise self._failure
        if error:
            raise error
        return reply.results

    def _start_commit(self) -> list[list[EncodedStatement]]:
        """Refuses further statements, and returns the deferred ones that need requests before the commit's."""
        if self._commit_operation and self._may_have_committed():
            return []
        if self._failure:
            raise self._failure
        self._check_not_sealed()
        statements = self._seal()
        return take_excess_deferred(statements, len(statements))

    def _build_commit(self, output: str | None) -> Operation[InteractiveReply]:
        """After an unknown outcome, it returns the same request again."""
        if self._commit_operation:
            return self._commit_operation
        statements = self._deferred_statements
        fields: dict[str, Any] = {"end": "commit", "deferred_count": len(statements), "output": output}
        if self._actions:
            starts, signals = ([text for kind, text in self._actions if kind == name] for name in ("start", "signal"))
            fields["workflows"] = join_workflow_actions(starts, signals)
        is_write = not self._options.is_read_only
        # A generated key lets the commit be repeated if it also begins the transaction, or after an unknown outcome.
        key = generate_key() if is_write and self._options.key is None else self._options.key
        self._commit_operation = self._build_operation(fields, statements, key, can_commit=is_write)
        return self._commit_operation

    def _finish_commit(self, reply: InteractiveReply) -> SessionVersion:
        self._failure = None
        self._record_reply(reply)
        assert self._commit is not None, "the reply to a commit has `commit`"
        return SessionVersion(self._commit.timeline, self._commit.lsn)

    def _build_rollback(self) -> Operation[InteractiveReply] | None:
        """The request only frees the lock and the memory sooner than their timeouts would."""
        self._is_sealed = True
        if self._id is None or self._commit_operation:
            return None
        operation = self._build_operation({"end": "rollback"}, None, None, can_commit=False)
        operation.is_best_effort = True
        return operation

    @contextmanager
    def _record_failure(self) -> Iterator[None]:
        """Encloses a request. After a cancellation or an interrupt too, it is unknown which statements have run."""
        try:
            yield
        except BaseException as error:
            if isinstance(error, QuirelogError):
                if allows_rerun(error):
                    error.outcome, self._id = "not_committed", None
                elif self._may_have_committed():
                    error.outcome = "unknown"
                self._failure = error
            else:
                outcome: Outcome = "unknown" if self._commit_operation else "not_committed"
                self._failure = QuirelogError("transport", f"a request was interrupted by {error!r}", False, outcome)
            raise

    def _may_have_committed(self) -> bool:
        return isinstance(self._failure, QuirelogError) and self._failure.outcome == "unknown"

    def _record_reply(self, reply: InteractiveReply) -> None:
        self._request_index += 1
        self._id, self._commit = reply.transaction_id, reply.commit

    def _build_operation(
        self, fields: dict[str, Any], statements: list[EncodedStatement] | None, key: str | None, can_commit: bool
    ) -> Operation[InteractiveReply]:
        if self._id is None:
            fields["conflict_count"] = self._options.conflict_count
        else:
            fields |= {"transaction_id": self._id, "request_index": self._request_index}
        route = "query" if self._options.is_read_only else "transactions"
        return Operation(
            "POST",
            f"/v1/sessions/{encode_id(self._session_id)}/{route}/interactive",
            decode_interactive_reply,
            msgspec.json.encode(fields).decode(),
            key,
            statements,
            # The id binds the later requests to the session.
            needs_sequence=self._id is None and not self._options.is_read_only,
            can_commit=can_commit,
            first_run_at=self._options.first_run_at,
            continues_transaction=self._id is not None,
        )


class FunctionRuns:
    """The runs of one transaction's function."""

    def __init__(self, transport: BaseTransport, key: str | None, is_read_only: bool) -> None:
        self._transport = transport
        self._key = key
        self._is_read_only = is_read_only
        self._conflict_count = 0
        self._first_run_at = time.monotonic()
        self._deadline = self._first_run_at + transport.policy.retry_timeout_s
        self._backoff = Backoff(0.01, 1.0)

    def build_options(self) -> TransactionOptions:
        return TransactionOptions(self._is_read_only, self._key, self._conflict_count, first_run_at=self._first_run_at)

    def encode_output(self, value: Any) -> str | None:
        return None if self._key is None else encode_payload(value).decode()

    def get_result(self, transaction: TransactionState, value: Any = None) -> Any:
        """With a key, every call returns what was stored."""
        if self._key is None or transaction._commit is None:
            return value
        return self._transport.parse_payload(Response(200, {}, (transaction._commit.output or "null").encode()))

    def has_stored_result(self, transaction: TransactionState) -> bool:
        """Returns whether an earlier call with the key has committed, which has stopped the function."""
        return self._key is not None and transaction._commit is not None

    def handle_error(self, transaction: TransactionState, error: Exception) -> float:
        """Returns the delay in seconds before the next run, or raises."""
        failure = transaction._failure
        if not (isinstance(failure, QuirelogError) and allows_rerun(failure)):
            raise error
        if time.monotonic() >= self._deadline:
            raise failure
        if failure.code == "transaction_lost":
            return self._backoff.take_delay_s()
        self._conflict_count += 1
        return 0
