"""Interprets the programs of clients/workflow-corpus, whose README describes the format."""

import asyncio
import json
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any

import pytest

from quirelog import App, Attempt, Context, RetryPolicy, Schedule, Signal, TerminalError, Transaction, WorkflowError
from quirelog.payloads import parse_real
from quirelog.testing import TestEngine

Operation = dict[str, Any]
Program = list[Operation]

CORPUS_PATHS = sorted((Path(__file__).parents[3] / "workflow-corpus").glob("*.json"))
CASES = [case for path in CORPUS_PATHS for case in json.loads(path.read_text(), parse_float=parse_real)]
MILLISECOND = timedelta(milliseconds=1)


def convert_time(time: datetime) -> int:
    return (time - datetime.fromtimestamp(0, UTC)) // MILLISECOND


def list_payloads(signal: Signal[Any] | None) -> list[Any]:
    return [signal.payload] if signal else []


def execute_statements(db: Transaction, operation: Operation) -> Any:
    rows = [db.query(sql) for sql in operation["sql"]][-1]
    if "fail" in operation:
        raise WorkflowError(operation["fail"])
    return rows[0][0] if rows else None


def make_attempt(attempt: Attempt, operation: Operation) -> Any:
    if attempt.number <= operation.get("failure_count", 0):
        raise (TerminalError if operation.get("is_terminal") else WorkflowError)(f"attempt {attempt.number} failed")
    return operation.get("value")


class Interpreter:
    def __init__(self, context: Context, release: int) -> None:
        self.context = context
        self.release = release

    async def run_program(self, program: Program) -> list[Any]:
        operations = [operation for operation in program if operation.get("release", self.release) == self.release]
        return [await self.run_operation(operation) for operation in operations]

    async def run_operation(self, operation: Operation) -> Any:
        context, name, program = self.context, operation.get("name", ""), operation.get("program", [])
        match operation["op"]:
            case "transact":
                return await context.transact(name, lambda db: execute_statements(db, operation))
            case "run":
                backoff = timedelta(seconds=1)
                max_attempts = operation.get("max_attempts", 1)
                policy = RetryPolicy(max_attempts=max_attempts, initial_backoff=backoff, max_backoff=backoff)
                return await context.run(name, lambda attempt: make_attempt(attempt, operation), policy=policy)
            case "sleep":
                await context.sleep(name, operation["duration_ms"] * MILLISECOND)
            case "sleep_until":
                await context.sleep_until(name, datetime.fromisoformat(operation["deadline"]))
            case "sleep_until_next":
                schedule = Schedule(operation["expression"], operation["time_zone"])
                after = datetime.fromisoformat(operation["after"])
                return convert_time(await context.sleep_until_next(name, schedule, after))
            case "wait_for_signal":
                timeout = operation["timeout_ms"] * MILLISECOND if "timeout_ms" in operation else None
                return list_payloads(await context.wait_for_signal(name, timeout=timeout))
            case "try_take_signal":
                return list_payloads(await context.try_take_signal(name))
            case "send":
                sender = context.with_session_creation() if operation.get("create_session") else context
                await sender.send(operation["session"], "program", program)
            case "call":
                deadline = datetime.fromisoformat(operation["deadline"]) if "deadline" in operation else None
                return await context.call(operation["session"], "program", program, deadline=deadline)
            case "send_signal":
                await context.send_signal(operation["session"], operation["workflow_id"], name, operation["payload"])
            case "now":
                return convert_time(await context.now())
            case "read_system_clock":
                return convert_time(datetime.now(UTC))
            case "random_u64":
                await context.random_u64()
            case "random_uuid":
                await context.random_uuid()
            case "version":
                version = context.version(name, operation["current_version"])
                return [version, *(await self.run_program(program) if version else [])]
            case "all":
                return await asyncio.gather(*map(self.run_program, operation["branches"]))
            case "race":
                tasks = [asyncio.create_task(self.run_program(branch)) for branch in operation["branches"]]
                done, losers = await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)
                for loser in losers:
                    loser.cancel()
                index = min(map(tasks.index, done))
                return [index, tasks[index].result()]
            case "catch":
                try:
                    return await self.run_program(program)
                except WorkflowError as error:
                    return error.kind
            case "defer_cancellation":
                with context.defer_cancellation():
                    return await self.run_program(program)
            case "continue_as_new":
                await context.continue_as_new(program)
            case "fail":
                raise WorkflowError(operation["message"])
            case unknown_name:
                raise ValueError(f"unknown operation {unknown_name!r}")
        return None


def create_app(release: int) -> App:
    app = App(build_id=f"release-{release}")

    @app.workflow
    async def program(context: Context, operations: Program) -> list[Any]:
        return await Interpreter(context, release).run_program(operations)

    return app


def apply_action(engine: TestEngine, action: dict[str, Any]) -> None:
    match action["action"]:
        case "advance_clock":
            engine.advance_clock(action["duration_ms"] * MILLISECOND)
        case "simulate_outage":
            engine.simulate_outage(action["duration_ms"] * MILLISECOND)
        case "send_signal":
            engine.send_signal("ledger", "main", action["name"], action["payload"])
        case "cancel":
            engine.cancel_workflow("ledger", "main")
        case "retry":
            engine.retry_workflow("ledger", "main")
        case "resume":
            engine.resume_workflow("ledger", "main")
        case "execute":
            engine.execute("ledger", action["sql"])
        case "deploy":
            engine.deploy(create_app(action["release"]))
        case "expect_status":
            assert engine.get_workflow("ledger", "main").status == action["status"]
        case unknown_name:
            raise ValueError(f"unknown action {unknown_name!r}")


def test_corpus_is_found() -> None:
    assert CASES


@pytest.mark.parametrize("evicts", [False, True], ids=["resident", "evicted"])
@pytest.mark.parametrize("case", CASES, ids=lambda case: case["name"])
def test_program_writes_its_journal(case: dict[str, Any], evicts: bool) -> None:
    with TestEngine(create_app(1), allows_pauses=True) as engine:
        engine.set_eviction(evicts)
        for session_id in ("ledger", "other"):
            engine.execute(session_id, "CREATE TABLE events(event)")
        engine.start_workflow("ledger", "main", "program", case["program"])
        for action in case.get("actions", []):
            engine.run_until_idle()
            apply_action(engine, action)

        workflow = engine.get_workflow("ledger", "main")
        assert workflow.status == case["status"], workflow.error
        assert workflow.output == case.get("output", workflow.output)
        assert case.get("error", "") in (workflow.error or "")
        journal = engine.get_journal("ledger", "main")
        assert [[entry["kind"], entry["name"]] for entry in journal] == [expected[:2] for expected in case["journal"]]
        for entry, expected in zip(journal, case["journal"], strict=True):
            assert len(expected) < 3 or entry.get("output") == expected[2]
            assert len(expected) < 4 or expected[3] in entry["error"]
        for session_id, events in case.get("rows", {}).items():
            assert engine.query(session_id, "SELECT event FROM events ORDER BY rowid") == [(event,) for event in events]
