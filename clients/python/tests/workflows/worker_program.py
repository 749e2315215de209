"""The worker process of test_processes.py. Its arguments are a URL, a directory for its effects, and a session prefix."""

import logging
import os
import sys
from pathlib import Path
from select import select
from time import sleep

from quirelog import App, AsyncTransaction, Attempt, Context, Transaction

URL, DIRECTORY, PREFIX = sys.argv[1], Path(sys.argv[2]), sys.argv[3]

app = App(build_id="1", prefix=PREFIX)
app.add_migration(1, "CREATE TABLE entry (workflow_id, round_index, balance, idempotency_key)")


def record_effect(name: str, text: str) -> None:
    with (DIRECTORY / name).open("a") as file:
        file.write(f"{text}\n")


def wait_for_file(name: str) -> None:
    while not (DIRECTORY / name).exists():
        sleep(0.01)


def post_entry(db: Transaction, workflow_id: str, round_index: int, key: str) -> None:
    """Each balance is one more than the previous one only if the transactions are serializable."""
    balance = db.query_value("SELECT count(*) + 1 FROM entry")
    db.execute("INSERT INTO entry VALUES (?, ?, ?, ?)", [workflow_id, round_index, balance, key])


async def post_entry_async(db: AsyncTransaction, workflow_id: str, round_index: int, key: str) -> None:
    balance = await db.query_value("SELECT count(*) + 1 FROM entry")
    db.defer_statement("INSERT INTO entry VALUES (?, ?, ?, ?)", [workflow_id, round_index, balance, key])


@app.workflow
async def post_until_stopped(context: Context) -> int:
    def call_service(attempt: Attempt, round_index: int) -> str:
        record_effect("keys", f"{context.workflow_id} {round_index} {attempt.idempotency_key}")
        return attempt.idempotency_key

    round_index = 0
    while not await context.try_take_signal("stop"):
        key = await context.run("call", call_service, round_index)
        function = post_entry if round_index % 2 else post_entry_async
        await context.transact("post", function, context.workflow_id, round_index, key)
        round_index += 1
    return round_index


@app.workflow
async def call_slowly(context: Context) -> int:
    def call_service(attempt: Attempt) -> int:
        record_effect("attempts", str(os.getpid()))
        wait_for_file("release")
        return os.getpid()

    return await context.run("call", call_service)


@app.workflow
async def block_worker(context: Context, mistake: str) -> None:
    if mistake == "exit":
        os._exit(1)
    if mistake == "delay":
        select([], [], [], 3)
    while mistake in ("loop", "sleep"):
        select([], [], [], 3600) if mistake == "sleep" else None


logging.basicConfig(level=logging.INFO, filename=DIRECTORY / f"log-{os.getpid()}")
app.run_worker(URL)
