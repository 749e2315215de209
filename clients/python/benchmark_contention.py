"""Counts the runs of transaction functions that post gapless invoice numbers at the same time, on a local cluster.

Usage: python benchmark_contention.py QUIRELOG_BINARY [SCENARIO]...
"""

import asyncio
import multiprocessing
import sys
import time
from collections.abc import Awaitable, Callable
from dataclasses import dataclass

from sqlalchemy import ForeignKey
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column, relationship

from benchmark import start_cluster
from quirelog import App, AsyncTransaction, Context, Transaction
from quirelog.aio import AsyncClient, AsyncSession
from quirelog.sqlalchemy import open_session

WORKER_COUNT = 2
SERIES_COUNT = 1_000
TIMEOUT_S = 40

# The workers inherit it.
run_count = multiprocessing.Value("i", 0)
app = App(build_id="benchmark")
app.add_migration(
    1,
    f"""CREATE TABLE series (id INTEGER PRIMARY KEY, last_number, batch_count);
    CREATE TABLE invoice (id INTEGER PRIMARY KEY, series_id REFERENCES series, number, UNIQUE (series_id, number));
    CREATE TABLE line (id INTEGER PRIMARY KEY, invoice_id REFERENCES invoice, cents);
    WITH RECURSIVE n(i) AS (VALUES (0) UNION ALL SELECT i + 1 FROM n WHERE i + 1 < {SERIES_COUNT})
    INSERT INTO series SELECT i, 0, 0 FROM n""",
)


class Model(DeclarativeBase):
    pass


class Series(Model):
    __tablename__ = "series"
    id: Mapped[int] = mapped_column(primary_key=True)
    last_number: Mapped[int]


class Line(Model):
    __tablename__ = "line"
    id: Mapped[int] = mapped_column(primary_key=True)
    invoice_id: Mapped[int] = mapped_column(ForeignKey("invoice.id"))
    cents: Mapped[int]


class Invoice(Model):
    __tablename__ = "invoice"
    id: Mapped[int] = mapped_column(primary_key=True)
    series_id: Mapped[int] = mapped_column(ForeignKey("series.id"))
    number: Mapped[int]
    lines: Mapped[list[Line]] = relationship()


def count_run() -> None:
    with run_count.get_lock():
        run_count.value += 1


def post_with_orm(db: Transaction) -> None:
    count_run()
    with open_session(db) as session:
        series = session.get_one(Series, 0)
        series.last_number += 1
        session.add(Invoice(series_id=0, number=series.last_number, lines=[Line(cents=100), Line(cents=25)]))


async def post_with_pause(db: AsyncTransaction, series_id: int, pause_s: float) -> None:
    count_run()
    [(number, _)] = await db.query("SELECT last_number + 1, batch_count FROM series WHERE id = ?", [series_id])
    await asyncio.sleep(pause_s)
    db.defer_statement("UPDATE series SET last_number = ? WHERE id = ?", [number, series_id])
    db.defer_statement("INSERT INTO invoice (series_id, number) VALUES (?, ?)", [series_id, number])


@app.workflow
async def post_orm_invoice(context: Context) -> None:
    await context.transact("post", post_with_orm)


@app.workflow
async def post_paused_invoice(context: Context, arguments: tuple[int, float]) -> None:
    await context.transact("post", post_with_pause, *arguments)


@dataclass
class Scenario:
    post_invoice: Callable[[AsyncSession, int], Awaitable[None]]
    ledger_count: int
    # For each ledger.
    concurrency: int
    invoice_count: int
    # Whether a client changes what the functions read, 20 times a second.
    has_batches: bool = False


async def run_workflow(session: AsyncSession, index: int, name: str, arguments: object, wait_s: float = 0) -> None:
    workflow = await session.start_workflow(str(index), name, arguments, wait_s=wait_s)
    while workflow.status in ("running", "waiting"):
        workflow = await session.get_workflow(str(index), 30)
    assert workflow.status == "completed", workflow


def create_orm_poster(wait_s: float) -> Callable[[AsyncSession, int], Awaitable[None]]:
    return lambda session, index: run_workflow(session, index, post_orm_invoice.name, None, wait_s)


def create_worker_poster(series_count: int, pause_s: float) -> Callable[[AsyncSession, int], Awaitable[None]]:
    return lambda session, i: run_workflow(session, i, post_paused_invoice.name, (i % series_count, pause_s))


def create_client_poster(series_count: int, pause_s: float) -> Callable[[AsyncSession, int], Awaitable[None]]:
    return lambda session, i: session.run_transaction(lambda db: post_with_pause(db, i % series_count, pause_s))


SCENARIOS = {
    "orm": Scenario(create_orm_poster(wait_s=0), 100, 10, 10),
    "orm-awaited": Scenario(create_orm_poster(wait_s=30), 100, 10, 10),
    "orm-steady": Scenario(create_orm_poster(wait_s=0), 10, 10, 100),
    "orm-steady-awaited": Scenario(create_orm_poster(wait_s=30), 10, 10, 100),
    "worker-100ms": Scenario(create_worker_poster(1, 0.1), 4, 10, 50),
    "worker-independent": Scenario(create_worker_poster(SERIES_COUNT, 0.1), 1, 100, 1000),
    "client-100ms": Scenario(create_client_poster(1, 0.1), 4, 10, 50),
    "worker-2s-batches": Scenario(create_worker_poster(1, 2), 1, 1, 1, has_batches=True),
    "client-200ms-batches": Scenario(create_client_poster(1, 0.2), 1, 3, 6, has_batches=True),
}


async def send_batches(session: AsyncSession, latencies: list[float]) -> None:
    while True:
        started_at = time.perf_counter()
        await session.transact("UPDATE series SET batch_count = batch_count + 1 WHERE id = 0")
        latencies.append(time.perf_counter() - started_at)
        await asyncio.sleep(0.05)


async def measure_scenario(client: AsyncClient, name: str) -> None:
    scenario = SCENARIOS[name]
    latencies: list[float] = []
    batch_latencies: list[float] = []
    sessions = [client.get_session(f"{name}-{index}") for index in range(scenario.ledger_count)]
    await asyncio.gather(*(session.transact("SELECT 1") for session in sessions))

    async def post_invoices(session: AsyncSession, first_index: int) -> None:
        for index in range(first_index, scenario.invoice_count, scenario.concurrency):
            started_at = time.perf_counter()
            await scenario.post_invoice(session, index)
            latencies.append(time.perf_counter() - started_at)

    batches = [asyncio.create_task(send_batches(s, batch_latencies)) for s in sessions if scenario.has_batches]
    initial_run_count, started_at = run_count.value, time.perf_counter()
    posts = [post_invoices(session, index) for session in sessions for index in range(scenario.concurrency)]
    try:
        await asyncio.wait_for(asyncio.gather(*posts), TIMEOUT_S)
    except TimeoutError:
        print(f"{name}: {len(latencies)} commits after {run_count.value - initial_run_count} runs in {TIMEOUT_S} s")
        return
    finally:
        for task in batches:
            task.cancel()
    rate, runs = len(latencies) / (time.perf_counter() - started_at), run_count.value - initial_run_count
    for session in sessions:
        reply = await session.query("SELECT count(*), (SELECT sum(last_number) FROM series) FROM invoice")
        assert reply.results[0].rows == [(scenario.invoice_count, scenario.invoice_count)], reply
    print(
        f"{name}: {runs / len(latencies):.2f} runs for each commit, {rate:.1f} commits/s, slowest {max(latencies):.2f} s"
        + (f", slowest batch {max(batch_latencies):.2f} s" if batch_latencies else "")
    )


async def run_measurements(urls: list[str]) -> None:
    async with AsyncClient(urls) as client:
        while not (await client.list_migrations())["migrations"]:
            await asyncio.sleep(0.1)
        await asyncio.sleep(1)
        for name in sys.argv[2:] or SCENARIOS:
            await measure_scenario(client, name)


def main() -> None:
    with start_cluster(sys.argv[1]) as servers:
        urls, context = [server["url"] for server in servers], multiprocessing.get_context("fork")
        workers = [context.Process(target=app.run_worker, args=(urls,)) for _ in range(WORKER_COUNT)]
        for worker in workers:
            worker.start()
        try:
            asyncio.run(run_measurements(urls))
        finally:
            for worker in workers:
                worker.kill()
                worker.join()


if __name__ == "__main__":
    main()
