"""Statements, results and their JSON encoding."""

import base64
import json
import math
from binascii import a2b_base64
from collections.abc import Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from decimal import Decimal
from typing import TYPE_CHECKING, Any, Literal, TypeAlias

import msgspec

from .messages import EncodedStatement, Response, encode_json
from .payloads import encode_payload, parse_real

SqlValue: TypeAlias = None | int | float | str | bytes
Parameters: TypeAlias = Sequence[SqlValue] | Mapping[str, SqlValue]
StatementMode: TypeAlias = Literal["driver"]

_PLAIN_TYPES = frozenset([type(None), bool, int, str])
_SEQUENCE_TYPES = frozenset([list, tuple])
_encode_plain_json = msgspec.json.Encoder().encode


@dataclass(frozen=True)
class CheckedStatement:
    """Makes its whole transaction fail with `precondition_failed` unless it changes `expect_changes` rows."""

    sql: str
    parameters: Parameters = ()
    expect_changes: int = field(kw_only=True)


Statement: TypeAlias = str | tuple[str, Parameters] | CheckedStatement
"""SQL text, alone or with its positional or named parameters."""


if TYPE_CHECKING:
    Row: TypeAlias = tuple[SqlValue, ...]
else:
    # The parser reads this annotation, and leaves a blob as its JSON object.
    Row = tuple[Any, ...]


class Result(msgspec.Struct, frozen=True, gc=False):
    """The parser builds it directly, since a batch can have 100,000."""

    columns: list[str]
    rows: list[Row]
    changes: int
    column_types: list[str | None] | None = None
    """The declared types. As `last_insert_rowid`, only with the `statement_mode` "driver"."""
    last_insert_rowid: int | None = None

    @property
    def rowcount(self) -> int:
        """DB-API's name for `changes`."""
        return self.changes


@dataclass(frozen=True)
class WorkflowStart:
    """Starts workflow `name` in a transaction's commit."""

    workflow_id: str
    name: str
    input: Any = None


@dataclass(frozen=True)
class WorkflowSignal:
    """Sends signal `name` in a transaction's commit."""

    workflow_id: str
    name: str
    payload: Any = None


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
class WorkflowParent:
    session: str
    id: str | None = None
    """None if a release up to 0.3.0 made the call."""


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
    parent: WorkflowParent | None = None
    """The workflow that started it with `send` or `call`. Listings leave it out."""
    token_name: str | None = None
    """The name of the token whose request started it. Listings leave it out."""
    input: Any = None
    """That of its current run. Only from `get_workflow` with `include_input`."""


@dataclass(frozen=True)
class WorkflowChild:
    """A workflow that another has started, as the parent's session knows it."""

    index: int
    """That of its entry in the parent's journal."""
    kind: Literal["call", "send"]
    session: str | None
    """None if a release up to 0.3.0 started it, unless it is awaited."""
    id: str
    name: str
    is_awaited: bool | None
    """Whether it is a call of an unfinished parent whose reply has not arrived. None if that was not recorded."""


@dataclass(frozen=True)
class WorkflowTreeNode:
    depth: int
    """0 for the root, which has no `kind` and no `is_awaited`."""
    session: str | None
    id: str
    name: str
    kind: Literal["call", "send"] | None
    is_awaited: bool | None
    workflow: Workflow | None
    """Its state, without input and output. None if there is a `read_error`."""
    read_error: str | None
    """Why the workflow could not be read, such as a session that the token excludes."""
    has_more_children: bool
    """Whether the limits of the tree may have left out some of its children."""


def parse_payload(response: Response, uses_decimals: bool) -> Any:
    """Parses a reply that holds a workflow's values, which can have more digits than a float."""
    return json.loads(response.body, parse_float=Decimal if uses_decimals else parse_real)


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


def encode_workflow_input(name: str, workflow_input: Any) -> str:
    """The values in a `sql_script` are SQL parameters, and the server would bind a JSON number as a float."""
    return (
        _statement_encoder.encode(workflow_input) if name == "sql_script" else encode_payload(workflow_input).decode()
    )


def encode_workflow_action(action: WorkflowStart | WorkflowSignal) -> str:
    if isinstance(action, WorkflowStart):
        value = f'"input":{encode_workflow_input(action.name, action.input)}'
    else:
        value = f'"payload":{encode_payload(action.payload).decode()}'
    return f'{{"id":{encode_json(action.workflow_id)},"name":{encode_json(action.name)},{value}}}'


def join_workflow_actions(starts: Iterable[str], signals: Iterable[str]) -> msgspec.Raw:
    return msgspec.Raw(f'{{"start":[{",".join(starts)}],"signal":[{",".join(signals)}]}}')


def encode_batch_fields(
    if_version: SessionVersion | None, workflows: Sequence[WorkflowStart | WorkflowSignal]
) -> str | None:
    """Returns the body of a batch without its statements, unless that is empty."""
    fields: dict[str, Any] = {}
    if if_version is not None:
        fields |= {"if_lsn": if_version.lsn, "if_timeline": if_version.timeline}
    if workflows:
        fields["workflows"] = join_workflow_actions(
            [encode_workflow_action(action) for action in workflows if isinstance(action, WorkflowStart)],
            [encode_workflow_action(action) for action in workflows if not isinstance(action, WorkflowStart)],
        )
    return msgspec.json.encode(fields).decode() if fields else None


def encode_parameters(parameters: Parameters) -> bytes:
    if type(parameters) in _SEQUENCE_TYPES and _PLAIN_TYPES.issuperset(map(type, parameters)):
        return _encode_plain_json(parameters)
    if not isinstance(parameters, (list, tuple, dict)):
        if isinstance(parameters, str | bytes | bytearray | memoryview | set | frozenset):
            raise TypeError(f"parameters must be a list, tuple or mapping, not {type(parameters).__name__}")
        parameters = dict(parameters) if isinstance(parameters, Mapping) else list(parameters)
    # msgspec is several times faster, but it accepts types that SQLite lacks, and writes NaN and infinity as null.
    for value in parameters.values() if isinstance(parameters, dict) else parameters:
        if type(value) not in _PLAIN_TYPES and not (type(value) is float and math.isfinite(value)):
            return _statement_encoder.encode(parameters).encode()
    return _encode_plain_json(parameters)


def encode_template(sql: str, expect_changes: int | None, mode: StatementMode | None) -> bytes:
    template = b'"sql":' + _encode_plain_json(sql)
    if expect_changes is not None:
        # The server would refuse to register the template, and close the stream with all its requests.
        if type(expect_changes) is not int or not 0 <= expect_changes < 2**64:
            raise ValueError(f"expect_changes must be a row count, not {expect_changes!r}")
        template += b',"expect_changes":' + msgspec.json.encode(expect_changes)
    return template if mode is None else template + b',"mode":' + msgspec.json.encode(mode)


def encode_statement(statement: Statement, mode: StatementMode | None = None) -> EncodedStatement:
    if isinstance(statement, str):
        return encode_template(statement, None, mode), b"[]"
    if isinstance(statement, CheckedStatement):
        return encode_template(statement.sql, statement.expect_changes, mode), encode_parameters(statement.parameters)
    sql, parameters = statement
    return encode_template(sql, None, mode), encode_parameters(parameters)


class EncodedReply(msgspec.Struct, gc=False):
    lsn: int
    results: list[Result]
    timeline: int = 0


_parse_reply = msgspec.json.Decoder(EncodedReply).decode
_parse_results = msgspec.json.Decoder(list[Result]).decode


def convert_blobs(results: list[Result], source: bytes) -> list[Result]:
    """Completes `results` in place. `source` is the JSON text that they were parsed from."""
    # A search for one byte is many times faster.
    if b"$" in source and b'"$base64"' in source:
        for result in results:
            rows: list[Any] = result.rows
            for index, row in enumerate(rows):
                rows[index] = tuple([a2b_base64(value["$base64"]) if type(value) is dict else value for value in row])
    return results


def decode_results(text: bytes) -> list[Result]:
    return convert_blobs(_parse_results(text), text)


def decode_reply(response: Response) -> Reply:
    reply = _parse_reply(response.body)
    return Reply(reply.lsn, convert_blobs(reply.results, response.body), reply.timeline)


def decode_workflow(body: dict[str, Any]) -> Workflow:
    parent = body.get("parent")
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
        parent and WorkflowParent(parent["session"], parent.get("id")),
        body.get("token_name"),
        body.get("input"),
    )


def decode_workflow_child(body: dict[str, Any]) -> WorkflowChild:
    return WorkflowChild(body["index"], body["kind"], body["session"], body["id"], body["name"], body["is_awaited"])


def decode_workflow_tree(response: Response) -> list[WorkflowTreeNode]:
    return [
        WorkflowTreeNode(
            node["depth"],
            node["session"],
            node["id"],
            node["name"],
            node["kind"],
            node["is_awaited"],
            node["workflow"] and decode_workflow(node["workflow"]),
            node["read_error"],
            node["has_more_children"],
        )
        for node in response.parse_json()["nodes"]
    ]
