"""Starts `quirelog dev`. QUIRELOG_BINARY names the binary; the default is the workspace's debug build."""

import json
import os
import signal
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import quote

import httpx

REPOSITORY = Path(__file__).resolve().parents[2]
BINARY = Path(os.environ.get("QUIRELOG_BINARY", REPOSITORY / "target/debug/quirelog"))


@dataclass(frozen=True)
class Server:
    name: str
    url: str
    pid: int


@contextmanager
def run_cluster(directory: Path, *options: str) -> Iterator[list[Server]]:
    command = [str(BINARY), "dev", "--data-dir", str(directory), "--port", "0", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            assert "ready" in process.stdout.readline()
            nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
            yield [Server(node["name"], node["url"], node["pid"]) for node in nodes if node["role"] == "server"]
        finally:
            process.terminate()


def build_session_url(base_url: str, session_id: str) -> str:
    return f"{base_url}/v1/sessions/{quote(session_id, safe='')}"


def read_metric(http: httpx.Client, url: str, name: str) -> float:
    lines = http.get(f"{url}/metrics").raise_for_status().text.splitlines()
    return sum(float(line.split()[-1]) for line in lines if line.startswith(name))


@contextmanager
def fail_owner(servers: list[Server], session_id: str, failure: signal.Signals) -> Iterator[None]:
    status = httpx.get(build_session_url(servers[0].url, session_id), timeout=60).json()
    [owner] = [server for server in servers if server.name == status["owner"]]
    os.kill(owner.pid, failure)
    try:
        yield
    finally:
        if failure == signal.SIGSTOP:
            os.kill(owner.pid, signal.SIGCONT)
