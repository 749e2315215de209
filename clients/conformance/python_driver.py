"""Runs the suite's commands on a Python client. README.md has the protocol.

Usage: python python_driver.py blocking|asyncio OPTIONS_JSON
"""

import asyncio
import json
import sys
import threading
from base64 import b64decode, b64encode
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from typing import Any

from quirelog import (
    CheckedStatement,
    Client,
    ClientTransaction,
    QuirelogError,
    Reply,
    Result,
    Session,
    SessionVersion,
    SqlValue,
    Statement,
    Workflow,
    WorkflowSignal,
    WorkflowStart,
)
from quirelog.aio import AsyncClient, AsyncClientTransaction, AsyncSession

Command = dict[str, Any]

OUTPUT_LOCK = threading.Lock()
DECODERS: dict[str, Any] = {"integer": int, "real": float, "text": str, "blob": b64decode}


def encode_value(value: SqlValue) -> list[str] | None:
    if value is None:
        return None
    if isinstance(value, bytes):
        return ["blob", b64encode(value).decode()]
    return [{int: "integer", float: "real", str: "text"}[type(value)], str(value)]


def decode_statement(statement: dict[str, Any]) -> Statement:
    parameters = [value and DECODERS[value[0]](value[1]) for value in statement["params"]]
    if statement["expect_changes"] is None:
        return statement["sql"], parameters
    return CheckedStatement(statement["sql"], parameters, expect_changes=statement["expect_changes"])


def encode_result(result: Any) -> Any:
    if isinstance(result, Result):
        return [[encode_value(value) for value in row] for row in result.rows]
    if isinstance(result, Reply):
        return {"lsn": result.lsn, "timeline": str(result.timeline), "rows": list(map(encode_result, result.results))}
    if isinstance(result, Workflow):
        return {"is_started": result.is_started}
    return result if isinstance(result, tuple) else None


def list_workflow_actions(command: Command) -> tuple[list[tuple[str, str, Any]], list[tuple[str, str, Any]]]:
    starts = [(start["id"], start["name"], start["input"]) for start in command["workflows"]["start"]]
    return starts, [(signal["id"], signal["name"], signal["payload"]) for signal in command["workflows"]["signal"]]


def add_workflow_actions(transaction: ClientTransaction | AsyncClientTransaction, command: Command) -> None:
    starts, signals = list_workflow_actions(command)
    for start in starts:
        transaction.start_workflow(*start)
    for signal in signals:
        transaction.signal_workflow(*signal)


def run_function(session: Session, command: Command) -> tuple[SqlValue, int]:
    runs = []

    def run_steps(transaction: ClientTransaction) -> SqlValue:
        runs.append(transaction)
        add_workflow_actions(transaction, command)
        value: SqlValue = 0
        for kind, sql in command["steps"]:
            match kind:
                case "execute":
                    value = next((row[0] for row in transaction.query(sql)), value)
                case "try":
                    with suppress(QuirelogError):
                        transaction.execute(sql)
                case "defer":
                    transaction.defer_statement(sql, [value] * sql.count("?"))
                case _:
                    raise ValueError("the function has failed")
        return value

    return session.run_transaction(run_steps, key=command["key"]), len(runs)


async def run_async_function(session: AsyncSession, command: Command) -> tuple[SqlValue, int]:
    runs = []

    async def run_steps(transaction: AsyncClientTransaction) -> SqlValue:
        runs.append(transaction)
        add_workflow_actions(transaction, command)
        value: SqlValue = 0
        for kind, sql in command["steps"]:
            match kind:
                case "execute":
                    value = next((row[0] for row in await transaction.query(sql)), value)
                case "try":
                    with suppress(QuirelogError):
                        await transaction.execute(sql)
                case "defer":
                    transaction.defer_statement(sql, [value] * sql.count("?"))
                case _:
                    raise ValueError("the function has failed")
        return value

    return await session.run_transaction(run_steps, key=command["key"]), len(runs)


def start_call(session: Any, command: Command) -> Any:
    """Returns the result of a blocking session, or the coroutine of an async one."""
    method, arguments = command["method"], command["arguments"]
    statements = [decode_statement(statement) for statement in command.get("statements", [])]
    match method:
        case "transact":
            version = command["if_version"] and SessionVersion(*map(int, command["if_version"]))
            starts, signals = list_workflow_actions(command)
            workflows = [WorkflowStart(*start) for start in starts] + [WorkflowSignal(*signal) for signal in signals]
            return session.transact(*statements, key=command["key"], if_version=version, workflows=workflows)
        case "run_transaction":
            return (
                run_function(session, command) if isinstance(session, Session) else run_async_function(session, command)
            )
        case "query":
            return session.query(*statements)
        case "query_concurrently":
            return asyncio.gather(*(session.query("SELECT NULL") for _ in range(arguments[0])))
        case _:
            return getattr(session, method)(*arguments)


@contextmanager
def report_outcome(command: Command) -> Iterator[dict[str, Any]]:
    reply = {"id": command["id"]}
    try:
        yield reply
    except QuirelogError as error:
        fields = ("code", "outcome", "retryable", "statement_index", "sqlite_code")
        reply["error"] = {name: getattr(error, name) for name in fields} | {"detail": error.detail}
    except Exception as error:  # noqa: BLE001 - the test decides whether it is expected
        reply["error"] = {"code": "local", "detail": repr(error)}
    with OUTPUT_LOCK:
        print(json.dumps(reply), flush=True)


def serve_blocking(urls: list[str], options: dict[str, Any]) -> None:
    def run_command(command: Command) -> None:
        with report_outcome(command) as reply:
            reply["result"] = encode_result(start_call(client.get_session(command["session"]), command))

    with Client(urls, **options) as client, ThreadPoolExecutor(256) as executor:
        for line in sys.stdin:
            executor.submit(run_command, json.loads(line))


async def serve_async(urls: list[str], options: dict[str, Any]) -> None:
    async def run_command(command: Command) -> None:
        with report_outcome(command) as reply:
            reply["result"] = encode_result(await start_call(client.get_session(command["session"]), command))

    async with AsyncClient(urls, **options) as client, asyncio.TaskGroup() as tasks:
        while line := await asyncio.to_thread(sys.stdin.readline):
            tasks.create_task(run_command(json.loads(line)))


if __name__ == "__main__":
    client_options = json.loads(sys.argv[2])
    client_urls = client_options.pop("urls")
    if sys.argv[1] == "blocking":
        serve_blocking(client_urls, client_options)
    else:
        asyncio.run(serve_async(client_urls, client_options))
