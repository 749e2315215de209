"""A client of any language, as a process that runs commands. README.md has the protocol."""

import itertools
import json
import subprocess
import threading
from base64 import b64decode, b64encode
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any, Literal, NamedTuple, Protocol

import pytest

COMMAND_TIMEOUT_S = 120
NO_WORKFLOWS: dict[str, Any] = {"start": [], "signal": []}

Value = None | int | float | str | bytes
Rows = list[tuple[Value, ...]]


@dataclass(frozen=True)
class Statement:
    sql: str
    parameters: Sequence[Value] = ()
    expect_changes: int | None = None


@dataclass(frozen=True)
class Reply:
    lsn: int
    timeline: int
    # For each statement.
    rows: list[Rows]


class Step(NamedTuple):
    """One action of a transaction's function, which keeps an integer and returns it.

    "execute" keeps the first value of the result, if there is one. "try" runs `sql` and ignores any error. "defer" binds
    the kept integer if `sql` has a `?`. "fail" raises an error of the application.
    """

    kind: Literal["execute", "try", "defer", "fail"]
    sql: str = ""


class FunctionResult(NamedTuple):
    value: int
    run_count: int


@dataclass
class ClientError(Exception):
    """`code` is "local" for an error that the client raised without a reply."""

    code: str
    detail: str
    outcome: str | None = None
    retryable: bool | None = None
    statement_index: int | None = None
    sqlite_code: int | None = None

    def __str__(self) -> str:
        return repr(self)


@contextmanager
def expect_error(code: str | None = None, outcome: str | None = None) -> Iterator[pytest.ExceptionInfo[ClientError]]:
    """None stands for any."""
    with pytest.raises(ClientError) as caught:
        yield caught
    error = caught.value
    assert (error.code, error.outcome) == (code or error.code, outcome or error.outcome), error


def encode_value(value: Value) -> list[str] | None:
    """The suite's own encoding, so that a mistake in a client's JSON cannot cancel itself out."""
    if value is None:
        return None
    if isinstance(value, bytes):
        return ["blob", b64encode(value).decode()]
    return [{int: "integer", float: "real", str: "text"}[type(value)], str(value)]


def decode_value(value: list[str] | None) -> Value:
    if value is None:
        return None
    decoders: dict[str, Any] = {"integer": int, "real": float, "text": str, "blob": b64decode}
    decoded: Value = decoders[value[0]](value[1])
    return decoded


def encode_statement(statement: str | Statement) -> dict[str, Any]:
    if isinstance(statement, str):
        statement = Statement(statement)
    parameters = list(map(encode_value, statement.parameters))
    return {"sql": statement.sql, "params": parameters, "expect_changes": statement.expect_changes}


def decode_rows(rows: list[list[Any]]) -> Rows:
    return [tuple(map(decode_value, row)) for row in rows]


def decode_reply(result: dict[str, Any]) -> Reply:
    return Reply(result["lsn"], int(result["timeline"]), list(map(decode_rows, result["rows"])))


class Driver:
    """Thread-safe. The commands of different threads run concurrently on one client."""

    def __init__(self, command: Sequence[str], options: dict[str, Any]) -> None:
        self._process = subprocess.Popen(
            [*command, json.dumps(options)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, encoding="utf-8"
        )
        self._write_lock = threading.Lock()
        self._command_ids = itertools.count()
        self._replies: dict[int, Future[dict[str, Any]]] = {}
        self._reader = threading.Thread(target=self._read_replies)
        self._reader.start()

    def get_session(self, session_id: str) -> "Session":
        return Session(self, session_id)

    def run_command(self, command: dict[str, Any]) -> Any:
        assert self._process.stdin is not None
        command_id = next(self._command_ids)
        future = self._replies[command_id] = Future()
        with self._write_lock:
            print(json.dumps(command | {"id": command_id}), file=self._process.stdin, flush=True)
        reply = future.result(COMMAND_TIMEOUT_S)
        if "error" in reply:
            raise ClientError(**reply["error"])
        return reply["result"]

    def close(self) -> None:
        with self._process:
            self._process.kill()
            self._reader.join()

    def _read_replies(self) -> None:
        assert self._process.stdout is not None
        for line in self._process.stdout:
            reply = json.loads(line)
            self._replies.pop(reply["id"]).set_result(reply)
        for future in self._replies.values():
            future.set_exception(RuntimeError("the driver has exited"))


class Connect(Protocol):
    def __call__(self, *urls: str, **options: Any) -> Driver: ...


@dataclass(frozen=True)
class Session:
    driver: Driver
    id: str

    def call(self, method: str, *arguments: Any, **fields: Any) -> Any:
        return self.driver.run_command({"session": self.id, "method": method, "arguments": arguments, **fields})

    def transact(
        self,
        *statements: str | Statement,
        key: str | None = None,
        if_version: Reply | None = None,
        workflows: dict[str, Any] | None = None,
    ) -> Reply:
        version = if_version and [str(if_version.timeline), str(if_version.lsn)]
        encoded = list(map(encode_statement, statements))
        return decode_reply(
            self.call("transact", statements=encoded, key=key, if_version=version, workflows=workflows or NO_WORKFLOWS)
        )

    def run_transaction(
        self, steps: list[Step], *, key: str | None = None, workflows: dict[str, Any] | None = None
    ) -> FunctionResult:
        """The function adds `workflows` before its steps."""
        return FunctionResult(*self.call("run_transaction", steps=steps, key=key, workflows=workflows or NO_WORKFLOWS))

    def query(self, statement: str | Statement) -> Rows:
        return decode_reply(self.call("query", statements=[encode_statement(statement)])).rows[0]
