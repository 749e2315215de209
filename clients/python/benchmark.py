"""Times the client against a local cluster: its CPU time per step, and a step whose owner was killed or paused.

Usage: python benchmark.py QUIRELOG_BINARY
"""

import json
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from quirelog import Client

STEP_COUNT = 3_000
INSERT = ("INSERT INTO t VALUES (?)", [1])


@contextmanager
def start_cluster(binary: str) -> Iterator[list[dict[str, Any]]]:
    """Yields the serving processes."""
    with tempfile.TemporaryDirectory() as directory:
        command = [binary, "dev", "--data-dir", directory, "--port", "0"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            try:
                assert process.stdout is not None
                process.stdout.readline()
                nodes = json.loads(Path(directory, "cluster.json").read_text())["nodes"]
                yield [node for node in nodes if node["role"] == "server"]
            finally:
                process.terminate()


def measure_failure(binary: str, failure: signal.Signals) -> None:
    with start_cluster(binary) as servers, Client([server["url"] for server in servers]) as client:
        session = client.get_session("ledger")
        session.transact("CREATE TABLE t (a)")
        cpu_before_s = time.process_time()
        for _ in range(STEP_COUNT):
            session.transact(INSERT)
        cpu_us = (time.process_time() - cpu_before_s) / STEP_COUNT * 1e6
        owner_name = session.get_status()["owner"]
        [owner_pid] = [server["pid"] for server in servers if server["name"] == owner_name]
        failed_at = time.monotonic()
        os.kill(owner_pid, failure)
        session.transact(INSERT)
        failover_s = time.monotonic() - failed_at
        if failure == signal.SIGSTOP:
            os.kill(owner_pid, signal.SIGCONT)
        assert session.query("SELECT count(*) FROM t").results[0].rows == [(STEP_COUNT + 1,)]
        print(f"{cpu_us:.0f} us of CPU per step; {failover_s:.3f} s from {failure.name} to the next commit")


if __name__ == "__main__":
    for failure in (signal.SIGKILL, signal.SIGSTOP):
        measure_failure(sys.argv[1], failure)
