"""Runs scenarios on local clusters, and leaves a record and the nodes' logs for each cluster."""

import contextlib
import os
import random
import signal
import ssl
import subprocess
import sys
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from audit.client import Cluster
from audit.healthy_period import record_healthy_period
from audit.local import disk_losses, recoverable_faults
from audit.local.cluster import Binaries, LocalCluster, abort_on_crash, start_cluster
from audit.local.scenario import Scenario
from audit.record import Attempt, RecordWriter

SCENARIO_NAMES = [*recoverable_faults.SCENARIOS, *disk_losses.SCENARIOS]
RECORD_NAME = "record.jsonl"
# No scenario starts in this last part of the load. What the last scenario leaves of it is a healthy period.
FINAL_PERIOD_S = 45
HEALTHY_TIMEOUT_S = 20
SETTLE_S = 15
# A low threshold and small caches make promotions and cold reads frequent.
LOAD_OPTIONS = ["--promotion-threshold", "1MiB", "--server-arg=--memory-cache=24MiB", "--server-arg=--disk-cache=64MiB"]
LOAD_OPTIONS += [f"--server-arg=--step-timeout={recoverable_faults.STEP_TIMEOUT_S}s"]


@dataclass
class LocalRun:
    binaries: Binaries
    output_directory: Path
    scenario_names: list[str]
    duration_s: float
    seed: int


def run_scenarios(run: LocalRun) -> Iterator[Path]:
    """Yields the path of each record once its cluster has stopped."""
    if names := [name for name in run.scenario_names if name in recoverable_faults.SCENARIOS]:
        yield run_under_load(run, names)
    for name in run.scenario_names:
        if loss := disk_losses.SCENARIOS.get(name):
            (directory := run.output_directory / name).mkdir()
            with start_cluster(run.binaries, directory, loss.list_cluster_options()) as cluster:
                endpoints = create_endpoints(cluster, directory / RECORD_NAME)
                scenario = Scenario(name, name, cluster, endpoints, random.Random(f"{run.seed}-{name}"))
                disk_losses.run_disk_loss(scenario, loss)
            yield directory / RECORD_NAME


def create_endpoints(cluster: LocalCluster, record_path: Path) -> Cluster:
    urls = [server.url for server in cluster.servers]
    return Cluster(urls, None, ssl.create_default_context(), RecordWriter(record_path))


def run_under_load(run: LocalRun, names: list[str]) -> Path:
    (directory := run.output_directory / "load").mkdir()
    record_path = directory / RECORD_NAME
    with contextlib.ExitStack() as stack:
        cluster = stack.enter_context(start_cluster(run.binaries, directory, LOAD_OPTIONS))
        abort_on_crash(cluster.servers + cluster.stores)
        stack.enter_context(run_load(cluster, record_path, run))
        start_time = time.monotonic()
        end_time, endpoints = start_time + run.duration_s, create_endpoints(cluster, record_path)
        plan = {"scenarios": names, "seed": run.seed}
        endpoints.writer.append_attempt(Attempt("fault_plan", "", plan, start_time, start_time, 200, {}))
        for index, name in enumerate(generate_schedule(names, run.seed)):
            if time.monotonic() > end_time - FINAL_PERIOD_S:
                break
            print(f"{time.monotonic() - start_time:.0f} s: {name}", flush=True)
            generator = random.Random(f"{run.seed}-{index}")
            recoverable_faults.SCENARIOS[name](Scenario(name, f"{name}-{index}", cluster, endpoints, generator))
            cluster.wait_until_ready()
        record_healthy_period(endpoints.writer, max(0, end_time - 1 - time.monotonic()), HEALTHY_TIMEOUT_S)
    return record_path


def generate_schedule(names: list[str], seed: int) -> Iterator[str]:
    generator = random.Random(seed)
    while True:
        yield from generator.sample(names, len(names))


@contextlib.contextmanager
def run_load(cluster: LocalCluster, record_path: Path, run: LocalRun) -> Iterator[None]:
    """Enters once the load has started, and exits once the recorder has read the final state."""
    command = [sys.executable, "-m", "audit", "record", str(record_path), "--bulk-url", cluster.bulk_url]
    command += ["--urls", ",".join(server.url for server in cluster.servers), "--processes", "1"]
    command += ["--duration", str(run.duration_s), "--settle", str(SETTLE_S), "--large-rows", "1000"]
    tools_directory = Path(__file__).parents[2]
    with subprocess.Popen(command, cwd=tools_directory, stdout=subprocess.PIPE, text=True, process_group=0) as recorder:
        try:
            if recorder.stdout is None or not recorder.stdout.readline():
                raise RuntimeError("the recorder could not create its sessions")
            yield
            if recorder.wait() != 0:
                raise RuntimeError(f"the recorder exited with code {recorder.returncode}")
        finally:
            # Until the recorder is reaped, its id can name only its own process group.
            if recorder.returncode is None:
                os.killpg(recorder.pid, signal.SIGKILL)
