"""Measures one worker on a local cluster: its CPU time for a workflow of one step, and a replay of 10,000 entries.

The load is closed loop, so it shows the worker's cost and not the cluster's capacity.

Usage: python benchmark_worker.py QUIRELOG_BINARY
"""

import asyncio
import multiprocessing
import statistics
import sys
import time
from dataclasses import dataclass
from datetime import timedelta

from benchmark import start_cluster
from quirelog import App, AsyncTransaction, Context, TerminalError, Transaction
from quirelog.aio import AsyncClient, AsyncSession

WORKFLOW_COUNT = 3_200
JOURNAL_ENTRY_COUNT = 10_000
READ_BALANCE = "SELECT cents FROM account WHERE id = 0"

app = App(build_id="benchmark")
app.add_migration(
    1,
    """CREATE TABLE invoice (number PRIMARY KEY, cents);
    CREATE TABLE posting (invoice_number, account_id, cents);
    CREATE TABLE account (id INTEGER PRIMARY KEY, cents);
    INSERT INTO account VALUES (0, 0), (1, 0), (2, 0)""",
)


@dataclass
class Invoice:
    number: str
    cents: int
    credit_limit_cents: int


def write_invoice(db: Transaction | AsyncTransaction, invoice: Invoice, balance_cents: int) -> int:
    if balance_cents + invoice.cents > invoice.credit_limit_cents:
        raise TerminalError("the invoice exceeds the credit limit")
    db.defer_statement("INSERT INTO invoice VALUES (?, ?)", [invoice.number, invoice.cents])
    for account_id, cents in enumerate([invoice.cents, 20 - invoice.cents, -20]):
        db.defer_statement("INSERT INTO posting VALUES (?, ?, ?)", [invoice.number, account_id, cents])
        db.defer_statement("UPDATE account SET cents = cents + ? WHERE id = ?", [cents, account_id])
    return balance_cents + invoice.cents


def post_on_thread(db: Transaction, invoice: Invoice) -> int:
    return write_invoice(db, invoice, db.query_value(READ_BALANCE))


async def post_on_loop(db: AsyncTransaction, invoice: Invoice) -> int:
    return write_invoice(db, invoice, await db.query_value(READ_BALANCE))


@app.workflow
async def post_with_def(context: Context, invoice: Invoice) -> int:
    return await context.transact("post", post_on_thread, invoice)


@app.workflow
async def post_with_async_def(context: Context, invoice: Invoice) -> int:
    return await context.transact("post", post_on_loop, invoice)


@app.workflow
async def read_cpu_time(context: Context) -> float:
    return await context.run("read", lambda attempt: time.process_time())


async def select_index(db: AsyncTransaction, index: int) -> int:
    return index


@app.workflow
async def write_long_journal(context: Context) -> int:
    total = sum([await context.transact("select", select_index, index) for index in range(JOURNAL_ENTRY_COUNT)])
    # A distant deadline makes it leave memory at once.
    await context.sleep("evict", timedelta(seconds=15))
    return total


async def run_workflow(session: AsyncSession, workflow_id: str, name: str, workflow_input: object = None) -> float:
    await session.start_workflow(workflow_id, name, workflow_input)
    while (workflow := await session.get_workflow(workflow_id, 30)).status in ("running", "waiting"):
        pass
    assert workflow.status == "completed", workflow
    return float(workflow.output)


async def read_worker_cpu_time(client: AsyncClient) -> float:
    return await run_workflow(client.get_session("clock"), str(time.monotonic_ns()), read_cpu_time.name)


async def measure_posts(client: AsyncClient, name: str, concurrency: int) -> None:
    latencies = []

    async def post_invoices(session: AsyncSession, indexes: range) -> None:
        for index in indexes:
            started_at = time.perf_counter()
            balance_cents = await run_workflow(session, str(index), name, Invoice(str(index), 100, 10**9))
            latencies.append(time.perf_counter() - started_at)
            assert balance_cents == 100 * (index + 1)

    sessions = [client.get_session(f"{name}-{concurrency}-{index}") for index in range(concurrency)]
    await asyncio.gather(*(post_invoices(session, range(1)) for session in sessions))
    latencies.clear()
    cpu_time_s, started_at = await read_worker_cpu_time(client), time.perf_counter()
    await asyncio.gather(*(post_invoices(session, range(1, WORKFLOW_COUNT // concurrency + 1)) for session in sessions))
    rate = WORKFLOW_COUNT / (time.perf_counter() - started_at)
    cpu_time_us = (await read_worker_cpu_time(client) - cpu_time_s) / WORKFLOW_COUNT * 1e6
    median_ms = statistics.median(latencies) * 1e3
    print(f"{name}, {concurrency} at once: {cpu_time_us:.0f} us of CPU each, {rate:.0f}/s, p50 {median_ms:.2f} ms")


async def measure_replay(client: AsyncClient) -> None:
    session = client.get_session("journal")
    await session.start_workflow("long", write_long_journal.name)
    while (await session.get_workflow("long", 1)).status == "running":
        pass
    cpu_time_s = await read_worker_cpu_time(client)
    assert await run_workflow(session, "long", write_long_journal.name) == sum(range(JOURNAL_ENTRY_COUNT))
    cpu_time_s = await read_worker_cpu_time(client) - cpu_time_s
    print(f"replay of {JOURNAL_ENTRY_COUNT} entries, with 15 idle seconds: {cpu_time_s * 1e3:.0f} ms of CPU")


async def run_measurements(url: str) -> None:
    async with AsyncClient(url) as client:
        while not (await client.list_migrations())["migrations"]:
            await asyncio.sleep(0.1)
        await asyncio.sleep(1)
        for concurrency in (1, 64):
            for workflow in (post_with_async_def, post_with_def):
                await measure_posts(client, workflow.name, concurrency)
        await measure_replay(client)


def main() -> None:
    with start_cluster(sys.argv[1]) as servers:
        worker = multiprocessing.Process(target=app.run_worker, args=(servers[0]["url"],))
        worker.start()
        try:
            asyncio.run(run_measurements(servers[0]["url"]))
        finally:
            worker.terminate()
            worker.join()


if __name__ == "__main__":
    main()
