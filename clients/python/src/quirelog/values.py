"""Statements, results and their JSON encoding."""

import base64
import json
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from typing import Any, TypeAlias

import simplejson

from .messages import Response

SqlValue: TypeAlias = None | int | float | str | bytes
Parameters: TypeAlias = Sequence[SqlValue] | Mapping[str, SqlValue]


@dataclass(frozen=True)
class CheckedStatement:
    """Makes its whole transaction fail with `precondition_failed` unless it changes `expect_changes` rows."""

    sql: str
    parameters: Parameters = ()
    expect_changes: int = field(kw_only=True)


Statement: TypeAlias = str | tuple[str, Parameters] | CheckedStatement
"""SQL text, alone or with its positional or named parameters."""


@dataclass(frozen=True, slots=True)
class Result:
    columns: list[str]
    rows: list[tuple[SqlValue, ...]]
    changes: int


@dataclass(frozen=True)
class SessionVersion:
    """Identifies one state of a session id. An LSN alone does not: it repeats after a delete or a restore."""

    timeline: int
    lsn: int


@dataclass(frozen=True)
class Reply:
    lsn: int
    results: list[Result]
    timeline: int = 0

    @property
    def version(self) -> SessionVersion:
        """The value for `if_version`."""
        return SessionVersion(self.timeline, self.lsn)


@dataclass(frozen=True)
class Workflow:
    id: str
    name: str
    status: str
    output: Any
    error: Any
    waiting_for: list[dict[str, str]] = field(default_factory=list)
    is_started: bool | None = None
    """Only from `start_workflow`: whether that call started it."""
    journal_version: int | None = None
    warning: str | None = None


def parse_real(text: str) -> float | Decimal:
    """Returns a float unless that would change the number."""
    real, exact = float(text), Decimal(text)
    return real if Decimal(repr(real)) == exact else exact


def parse_payload(response: Response, uses_decimals: bool) -> Any:
    """Parses a reply that holds a workflow's values, which can have more digits than a float."""
    return json.loads(response.body, parse_float=Decimal if uses_decimals else parse_real)


def encode_payload(payload: Any) -> str:
    """Writes a `Decimal` as a number with all its digits, which the standard encoder cannot."""
    return str(simplejson.dumps(payload, ensure_ascii=False, separators=(",", ":"), namedtuple_as_object=False))


def encode_parameter(value: object) -> Any:
    """The JSON encoder calls it only for the types that it lacks, so other values cost no call."""
    if isinstance(value, bytes):
        return {"$base64": base64.b64encode(value).decode()}
    if isinstance(value, Decimal):
        # As text it would exceed every number in a comparison, and as a number it would lose digits.
        raise TypeError(
            f"parameter {value!r} is a Decimal, which SQLite lacks; pass an int of minor units such as cents, "
            "str(value) for a TEXT column, or float(value) if rounding is acceptable"
        )
    raise TypeError(f"a parameter cannot be of type {type(value).__name__}")


_statement_encoder = json.JSONEncoder(
    ensure_ascii=False, separators=(",", ":"), allow_nan=False, default=encode_parameter
)


def encode_workflow_start(name: str, workflow_input: Any) -> str:
    """The values in a `sql_script` are SQL parameters, and the server would bind a JSON number as a float."""
    encode = _statement_encoder.encode if name == "sql_script" else encode_payload
    return encode({"name": name, "input": workflow_input})


def decode_value(value: Any) -> SqlValue:
    decoded: SqlValue = base64.b64decode(value["$base64"]) if isinstance(value, dict) else value
    return decoded


def encode_statement(statement: Statement) -> dict[str, Any]:
    if isinstance(statement, str):
        return {"sql": statement}
    if isinstance(statement, CheckedStatement):
        return encode_statement((statement.sql, statement.parameters)) | {"expect_changes": statement.expect_changes}
    sql, parameters = statement
    if not isinstance(parameters, (list, tuple, dict)):
        if isinstance(parameters, str | bytes | bytearray | memoryview | set | frozenset):
            raise TypeError(f"parameters must be a list, tuple or mapping, not {type(parameters).__name__}")
        parameters = dict(parameters) if isinstance(parameters, Mapping) else list(parameters)
    return {"sql": sql, "params": parameters}


def encode_statements(statements: Sequence[Statement], if_version: SessionVersion | None = None) -> str:
    body: dict[str, Any] = {"statements": [encode_statement(statement) for statement in statements]}
    if if_version is not None:
        body |= {"if_lsn": if_version.lsn, "if_timeline": if_version.timeline}
    return _statement_encoder.encode(body)


def decode_row(row: list[Any]) -> tuple[SqlValue, ...]:
    return tuple(map(decode_value, row))


def decode_reply(response: Response) -> Reply:
    body = response.parse_json()
    # Without blobs, no value needs a call of its own.
    convert_row = decode_row if b'"$base64"' in response.body else tuple
    results = [
        Result(result["columns"], list(map(convert_row, result["rows"])), result["changes"])
        for result in body["results"]
    ]
    return Reply(body["lsn"], results, body.get("timeline", 0))


def decode_workflow(body: dict[str, Any]) -> Workflow:
    return Workflow(
        body["id"],
        body["name"],
        body["status"],
        body.get("output"),
        body.get("error"),
        body.get("waiting_for", []),
        body.get("is_started"),
        body.get("journal_version"),
        body.get("warning"),
    )
