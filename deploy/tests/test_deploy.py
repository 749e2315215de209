"""Runs the command lines of the systemd units and of the Kubernetes manifests as a cluster on this machine.

Only paths, host names and ports are replaced. QUIRELOG_BINARY names the binary; the default is the debug build.
"""

import os
import re
import shlex
import shutil
import socket
import ssl
import subprocess
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import httpx
import kubernetes_validate
import pytest
import yaml
from quirelog import Client, QuirelogError

DEPLOY = Path(__file__).parents[1]
BINARY = os.environ.get("QUIRELOG_BINARY", str(DEPLOY.parent / "target/debug/quirelog"))
INDEXES = (1, 2, 3)


@dataclass
class Node:
    name: str
    arguments: list[str]
    readiness_url: str
    stop_timeout_s: int


class Machine:
    """Gives each node its own root directory, and each of its ports a free one."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self._sockets: defaultdict[tuple[str, str], socket.socket] = defaultdict(reserve_port)
        self.run_command("certificates", "--dir", str(directory), "node=localhost")
        arguments = ("--tokens", str(directory / "tokens.toml"), "--name", "ops", "--scope", "admin")
        self.token = self.run_command("token", "create", *arguments)

    def run_command(self, *arguments: str) -> str:
        return subprocess.run([BINARY, *arguments], check=True, stdout=subprocess.PIPE, text=True).stdout

    def get_port(self, name: str, port: str) -> int:
        return int(self._sockets[name, port].getsockname()[1])

    def localize(self, name: str, text: str) -> str:
        text = re.sub(r"/(etc|var|run)/", rf"{self.directory / name}/\1/", text)
        text = re.sub(r"0\.0\.0\.0:(\d+)", lambda match: f"0.0.0.0:{self.get_port(name, match[1])}", text)
        return re.sub(r"(\w+-\d)[a-z.]*:(\d+)", lambda match: f"localhost:{self.get_port(match[1], match[2])}", text)

    def install_files(self, name: str, directory: str, *file_names: str) -> Path:
        target = Path(self.localize(name, directory))
        target.mkdir(parents=True, exist_ok=True)
        for file_name in file_names:
            shutil.copy(self.directory / file_name, target)
        return target

    def start_process(self, name: str, arguments: list[str]) -> None:
        environment = {
            "QUIRELOG_BULK_BUCKET": "quirelog",
            "QUIRELOG_BULK_ENDPOINT": f"http://127.0.0.1:{self.get_port('bulk', '')}",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "test",
            "QUIRELOG_THREADS": "2",
            "TOKIO_WORKER_THREADS": "2",
        }
        self.processes[name] = subprocess.Popen([BINARY, *arguments], env=environment)

    def wait_until_ready(self, node: Node) -> None:
        tls_context, deadline = ssl.create_default_context(cafile=self.directory / "ca.crt"), time.monotonic() + 120
        while self.processes[node.name].poll() is None and time.monotonic() < deadline:
            try:
                httpx.get(node.readiness_url, verify=tls_context, trust_env=False).raise_for_status()
                return
            except httpx.HTTPError:
                time.sleep(0.05)
        pytest.fail(f"{node.name} is not ready")


def reserve_port() -> socket.socket:
    """A bound socket that does not listen keeps its port from other tests, but not from a node with SO_REUSEADDR."""
    reservation = socket.socket()
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return reservation


@pytest.fixture
def machine(tmp_path: Path) -> Iterator[Machine]:
    machine = Machine(tmp_path)
    address = f"127.0.0.1:{machine.get_port('bulk', '')}"
    machine.start_process("bulk", ["s3", "--data-dir", str(tmp_path / "bulk"), "--listen", address])
    yield machine
    for process in machine.processes.values():
        process.kill()
        process.wait()
    shutil.rmtree(tmp_path)


def prepare_systemd_node(machine: Machine, role: str, index: int) -> Node:
    name, lines = f"{role}-{index}", (DEPLOY / f"systemd/quirelog-{role}.service").read_text().splitlines()
    unit = dict(line.split("=", 1) for line in lines if re.match(r"\w+=", line))
    config = (DEPLOY / f"systemd/{role}.toml").read_text()
    own_lines, shared_lines = config.split("\n\n")
    config = machine.localize(name, own_lines.replace("1", str(index)) + "\n" + shared_lines)
    directory = machine.install_files(name, "/etc/quirelog", "ca.crt", "node.crt", "node.key", "tokens.toml")
    (directory / f"{role}.toml").write_text(config)
    # With ProtectSystem=strict, a node can write only to the directories that its unit declares.
    roots = {"StateDirectory": "/var/lib", "CacheDirectory": "/var/cache", "RuntimeDirectory": "/run"}
    writable = tuple(machine.localize(name, f"{root}/{unit[key]}") for key, root in roots.items() if key in unit)
    assert all(path.startswith(writable) for path in re.findall(r'_dir = "(.*)"', config))
    if role == "store":
        members = ",".join(f"{member}=store-{member}:7500" for member in INDEXES)
        command = f"init-store --data-dir /var/lib/quirelog/store --node-id {index} --members {members}"
        machine.run_command(*machine.localize(name, command).split())
    url = machine.localize(name, f"https://{name}:{7510 if role == 'store' else 7400}/readyz")
    return Node(name, shlex.split(machine.localize(name, unit["ExecStart"]))[1:], url, int(unit["TimeoutStopSec"]))


def load_manifests(file_name: str) -> list[Any]:
    return list(yaml.safe_load_all((DEPLOY / "kubernetes" / file_name).read_text()))


def expand_arguments(machine: Machine, name: str, container: dict[str, Any]) -> list[str]:
    fields = {"metadata.name": name, "metadata.labels['apps.kubernetes.io/pod-index']": name.rpartition("-")[2]}
    variables = {
        variable["name"]: fields[variable["valueFrom"]["fieldRef"]["fieldPath"]] for variable in container["env"]
    }
    arguments = [re.sub(r"\$\((\w+)\)", lambda match: variables[match[1]], text) for text in container["args"]]
    # The root file system is read-only.
    mount_paths = tuple(mount["mountPath"] + "/" for mount in container["volumeMounts"])
    assert all(path.startswith(mount_paths) for path in re.findall(r"=(/\S+)", " ".join(arguments)))
    return [machine.localize(name, argument) for argument in arguments]


def prepare_kubernetes_node(machine: Machine, role: str, index: int) -> Node:
    name, pod = f"{role}-{index}", load_manifests(f"{role}s.yaml")[-1]["spec"]["template"]["spec"]
    machine.install_files(name, "/etc/quirelog/tls", "ca.crt", "node.crt", "node.key")
    machine.install_files(name, "/etc/quirelog/tokens", "tokens.toml")
    if role == "store":
        [init_container] = load_manifests("init-stores.yaml")[0]["spec"]["template"]["spec"]["initContainers"]
        machine.run_command(*expand_arguments(machine, name, init_container))
    [container] = pod["containers"]
    probe = container["readinessProbe"]["httpGet"]
    [port] = [port["containerPort"] for port in container["ports"] if port["name"] == probe["port"]]
    url = machine.localize(name, f"{probe['scheme'].lower()}://{name}:{port}{probe['path']}")
    return Node(name, expand_arguments(machine, name, container), url, pod["terminationGracePeriodSeconds"])


@pytest.mark.parametrize("prepare_node", [prepare_systemd_node, prepare_kubernetes_node])
def test_deployed_nodes_serve_after_restarts(machine: Machine, prepare_node: Callable[..., Node]) -> None:
    nodes = [prepare_node(machine, role, index) for role in ("store", "server") for index in INDEXES]
    for node in nodes:
        machine.start_process(node.name, node.arguments)
    for node in nodes:
        machine.wait_until_ready(node)
    urls = [machine.localize("", f"https://server-{index}:7400") for index in INDEXES]
    ca_file = str(machine.directory / "ca.crt")
    with Client(urls, ca_file=ca_file) as client, pytest.raises(QuirelogError, match="unauthenticated"):
        client.get_cluster()
    with Client(urls, ca_file=ca_file, token=machine.token) as client:
        session = client.get_session("ledger")
        session.transact("CREATE TABLE restart (name TEXT)")
        for node in nodes:
            process = machine.processes[node.name]
            if node.name.endswith("1"):
                process.kill()
                process.wait()
            else:
                process.terminate()
                assert process.wait(node.stop_timeout_s) == 0
            session.transact(("INSERT INTO restart VALUES (?)", [node.name]))
            machine.start_process(node.name, node.arguments)
            machine.wait_until_ready(node)
        assert session.query("SELECT name FROM restart").results[0].rows == [(node.name,) for node in nodes]


@pytest.mark.parametrize("path", sorted((DEPLOY / "kubernetes").iterdir()), ids=lambda path: path.name)
def test_manifests_match_the_schema(path: Path) -> None:
    for manifest in load_manifests(path.name):
        kubernetes_validate.validate(manifest, "1.33", strict=True)
