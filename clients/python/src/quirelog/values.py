"""Statements, results and their JSON encoding."""

import base64
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any, TypeAlias

SqlValue: TypeAlias = None | int | float | str | bytes
Statement: TypeAlias = str | tuple[str, Sequence[SqlValue] | Mapping[str, SqlValue]]
"""SQL text, alone or with its positional or named parameters."""


@dataclass(frozen=True)
class Result:
    columns: list[str]
    rows: list[tuple[SqlValue, ...]]
    changes: int


@dataclass(frozen=True)
class Reply:
    lsn: int
    results: list[Result]


@dataclass(frozen=True)
class Workflow:
    id: str
    name: str
    status: str
    output: Any
    error: Any
    waiting_for: list[dict[str, str]] = field(default_factory=list)


def encode_value(value: SqlValue) -> Any:
    return {"$base64": base64.b64encode(value).decode()} if isinstance(value, bytes) else value


def decode_value(value: Any) -> SqlValue:
    decoded: SqlValue = base64.b64decode(value["$base64"]) if isinstance(value, dict) else value
    return decoded


def encode_statement(statement: Statement) -> dict[str, Any]:
    if isinstance(statement, str):
        return {"sql": statement}
    sql, parameters = statement
    if isinstance(parameters, str | bytes):
        raise TypeError(f"parameters must be a list, tuple or mapping, not {type(parameters).__name__}")
    if isinstance(parameters, Mapping):
        return {"sql": sql, "params": {name: encode_value(value) for name, value in parameters.items()}}
    return {"sql": sql, "params": [encode_value(value) for value in parameters]}


def decode_reply(body: dict[str, Any]) -> Reply:
    results = [
        Result(result["columns"], [tuple(map(decode_value, row)) for row in result["rows"]], result["changes"])
        for result in body["results"]
    ]
    return Reply(body["lsn"], results)


def decode_workflow(body: dict[str, Any]) -> Workflow:
    waiting_for = body.get("waiting_for", [])
    return Workflow(body["id"], body["name"], body["status"], body.get("output"), body.get("error"), waiting_for)
