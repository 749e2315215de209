"""Workflows under load, while workers, serving processes and store nodes are killed, paused, cut off and stopped.

QUIRELOG_FAULT_ROUND_COUNT adds that many rounds of random faults, which QUIRELOG_FAULT_SEED selects.
"""

import asyncio
import itertools
import json
import os
import random
import sys
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from pathlib import Path
from typing import Any

import pytest
from fault_cluster import FaultCluster

from quirelog.aio import AsyncClient, AsyncSession

ROLES, FAULTS = ["worker", "server", "store"], ["kill", "pause", "cut", "stop"]
WORKER_COUNT, SESSION_COUNT, CLIENT_COUNT = 3, 6, 24
# Longer than the timeouts after which a worker or a serving process is replaced.
FAULT_DURATION_S = 4
TIMEOUT_S = 120


@dataclass
class History:
    items: set[tuple[str, int]] = field(default_factory=set)
    """The workflow id and item of each acknowledged start or signal."""
    positions: dict[tuple[str, int], int] = field(default_factory=dict)
    """The outputs of `post_item` that clients have received."""
    attempts: list[tuple[Any, ...]] = field(default_factory=list)
    """The workflow id, item, token and idempotency key of each call."""
    ledgers: list[list[tuple[Any, ...]]] = field(default_factory=list)
    credits: list[str] = field(default_factory=list)
    script_outputs: list[tuple[Any, ...]] = field(default_factory=list)
    script_rows: list[tuple[Any, ...]] = field(default_factory=list)


def check_history(history: History) -> None:
    rows = [row for ledger in history.ledgers for row in ledger]
    assert sorted(row[:2] for row in rows) == sorted(history.items), "an item was lost or posted twice"
    for ledger in history.ledgers:
        assert [row[4] for row in ledger] == list(range(len(ledger))), "transactions were not serializable"
        by_workflow = [row[:2] for row in sorted(ledger, key=lambda row: row[0])]
        assert by_workflow == sorted(by_workflow), "signals were reordered"
    assert history.positions.items() <= {row[:2]: row[4] for row in rows}.items(), "an output differs from its row"
    assert set(history.attempts) == {row[:4] for row in rows}, "an attempt had another key or token than its row"
    assert len({row[3] for row in rows}) == len(rows), "two steps had the same key"
    assert sorted(history.credits) == sorted(row[2] for row in rows), "a call was lost or repeated"
    assert sorted(history.script_rows) == sorted(history.script_outputs), "a short workflow returned another row"


async def wait_for_output(session: AsyncSession, workflow_id: str) -> Any:
    async with asyncio.timeout(TIMEOUT_S):
        while (workflow := await session.get_workflow(workflow_id, 5)).status in ("running", "waiting"):
            pass
    assert workflow.status == "completed", workflow
    return workflow.output


class Load:
    def __init__(self, client: AsyncClient) -> None:
        self.history = History()
        self.is_stopped = False
        self.sessions = [client.get_session(f"ledger-{index}") for index in range(SESSION_COUNT)]
        self._item_counts = [0] * CLIENT_COUNT

    async def run_client(self, index: int) -> None:
        """Starts `post_item` for each item, and sends the item to its own `post_signals` too."""
        session, receiver_id = self.sessions[index % SESSION_COUNT], f"signals-{index}"
        await session.start_workflow(receiver_id, "post_signals")
        for item in itertools.takewhile(lambda _: not self.is_stopped, itertools.count()):
            workflow_id = f"item-{index}-{item}"
            await session.signal_workflow(receiver_id, "item", item)
            await session.start_workflow(workflow_id, "post_item", item)
            self.history.items |= {(receiver_id, item), (workflow_id, item)}
            self.history.positions[workflow_id, item] = await wait_for_output(session, workflow_id)
            await self._run_script(session, f"script-{index}-{item}")
            self._item_counts[index] += 1
        await session.signal_workflow(receiver_id, "item")
        await wait_for_output(session, receiver_id)

    async def _run_script(self, session: AsyncSession, workflow_id: str) -> None:
        """A compiled workflow of one step commits with its start, if that waits."""
        statement = {"sql": "INSERT INTO script VALUES (?, random()) RETURNING *", "params": [workflow_id]}
        script = {"steps": [{"statements": [statement]}]}
        workflow = await session.start_workflow(workflow_id, "sql_script", script, wait_s=5)
        output = workflow.output or await wait_for_output(session, workflow_id)
        self.history.script_outputs.append(tuple(output["results"][0][0]["rows"][0]))

    async def wait_for_progress(self) -> None:
        """Returns once every client has started and completed another workflow."""
        initial_counts = list(self._item_counts)
        async with asyncio.timeout(TIMEOUT_S):
            while any(count < initial + 2 for count, initial in zip(self._item_counts, initial_counts, strict=True)):
                await asyncio.sleep(0.05)


def generate_rounds(generator: random.Random) -> Iterator[list[tuple[str, str]]]:
    """Yields the roles and faults that overlap. The first rounds have every pair of them."""
    for offset in range(len(FAULTS)):
        yield [(role, FAULTS[(index + offset) % len(FAULTS)]) for index, role in enumerate(ROLES)]
    # Its workflows run ahead in the workers, on commits that the next owner will not have.
    yield [("server", "cut_stores")]
    for _ in range(int(os.environ.get("QUIRELOG_FAULT_ROUND_COUNT", "0"))):
        roles = generator.sample(ROLES, generator.randint(1, len(ROLES)))
        yield [(role, generator.choice([*FAULTS, "cut_stores"] if role == "server" else FAULTS)) for role in roles]


async def run_fault(cluster: FaultCluster, role: str, fault: str, generator: random.Random) -> None:
    node = generator.choice(cluster.nodes_by_role[role])
    await asyncio.sleep(generator.random())
    print(f"{time.time():.3f} {fault} {node.name}")
    async with cluster.inject_fault(fault, node):
        await asyncio.sleep(generator.uniform(0, FAULT_DURATION_S) if fault in ("kill", "stop") else FAULT_DURATION_S)


async def record_history(cluster: FaultCluster, attempt_log_path: Path) -> History:
    generator = random.Random(os.environ.get("QUIRELOG_FAULT_SEED", "0"))
    await cluster.start_cluster(os.environ["QUIRELOG_BINARY"])
    worker_command = [sys.executable, str(Path(__file__).with_name("fault_worker.py")), str(attempt_log_path)]
    workers = [cluster.add_node("worker", worker_command + cluster.urls) for _ in range(WORKER_COUNT)]
    async with asyncio.timeout(TIMEOUT_S):
        while not all(f"connected to {url}" in node.log_path.read_text() for node in workers for url in cluster.urls):
            await asyncio.sleep(0.05)
    async with AsyncClient(cluster.urls, retry_timeout_s=TIMEOUT_S) as client:
        load = Load(client)
        async with asyncio.TaskGroup() as tasks:
            for index in range(CLIENT_COUNT):
                tasks.create_task(load.run_client(index))
            await load.wait_for_progress()
            for faults in generate_rounds(generator):
                await asyncio.gather(*(run_fault(cluster, role, fault, generator) for role, fault in faults))
                await load.wait_for_progress()
            load.is_stopped = True
        for session in load.sessions:
            load.history.ledgers.append((await session.query("SELECT * FROM entry ORDER BY rowid")).results[0].rows)
            load.history.script_rows += (await session.query("SELECT * FROM script")).results[0].rows
        for index in range(3):
            reply = await client.get_session(f"bank-{index}").query("SELECT token FROM credit")
            load.history.credits += [str(token) for (token,) in reply.results[0].rows]
    load.history.attempts = [tuple(json.loads(line)[:4]) for line in attempt_log_path.read_text().splitlines()]
    return load.history


@pytest.fixture(scope="module")
def history(tmp_path_factory: pytest.TempPathFactory) -> History:
    async def run_cluster(directory: Path) -> History:
        cluster = FaultCluster(directory)
        try:
            return await record_history(cluster, directory / "attempts.jsonl")
        finally:
            cluster.close()

    return asyncio.run(run_cluster(tmp_path_factory.mktemp("faults")))


def test_faults_cost_only_time(history: History) -> None:
    print(f"{len(history.items)} items, {len(history.attempts) - len(history.items)} repeated calls")
    check_history(history)


def change_ledgers(history: History, change_rows: Callable[[list[tuple[Any, ...]]], list[tuple[Any, ...]]]) -> History:
    return replace(history, ledgers=[change_rows(ledger) for ledger in history.ledgers])


CORRUPTIONS: dict[str, Callable[[History], History]] = {
    "lost or posted twice": lambda history: change_ledgers(history, lambda rows: rows + rows[-1:]),
    "not serializable": lambda history: change_ledgers(history, lambda rows: [(*row[:4], 0) for row in rows]),
    "reordered": lambda history: change_ledgers(
        history, lambda rows: [(*row[:4], index) for index, row in enumerate(reversed(rows))]
    ),
    "output differs": lambda history: replace(history, positions=dict.fromkeys(history.positions, 0)),
    "another key": lambda history: replace(history, attempts=[*history.attempts, (*history.attempts[0][:3], "key")]),
    "same key": lambda history: replace(
        change_ledgers(history, lambda rows: [(*row[:3], "key", row[4]) for row in rows]),
        attempts=[(*attempt[:3], "key") for attempt in history.attempts],
    ),
    "another row": lambda history: replace(history, script_rows=history.script_rows[1:]),
    "lost or repeated": lambda history: replace(history, credits=history.credits[1:]),
}


@pytest.mark.parametrize("message", CORRUPTIONS)
def test_each_rule_fails_on_a_corrupted_history(history: History, message: str) -> None:
    with pytest.raises(AssertionError, match=message):
        check_history(CORRUPTIONS[message](history))
