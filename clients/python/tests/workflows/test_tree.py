"""Finds out why a workflow of a worker is stuck, and ends its backoff, on a running cluster."""

import asyncio
import subprocess
from datetime import timedelta
from typing import Any

import pytest
from conftest import BINARY

from quirelog import App, Attempt, Context, QuirelogError, RetryPolicy, WorkflowParent
from quirelog.aio import AsyncClient

DAILY_RETRIES = RetryPolicy(initial_backoff=timedelta(days=1), max_backoff=timedelta(days=1))
SUBSIDIARIES = [f"subsidiary-{index}" for index in range(4)]
STUCK_SUBSIDIARY = SUBSIDIARIES[2]

app = App(build_id="1")


def fetch_statement(attempt: Attempt, session_id: str) -> int:
    if session_id == STUCK_SUBSIDIARY and attempt.number == 1:
        raise ConnectionError("the bank is down")
    return attempt.number


@app.workflow
async def close_ledger(context: Context, period: dict[str, str]) -> int:
    return await context.run("fetch_statement", fetch_statement, context.session_id, policy=DAILY_RETRIES)


@app.workflow
async def close_group(context: Context, period: dict[str, str]) -> list[int]:
    calls = (context.with_session_creation().call(session_id, close_ledger, period) for session_id in SUBSIDIARIES)
    return list(await asyncio.gather(*calls))


async def find_and_retry_subsidiary(url: str) -> None:
    async with asyncio.timeout(120), app.start_worker(url), AsyncClient(url) as client:
        group, subsidiary = client.get_session("group"), client.get_session(STUCK_SUBSIDIARY)
        await group.start_workflow("march", "close_group", {"last_day": "2030-03-31"})
        while True:
            nodes = await group.get_workflow_tree("march", awaited=True)
            if [node.workflow and len(node.workflow.waiting_for) for node in nodes] == [1, 1]:
                break
            await asyncio.sleep(0.02)
        root, node = nodes
        assert root.workflow is not None
        assert root.workflow.waiting_for == [{"kind": "call", "name": "close_ledger", "session": STUCK_SUBSIDIARY}]
        assert (node.depth, node.session, node.kind, node.is_awaited) == (1, STUCK_SUBSIDIARY, "call", True)
        assert node.workflow is not None
        assert "the bank is down" in node.workflow.error

        command = [BINARY, "workflow", "tree", "group", "march", "--url", url]
        lines = (await asyncio.to_thread(subprocess.check_output, command, text=True)).splitlines()
        assert [line.split()[3] for line in lines[1:]] == ["-", "call", "call", "awaited", "call"]
        assert lines[1].endswith(f"waits for call close_ledger in {STUCK_SUBSIDIARY}")
        assert lines[4].startswith("  close_ledger")
        assert "the bank is down" in lines[4]

        children = [(child.session, child.is_awaited) async for child in group.list_workflow_children("march")]
        assert children == [(session_id, session_id == STUCK_SUBSIDIARY) for session_id in SUBSIDIARIES]
        assert [child.id async for child in group.list_workflow_children("march", awaited=True)] == [node.id]
        assert [node.has_more_children for node in await group.get_workflow_tree("march", limit=2)] == [True, False]
        child = await subsidiary.get_workflow(node.id, include_input=True)
        assert (child.parent, child.input) == (WorkflowParent("group", "march"), {"last_day": "2030-03-31"})

        with pytest.raises(QuirelogError, match="no step in a backoff"):
            await group.retry_workflow_now("march")
        await subsidiary.retry_workflow_now(node.id)
        assert (await group.get_workflow("march", 60)).output == [1, 1, 2, 1]


def test_tree_names_the_awaited_child_and_retry_now_ends_its_backoff(servers: list[dict[str, Any]]) -> None:
    asyncio.run(find_and_retry_subsidiary(servers[0]["url"]))
