"""The workflows of the browser tests. Usage: worker.py URL MARKER_DIRECTORY

A step fails until the test creates a file with the name of its input in MARKER_DIRECTORY.
"""

import asyncio
import sys
from datetime import timedelta
from pathlib import Path
from typing import Any

import quirelog

app = quirelog.App(build_id="console-test")
HOURLY_RETRIES = quirelog.RetryPolicy(initial_backoff=timedelta(hours=1), max_backoff=timedelta(hours=1))


def has_marker(name: str) -> bool:
    return Path(sys.argv[2], name).exists()


def charge_card(_attempt: quirelog.Attempt, marker: str) -> str:
    if not has_marker(marker):
        raise quirelog.TerminalError("the card was declined")
    return "receipt-1"


def fetch_statement(_attempt: quirelog.Attempt, marker: str) -> int:
    if not has_marker(marker):
        raise ConnectionError("the bank is down")
    return 12500


def count_entries(_db: quirelog.Transaction, marker: str) -> int:
    if not has_marker(marker):
        raise ValueError("a bug")
    return 3


@app.workflow
async def collect_invoice(context: quirelog.Context, marker: str) -> str:
    await context.transact("post", ["CREATE TABLE IF NOT EXISTS invoice (cents)", "INSERT INTO invoice VALUES (12500)"])
    return await context.run("charge", charge_card, marker)


@app.workflow
async def audit_ledger(context: quirelog.Context, marker: str) -> int:
    return await context.transact("count", count_entries, marker)


@app.workflow
async def close_ledger(context: quirelog.Context, marker: str) -> int:
    return await context.run("fetch_statement", fetch_statement, marker, policy=HOURLY_RETRIES)


@app.workflow
async def close_group(context: quirelog.Context, sessions: list[str]) -> int:
    creating_context = context.with_session_creation()
    return sum(await asyncio.gather(*(creating_context.call(name, close_ledger, name) for name in sessions)))


@app.workflow
async def await_approval(context: quirelog.Context, _input: Any) -> Any:
    signal = await context.wait_for_signal("approval", Any)
    return signal and signal.payload


if __name__ == "__main__":
    app.run_worker(sys.argv[1])
