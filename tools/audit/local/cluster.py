"""A `quirelog dev --no-restart` cluster. Signals go through pidfds, so they cannot reach a process that reuses an id."""

import contextlib
import json
import os
import select
import shutil
import signal
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from audit.record import NO_REPLY, Json

TIMEOUT_S = 90
# Proxy variables must not divert requests for loopback addresses.
URL_OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


@dataclass
class Binaries:
    quirelog: Path
    server: Path


class Node:
    def __init__(self, description: dict[str, Json], directory: Path) -> None:
        self.name: str = description["name"]
        self.role: str = description["role"]
        self.url: str = description["url"]
        self.command: list[str] = description["command"]
        # A store's data directory, or a serving process's cache.
        self.disk_directory = Path(description.get("data_dir") or description["cache_dir"])
        self.log_path = directory / "logs" / f"{self.name}.log"
        self.pidfd = os.pidfd_open(description["pid"])
        self.child: subprocess.Popen[bytes] | None = None
        self.is_stopped = False
        # Guards `is_stopped` and `pidfd` against the thread of `abort_on_crash`.
        self.lock = threading.Lock()

    def send_signal(self, signal_number: int) -> None:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(self.pidfd, signal_number)

    def stop_process(self, signal_number: int = signal.SIGKILL) -> None:
        with self.lock:
            self.is_stopped = True
        self.send_signal(signal_number)
        if not select.select([self.pidfd], [], [], TIMEOUT_S)[0]:
            raise TimeoutError(f"{self.name} did not exit within {TIMEOUT_S} s of signal {signal_number}")
        if self.child:
            self.child.wait()

    def start_process(self) -> None:
        with self.log_path.open("a") as log:
            self.child = subprocess.Popen(self.command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
        with self.lock:
            os.close(self.pidfd)
            self.pidfd, self.is_stopped = os.pidfd_open(self.child.pid), False

    def has_crashed(self) -> bool:
        with self.lock:
            return not self.is_stopped and bool(select.select([self.pidfd], [], [], 0)[0])

    def fetch_readiness(self) -> int:
        """Returns the status of `/readyz`, or `NO_REPLY`."""
        try:
            with URL_OPENER.open(f"{self.url}/readyz", timeout=2) as response:
                return int(response.status)
        except urllib.error.HTTPError as error:
            return error.code
        except OSError:
            return NO_REPLY

    def fetch_replicas(self) -> list[dict[str, Json]]:
        """Returns the replicas in a store's `/status`."""
        with URL_OPENER.open(f"{self.url}/status", timeout=TIMEOUT_S) as response:
            return list(json.load(response)["replicas"])

    def get_runtime_directory(self) -> Path:
        option = next(argument for argument in self.command if argument.startswith("--runtime-dir="))
        return Path(option.partition("=")[2])


class LocalCluster:
    def __init__(self, nodes: list[Node]) -> None:
        self.servers = [node for node in nodes if node.role == "server"]
        self.stores = [node for node in nodes if node.role == "store"]
        self.bulk_url = next(node.url for node in nodes if node.role == "s3")

    def wait_until_ready(self) -> None:
        nodes = self.stores + self.servers
        wait_until("every node is ready", lambda: all(node.fetch_readiness() == 200 for node in nodes))

    def set_bulk_faults(self, **faults: Json) -> None:
        request = urllib.request.Request(f"{self.bulk_url}/_faults", json.dumps(faults).encode(), method="PUT")
        URL_OPENER.open(request, timeout=TIMEOUT_S).close()


def wait_until(description: str, condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out after {TIMEOUT_S} s waiting until {description}")
        time.sleep(0.1)


@contextlib.contextmanager
def pause_nodes(*nodes: Node) -> Iterator[None]:
    try:
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        yield
    finally:
        for node in nodes:
            node.send_signal(signal.SIGCONT)


def abort_on_crash(nodes: list[Node]) -> None:
    """Interrupts the main thread if a node exits by itself, because the clients would wait for it for minutes."""

    def watch_nodes() -> None:
        while not (crashed_nodes := [node for node in nodes if node.has_crashed()]):
            time.sleep(0.5)
        for node in crashed_nodes:
            last_line = node.log_path.read_text(errors="replace").strip().rpartition("\n")[2]
            print(f"VIOLATION node_crash: {node.name} exited without a signal: {last_line}", file=sys.stderr)
        os.kill(os.getpid(), signal.SIGTERM)

    threading.Thread(target=watch_nodes, daemon=True).start()


@contextlib.contextmanager
def start_cluster(binaries: Binaries, output_directory: Path, options: list[str]) -> Iterator[LocalCluster]:
    """On exit, kills the cluster's processes and deletes its data. Its logs move to `output_directory`."""
    directory = output_directory / "cluster"
    command = [str(binaries.quirelog), "dev", "--no-restart", "--port", "0", "--data-dir", str(directory)]
    command += ["--server-binary", str(binaries.server), *options]
    with contextlib.ExitStack() as cleanup:
        cleanup.callback(remove_data, directory, output_directory)
        log = cleanup.enter_context((output_directory / "dev.log").open("w"))
        launcher = cleanup.enter_context(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log, text=True))
        cleanup.callback(launcher.terminate)
        if launcher.stdout is None or "ready" not in launcher.stdout.readline():
            raise RuntimeError(f"the cluster did not start; see {log.name}")
        nodes = [Node(node, directory) for node in json.loads((directory / "cluster.json").read_text())["nodes"]]
        for node in nodes:
            cleanup.callback(node.stop_process)
        cluster = LocalCluster(nodes)
        cluster.wait_until_ready()
        yield cluster


def remove_data(directory: Path, output_directory: Path) -> None:
    with contextlib.suppress(FileNotFoundError):
        (directory / "logs").rename(output_directory / "logs")
        shutil.rmtree(directory)
