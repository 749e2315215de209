"""The worker process of test_faults.py. Its arguments are the path of the log of attempts, and the cluster's URLs."""

import asyncio
import json
import logging
import os
import sys
import time
from datetime import timedelta

from quirelog import App, AsyncTransaction, Attempt, Context, RetryPolicy, Transaction

ITEMS_PER_RUN = 12
INSERT_SQL = "INSERT INTO entry VALUES (?, ?, ?, ?, ?)"
# A fault that is recorded as an attempt's failure fails the workflow.
SINGLE_ATTEMPT = RetryPolicy(max_attempts=1)

app = App(build_id="1")
app.add_migration(1, "CREATE TABLE entry (workflow_id, item, token, idempotency_key, position)")
app.add_migration(2, "CREATE TABLE credit (token)")
app.add_migration(3, "CREATE TABLE script (workflow_id, random_value)")


def post_entry(db: Transaction, row: list[object]) -> int:
    """The positions are consecutive only if the transactions are serializable."""
    position = int(db.query_value("SELECT count(*) FROM entry"))
    db.execute(INSERT_SQL, [*row, position])
    return position


async def post_entry_async(db: AsyncTransaction, row: list[object]) -> int:
    position = int(await db.query_value("SELECT count(*) FROM entry"))
    db.defer_statement(INSERT_SQL, [*row, position])
    return position


async def call_service(attempt: Attempt, workflow_id: str, item: int, token: str) -> str:
    line = json.dumps([workflow_id, item, token, attempt.idempotency_key, os.getpid(), time.time()])
    os.write(attempt_log, f"{line}\n".encode())
    await asyncio.sleep(item % 3 * 0.05)
    return attempt.idempotency_key


@app.workflow
async def post_credit(context: Context, token: str) -> None:
    await context.transact("credit", [("INSERT INTO credit VALUES (?)", [token])])


@app.workflow
async def post_item(context: Context, item: int) -> int:
    """Returns the position of its row. An attempt that precedes the durability of `token` can show a second one."""
    token = str(await context.random_uuid())
    key = await context.run("call", call_service, context.workflow_id, item, token, policy=SINGLE_ATTEMPT)
    row = [context.workflow_id, item, token, key]
    position, _ = await asyncio.gather(
        context.transact("post", post_entry if item % 2 else post_entry_async, row),
        context.with_session_creation().call(f"bank-{item % 3}", post_credit, token),
    )
    return position


async def receive_item(context: Context, style_index: int) -> int | None:
    """Each style has timeouts that race with the signal."""
    timeout = timedelta(milliseconds=30)
    while True:
        if style_index % 2:
            signal = await context.wait_for_signal("item", int | None, timeout=timeout)
        else:
            receiver = asyncio.create_task(context.wait_for_signal("item", int | None))
            timer = asyncio.create_task(context.sleep("timeout", timeout))
            await asyncio.wait([receiver, timer], return_when=asyncio.FIRST_COMPLETED)
            timer.cancel()
            signal = await context.try_take_signal("item", int | None) if receiver.cancel() else receiver.result()
        if signal:
            return signal.payload  # type: ignore[no-any-return]


@app.workflow
async def post_signals(context: Context) -> None:
    """Posts the item of each signal, until one has none."""
    for index in range(ITEMS_PER_RUN):
        if (item := await receive_item(context, index)) is None:
            return
        await post_item(context, item)
    await context.continue_as_new()


logging.basicConfig(level=logging.INFO, format="%(created).3f %(message)s")
attempt_log = os.open(sys.argv[1], os.O_WRONLY | os.O_APPEND | os.O_CREAT)
app.run_worker(sys.argv[2:])
