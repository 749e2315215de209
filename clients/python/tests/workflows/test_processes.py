"""Worker processes on a cluster of processes, killed, paused and stopped."""

import asyncio
import itertools
import json
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest
from conftest import run_cluster

from quirelog import App, Client, Context, Workflow
from quirelog.aio import AsyncClient

PROGRAM_PATH = Path(__file__).with_name("worker_program.py")
WAIT_TIMEOUT_S = 120

_prefix_numbers = itertools.count()


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


class Fleet:
    """The workers of one test, which serve sessions of their own."""

    def __init__(self, servers: list[dict[str, Any]], directory: Path) -> None:
        self.urls = [server["url"] for server in servers]
        self.directory = directory
        self.prefix = f"fleet-{next(_prefix_numbers)}/"
        self.client = Client(self.urls)
        self.workers: list[subprocess.Popen[bytes]] = []

    def start_worker(self) -> subprocess.Popen[bytes]:
        worker = subprocess.Popen([sys.executable, PROGRAM_PATH, self.urls[0], self.directory, self.prefix])
        self.workers.append(worker)
        wait_until(lambda: self.read_log(worker).count("connected to") >= len(self.urls) or worker.poll() is not None)
        return worker

    def read_log(self, worker: subprocess.Popen[bytes]) -> str:
        return "\n".join(self.read_effects(f"log-{worker.pid}"))

    def read_effects(self, name: str) -> list[str]:
        path = self.directory / name
        return path.read_text().splitlines() if path.exists() else []

    def start_workflow(self, name: str, workflow_input: object = None) -> None:
        self.client.get_session(self.prefix).start_workflow(f"{name}-{workflow_input}", name, workflow_input)

    def get_workflow(self, name: str, workflow_input: object = None, wait_s: float = 30) -> Workflow:
        return self.client.get_session(self.prefix).get_workflow(f"{name}-{workflow_input}", wait_s)


@pytest.fixture
def fleet(servers: list[dict[str, Any]], tmp_path: Path) -> Iterator[Fleet]:
    fleet = Fleet(servers, tmp_path)
    with fleet.client:
        yield fleet
    for worker in fleet.workers:
        worker.kill()
        worker.wait()


def test_sigterm_lets_the_attempt_finish_and_does_not_repeat_it(fleet: Fleet) -> None:
    old_worker = fleet.start_worker()
    fleet.start_workflow("call_slowly")
    wait_until(lambda: fleet.read_effects("attempts"))
    fleet.start_worker()
    old_worker.terminate()
    wait_until(lambda: "draining" in fleet.read_log(old_worker))
    (fleet.directory / "release").touch()
    assert old_worker.wait(WAIT_TIMEOUT_S) == 0
    assert fleet.get_workflow("call_slowly").output == old_worker.pid
    assert fleet.read_effects("attempts") == [str(old_worker.pid)]


def test_second_signal_ends_a_draining_worker(fleet: Fleet) -> None:
    worker = fleet.start_worker()
    fleet.start_workflow("call_slowly")
    wait_until(lambda: fleet.read_effects("attempts"))
    worker.terminate()
    wait_until(lambda: "draining" in fleet.read_log(worker))
    worker.terminate()
    assert worker.wait(WAIT_TIMEOUT_S) == -signal.SIGTERM


def test_attempt_outlasts_its_stream(fleet: Fleet) -> None:
    worker = fleet.start_worker()
    fleet.start_workflow("call_slowly")
    wait_until(lambda: fleet.read_effects("attempts"))
    worker.send_signal(signal.SIGSTOP)
    wait_until(lambda: fleet.get_workflow("call_slowly", wait_s=0).status == "waiting")
    worker.send_signal(signal.SIGCONT)
    wait_until(lambda: fleet.get_workflow("call_slowly", wait_s=0).status == "running")
    (fleet.directory / "release").touch()
    assert fleet.get_workflow("call_slowly").output == worker.pid
    assert fleet.read_effects("attempts") == [str(worker.pid)]


@pytest.mark.parametrize("mistake", ["loop", "sleep"])
def test_code_that_hangs_pauses_only_its_workflow(fleet: Fleet, mistake: str) -> None:
    fleet.start_worker()
    fleet.start_workflow("block_worker", mistake)
    workflow = fleet.get_workflow("block_worker", mistake)
    assert workflow.status == "paused"
    assert f"without awaiting a step at {PROGRAM_PATH}:" in workflow.error
    fleet.start_workflow("block_worker", "none")
    assert fleet.get_workflow("block_worker", "none").status == "completed"


def test_slow_code_keeps_the_streams(fleet: Fleet) -> None:
    worker = fleet.start_worker()
    fleet.start_workflow("block_worker", "delay")
    assert fleet.get_workflow("block_worker", "delay").status == "completed"
    assert "no stream" not in fleet.read_log(worker)


def test_workflow_that_ends_its_workers_is_paused(fleet: Fleet) -> None:
    def restart_worker_until_paused() -> bool:
        if fleet.workers[-1].poll() is not None:
            fleet.start_worker()
        return fleet.get_workflow("block_worker", "exit", wait_s=0).status == "paused"

    fleet.start_worker()
    fleet.start_workflow("block_worker", "exit")
    wait_until(restart_worker_until_paused)


def test_worker_runs_beside_other_tasks_of_a_program(servers: list[dict[str, Any]]) -> None:
    app = App(build_id="1", prefix="embedded/")

    @app.workflow
    async def get_session_id(context: Context) -> str:
        return context.session_id

    async def run_program() -> Workflow:
        async with app.start_worker(servers[0]["url"]), AsyncClient(servers[0]["url"]) as client:
            await client.get_session("embedded/1").start_workflow("main", get_session_id.name)
            return await client.get_session("embedded/1").get_workflow("main", 30)

    assert asyncio.run(run_program()).output == "embedded/1"


def test_crashes_of_the_serving_process_are_not_attributed_to_a_workflow_in_a_worker(tmp_path: Path) -> None:
    """Compiled code that is in progress during three of them is paused."""
    for servers in run_cluster(tmp_path / "cluster", "--servers", "1", "--stores", "1"):
        fleet = Fleet(servers, tmp_path)
        worker = fleet.start_worker()
        with fleet.client, worker, ExitStack() as cleanup:
            cleanup.callback(worker.kill)
            fleet.start_workflow("call_slowly")
            for crash_count in range(5):
                wait_until(lambda: fleet.read_log(worker).count("connected to") > crash_count)  # noqa: B023
                # For the replay, and for the control group to learn of code in progress.
                time.sleep(1)
                nodes = json.loads((tmp_path / "cluster/cluster.json").read_text())["nodes"]
                os.kill(next(node["pid"] for node in nodes if node["role"] == "server"), signal.SIGKILL)
            (tmp_path / "release").touch()
            assert fleet.get_workflow("call_slowly").output == worker.pid
            assert fleet.read_effects("attempts") == [str(worker.pid)]


# It comes last, because it kills a serving process of the module's cluster.
def test_every_step_commits_once_while_processes_fail(fleet: Fleet, servers: list[dict[str, Any]]) -> None:
    def wait_for_progress() -> None:
        """Returns once every workflow has begun another attempt."""
        known_count = len(fleet.read_effects("keys"))
        wait_until(
            lambda: len({line.split()[0] for line in fleet.read_effects("keys")[known_count:]}) == len(workflows)
        )

    first_worker, second_worker = fleet.start_worker(), fleet.start_worker()
    sessions = [fleet.client.get_session(f"{fleet.prefix}{index}") for index in range(8)]
    workflows = [(sessions[index % len(sessions)], f"workflow-{index}") for index in range(24)]
    for session, workflow_id in workflows:
        session.start_workflow(workflow_id, "post_until_stopped")
    wait_for_progress()
    first_worker.kill()
    wait_for_progress()
    third_worker = fleet.start_worker()
    second_worker.send_signal(signal.SIGSTOP)
    wait_for_progress()
    second_worker.send_signal(signal.SIGCONT)
    os.kill(servers[-1]["pid"], signal.SIGKILL)
    wait_for_progress()
    third_worker.terminate()
    assert third_worker.wait(WAIT_TIMEOUT_S) == 0
    wait_for_progress()

    expected_rounds = []
    for session, workflow_id in workflows:
        session.signal_workflow(workflow_id, "stop")
        workflow = session.get_workflow(workflow_id, 30)
        assert workflow.status == "completed", workflow
        expected_rounds += [(workflow_id, round_index) for round_index in range(workflow.output)]
    rows = []
    for session in sessions:
        session_rows = session.query("SELECT * FROM entry ORDER BY rowid").results[0].rows
        assert [balance for _, _, balance, _ in session_rows] == list(range(1, len(session_rows) + 1))
        rows += session_rows
    assert sorted(row[:2] for row in rows) == sorted(expected_rounds)
    assert {f"{id} {round_index} {key}" for id, round_index, _, key in rows} == set(fleet.read_effects("keys"))


def test_workflow_that_awaited_a_worker_runs_after_its_restore(fleet: Fleet) -> None:
    session = fleet.client.get_session(fleet.prefix)
    fleet.client.set_backup_retention(3600)
    wait_until(lambda: fleet.client.get_backup_status()["latest_at"])
    worker = fleet.start_worker()
    fleet.start_workflow("call_slowly")
    wait_until(lambda: fleet.read_effects("attempts"))
    worker.kill()
    wait_until(lambda: fleet.get_workflow("call_slowly", wait_s=0).status == "waiting")
    lsn = session.transact("SELECT 1").lsn
    (fleet.directory / "release").touch()
    fleet.start_worker()
    assert fleet.get_workflow("call_slowly", wait_s=WAIT_TIMEOUT_S).status == "completed"
    session.restore(lsn=lsn)
    session.release_workflows(rewound="rerun")
    assert fleet.get_workflow("call_slowly", wait_s=WAIT_TIMEOUT_S).status == "completed"
    fleet.client.set_backup_retention(0)
