"""Processes on loopback that can be killed, paused and cut off. Each is reached through a relay. It needs Linux."""

import asyncio
import os
import secrets
import signal
import subprocess
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path

# Each node has a loopback address of its own, so a restart finds its ports free.
RELAY_PORT, NODE_PORT, STATUS_PORT = 7391, 7392, 7393
NODES_PER_ROLE = 3


@dataclass(eq=False)
class Node:
    name: str
    command: list[str]
    log_path: Path
    process: subprocess.Popen[bytes] = field(init=False)

    def start_process(self) -> None:
        with self.log_path.open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def kill_process(self) -> None:
        self.process.kill()
        self.process.wait()

    def list_tcp_ports(self) -> set[int]:
        """Returns the local ports of the process's sockets."""
        targets = set()
        for path in Path(f"/proc/{self.process.pid}/fd").iterdir():
            with suppress(FileNotFoundError):
                targets.add(os.readlink(path))
        rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
        return {int(row[1].split(":")[1], 16) for row in rows if f"socket:[{row[9]}]" in targets}


@dataclass(eq=False)
class Link:
    """One relayed connection."""

    target: Node
    source_port: int
    cut_nodes: set[Node]


class FaultCluster:
    def __init__(self, directory: Path) -> None:
        self.nodes_by_role: dict[str, list[Node]] = {}
        self.urls: list[str] = []
        self._directory = directory
        self._links: set[Link] = set()
        self._cut_nodes: set[Node] = set()
        self._healing = asyncio.Condition()
        self._relays: list[asyncio.Server] = []

    async def start_cluster(self, binary: str) -> None:
        network = f"127.{1 + secrets.randbelow(254)}.{secrets.randbelow(256)}"
        store_hosts = [f"{network}.{10 + index}" for index in range(NODES_PER_ROLE)]
        store_addresses, s3_address = (
            ",".join(f"{host}:{RELAY_PORT}" for host in store_hosts),
            f"{network}.1:{NODE_PORT}",
        )
        members = ",".join(f"{index + 1}={host}:{RELAY_PORT}" for index, host in enumerate(store_hosts))
        self.add_node("s3", [binary, "s3", f"--data-dir={self._directory}/s3", f"--listen={s3_address}"])
        for index, host in enumerate(store_hosts):
            directory = self._directory / f"store-{index}"
            identity = [f"--node-id={index + 1}", f"--data-dir={directory}"]
            await asyncio.to_thread(subprocess.check_output, [binary, "init-store", *identity, f"--members={members}"])
            command = [binary, "store", *identity, f"--peers={store_addresses}", f"--runtime-dir={directory}-run"]
            command += [f"--advertise={host}:{RELAY_PORT}", f"--http-listen={host}:{STATUS_PORT}"]
            await self._add_relayed_node("store", host, command)
        for index in range(NODES_PER_ROLE):
            host = f"{network}.{20 + index}"
            self.urls.append(f"http://{host}:{RELAY_PORT}")
            command = [binary, "serve", f"--name=server-{index}", f"--advertise-url={self.urls[-1]}", "--threads=4"]
            command += [f"--stores={store_addresses}", f"--bulk-endpoint=http://{s3_address}", "--bulk-anonymous"]
            await self._add_relayed_node("server", host, command)

    def add_node(self, role: str, command: list[str]) -> Node:
        nodes = self.nodes_by_role.setdefault(role, [])
        name = f"{role}-{len(nodes)}"
        node = Node(name, command, self._directory / f"{name}.log")
        node.start_process()
        nodes.append(node)
        return node

    def list_nodes(self) -> list[Node]:
        return [node for nodes in self.nodes_by_role.values() for node in nodes]

    def close(self) -> None:
        for node in self.list_nodes():
            node.kill_process()
        for relay in self._relays:
            relay.close()

    @asynccontextmanager
    async def inject_fault(self, fault: str, node: Node) -> AsyncIterator[None]:
        """After the block, `node` runs and is connected. A cut delays its bytes in both directions, and loses none."""
        assert node.process.poll() is None, f"{node.name} has exited by itself; see {node.log_path}"
        if fault == "pause":
            node.process.send_signal(signal.SIGSTOP)
            yield
            node.process.send_signal(signal.SIGCONT)
        elif fault in ("cut", "cut_stores"):
            self._cut_nodes.add(node)
            has_scanned = asyncio.Event()
            targets = self.list_nodes() if fault == "cut" else self.nodes_by_role["store"]
            scan = asyncio.create_task(self._scan_links(node, targets, has_scanned))
            await has_scanned.wait()
            yield
            scan.cancel()
            self._cut_nodes.remove(node)
            for link in self._links:
                link.cut_nodes.discard(node)
            async with self._healing:
                self._healing.notify_all()
        else:
            node.process.send_signal({"kill": signal.SIGKILL, "stop": signal.SIGTERM}[fault])
            yield
            await asyncio.to_thread(node.process.wait)
            node.start_process()

    async def _scan_links(self, node: Node, targets: list[Node], has_scanned: asyncio.Event) -> None:
        """Cuts the links of `node` that end at one of `targets`, and releases other new ones. A scan takes long."""
        scanned_links: set[Link] = set()
        while True:
            if new_links := self._links - scanned_links:
                ports = await asyncio.to_thread(node.list_tcp_ports)
                for link in new_links:
                    is_cut = link.target in targets and (link.target is node or link.source_port in ports)
                    (link.cut_nodes.add if is_cut else link.cut_nodes.discard)(node)
                scanned_links |= new_links
                async with self._healing:
                    self._healing.notify_all()
            has_scanned.set()
            await asyncio.sleep(0.05)

    async def _add_relayed_node(self, role: str, host: str, command: list[str]) -> None:
        node = self.add_node(role, [*command, f"--listen={host}:{NODE_PORT}"])
        self._relays.append(await asyncio.start_server(partial(self._relay_connection, node, host), host, RELAY_PORT))

    async def _relay_connection(
        self, target: Node, host: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        link = Link(target, writer.get_extra_info("peername")[1], set(self._cut_nodes))
        self._links.add(link)
        # asyncio logs an error for a handler that ends as cancelled.
        with suppress(OSError, asyncio.CancelledError):
            target_reader, target_writer = await asyncio.open_connection(host, NODE_PORT)
            await asyncio.gather(
                self._copy_bytes(link, reader, target_writer), self._copy_bytes(link, target_reader, writer)
            )
        writer.close()
        self._links.remove(link)

    async def _copy_bytes(self, link: Link, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        try:
            with suppress(OSError):
                while data := await reader.read(1 << 16):
                    await self._wait_until_healed(link)
                    writer.write(data)
                    await writer.drain()
            await self._wait_until_healed(link)
        finally:
            writer.close()

    async def _wait_until_healed(self, link: Link) -> None:
        if link.cut_nodes:
            async with self._healing:
                await self._healing.wait_for(lambda: not link.cut_nodes)
