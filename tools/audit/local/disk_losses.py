"""Scenarios that remove acknowledged steps from every disk that held them. Each needs a cluster of its own.

Each leaves evidence of the loss: a witness, a damaged sector or a running serving process that acknowledged the steps.
"""

import contextlib
import time
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from audit.local import disks
from audit.local.cluster import Node, wait_until
from audit.local.scenario import Scenario, run_tasks
from audit.record import Attempt
from audit.workloads import history

SMALL_STEP_COUNT = 20
# Enough for a checkpoint, so that the rows are in a pack which serving processes cache.
LARGE_ROW_COUNT = 3000
OBSERVATION_S = 12


@dataclass
class DiskLoss:
    # What happens to each store: "restore", "wipe", "damage", or "lag" for one that is down during the last steps.
    store_faults: list[str]
    server_count: int = 2
    restarts_servers: bool = True
    removes_witnesses: bool = False

    def list_cluster_options(self) -> list[str]:
        return ["--stores", str(len(self.store_faults)), "--servers", str(self.server_count), "--shard-count", "1"]


SCENARIOS = {
    "restore_all": DiskLoss(["restore"] * 3, restarts_servers=False),
    "restore_all_with_servers": DiskLoss(["restore"] * 3),
    # Only a process that acknowledged a step has evidence, so there is no other.
    "restore_all_and_reboot": DiskLoss(["restore"] * 3, 1, restarts_servers=False, removes_witnesses=True),
    "restore_two": DiskLoss(["restore", "restore", "lag"]),
    "restore_and_wipe": DiskLoss(["restore", "wipe", "lag"]),
    "restore_and_damage": DiskLoss(["restore", "damage", "lag"]),
    "damage_and_wipe": DiskLoss(["damage", "wipe", "lag"]),
    "damage_two_and_reboot": DiskLoss(["damage", "damage", "lag"], removes_witnesses=True),
    "wipe_two": DiskLoss(["wipe", "wipe", "lag"]),
    "restore_sole_store": DiskLoss(["restore"]),
    "damage_sole_store_and_reboot": DiskLoss(["damage"], removes_witnesses=True),
}


def write_step(scenario: Scenario, session: str, row_count: int) -> str:
    """Returns the key of a step that was acknowledged."""
    key = scenario.generator.randbytes(12).hex()
    attempt = scenario.create_client().send_until_definite(history.build_step(session, key, row_count))
    if not attempt.is_success:
        raise RuntimeError(f"a step failed before the loss: {attempt}")
    return key


def restart_nodes(nodes: list[Node], change_disks: Callable[[], None]) -> None:
    for node in nodes:
        node.stop_process()
    change_disks()
    for node in nodes:
        node.start_process()


def has_empty_commit_buffers(store: Node) -> bool:
    """A record leaves the buffer once the replica has applied its Raft entry. Version 0.1.0 has no buffers."""
    return all(replica.get("buffered_bytes", 0) == 0 for replica in store.fetch_replicas())


def run_disk_loss(scenario: Scenario, loss: DiskLoss) -> None:
    cluster, generator = scenario.cluster, scenario.generator
    stores = list(zip(generator.sample(cluster.stores, len(cluster.stores)), loss.store_faults, strict=True))
    # The ids have one length, so that the two large sessions have the same layout of pages.
    older, newer, later = (f"{scenario.prefix}-{name}" for name in ("older", "newer", "later"))

    def back_up_disks() -> None:
        for store, fault in stores:
            if fault == "restore":
                disks.back_up_disk(store)

    def lose_steps() -> None:
        for store, fault in stores:
            if fault == "damage":
                disks.damage_step(store.disk_directory, keys[generator.randrange(SMALL_STEP_COUNT // 2)])
            elif fault == "restore":
                disks.restore_disk(store)
            elif fault == "wipe":
                disks.wipe_disk(store)
            if loss.removes_witnesses:
                disks.remove_witness(store)

    write_step(scenario, older, 1)
    restart_nodes(cluster.stores, back_up_disks)
    write_step(scenario, older, 1)
    cluster.wait_until_ready()
    for store, fault in stores:
        if fault == "lag":
            store.stop_process()
    write_step(scenario, newer, LARGE_ROW_COUNT)
    for server in cluster.servers:
        history.read_session(scenario.create_client(server), newer)
    keys = [write_step(scenario, older, 1) for _ in range(SMALL_STEP_COUNT)]
    for store, fault in stores:
        if fault == "damage":
            wait_until(f"{store.name} has the Raft entry of every step", partial(has_empty_commit_buffers, store))
    with scenario.record_fault("disk_loss"):
        restart_nodes(cluster.stores + (cluster.servers if loss.restarts_servers else []), lose_steps)
    observe_cluster(scenario, [older, newer], later)


def observe_cluster(scenario: Scenario, old_sessions: list[str], new_session: str) -> None:
    """Creates `new_session`, then reads and writes through every server. A server that has exited is a refusal."""
    key = scenario.generator.randbytes(12).hex()

    def probe_session(server: Node, session: str, step_key: str | None) -> None:
        client = scenario.create_client(server)
        client.cluster.retry_timeout_s = history.TIMEOUT_S
        with contextlib.suppress(TimeoutError):
            if session == new_session:
                client.send_once(history.build_step(session, key, LARGE_ROW_COUNT))
            if history.read_session(client, session).is_success and step_key:
                client.send_once(history.build_step(session, step_key, 1))

    def probe_sessions(sessions: list[str], step_key: str | None = None) -> None:
        servers = scenario.cluster.servers
        run_tasks(partial(probe_session, server, session, step_key) for server in servers for session in sessions)

    deadline = time.monotonic() + OBSERVATION_S
    while time.monotonic() < deadline:
        probe_sessions([new_session, *old_sessions], scenario.generator.randbytes(12).hex())
        time.sleep(1)
    for node in scenario.cluster.stores + scenario.cluster.servers:
        start_time, status = time.monotonic(), node.fetch_readiness()
        sample = Attempt("readiness", "", {"node": node.name}, start_time, time.monotonic(), status, {})
        scenario.endpoints.writer.append_attempt(sample)
    for _ in range(2):
        probe_sessions(old_sessions)
