"""Scenarios that may cost only time. They run one after another under the audit's load, and leave every node running."""

import contextlib
import signal
import time
from collections.abc import Callable
from functools import partial

from audit.client import Request
from audit.ledger import build_query, summarize_export
from audit.local import disks
from audit.local.cluster import Node, pause_nodes
from audit.local.scenario import Scenario, Task, run_tasks, start_tasks
from audit.record import Json
from audit.workloads import copies, deletions, ledgers, slow_steps
from audit.workloads.deletions import DeletionRace
from audit.workloads.ledgers import SNAPSHOT_TTL_MS, Ledger

STEP_TIMEOUT_S = 5
COLD_ROW_COUNT = 6000
SCANS_PER_LEDGER = 12
# In an outage some requests fail before the process exits. With these delays they are all pending at its exit.
SHUTDOWN_BULK_FAULTS: list[Json] = [{"outage": True}, {"latency_ms": 8000}, {"bandwidth_bytes_per_s": 500_000}]


def create_races(scenario: Scenario, kinds: list[str], target_owner: Node, sender_owner: Node) -> list[DeletionRace]:
    """Creates two races of each kind, of which one re-creates its target."""
    client = scenario.create_client()
    races = [deletions.create_race(client, scenario.prefix, kind, flag) for kind in kinds for flag in (False, True)]
    for race in races:
        for session, owner in zip(race.sessions, (target_owner, sender_owner), strict=False):
            scenario.move_session(session, owner)
            deletions.open_session(client, race, session)
    return races


def delete_after_effects(scenario: Scenario, races: list[DeletionRace], server: Node) -> None:
    def delete_after_effect(race: DeletionRace) -> None:
        client = scenario.create_client(server)
        deletions.wait_for_effect(client, race)
        deletions.delete_target(client, race)

    run_tasks(partial(delete_after_effect, race) for race in races)


def finish_races(scenario: Scenario, races: list[DeletionRace]) -> None:
    run_tasks(partial(deletions.finish_race, scenario.create_client(), race) for race in races)


def delete_during_retries(scenario: Scenario) -> None:
    """The owner dies between a commit and its reply. The forwarder is paused until the session has been deleted."""
    forwarder, owner, observer = scenario.generator.sample(scenario.cluster.servers, 3)
    races = create_races(scenario, deletions.CLIENT_KINDS, owner, forwarder)
    writes = [partial(deletions.send_write, scenario.create_client(forwarder), race) for race in races]
    with contextlib.ExitStack() as stack, scenario.record_fault():
        # The commits wait in the stores' sockets, so they take effect without the owner.
        with pause_nodes(*scenario.cluster.stores):
            stack.enter_context(start_tasks(writes))
            time.sleep(0.15)
            stack.enter_context(pause_nodes(forwarder))
            owner.stop_process()
        delete_after_effects(scenario, races, observer)
    owner.start_process()
    finish_races(scenario, races)


def delete_during_messages(scenario: Scenario, kills_sender: bool) -> None:
    """The target runs a message and is deleted before the sender's owner has seen the acknowledgement."""
    sender_owner, target_owner = scenario.generator.sample(scenario.cluster.servers, 2)
    races = create_races(scenario, deletions.SENDER_KINDS, target_owner, sender_owner)
    writes = [partial(deletions.send_write, scenario.create_client(sender_owner), race) for race in races]
    with contextlib.ExitStack() as stack, scenario.record_fault():
        # The messages wait in the socket of the target's owner.
        with pause_nodes(target_owner):
            stack.enter_context(start_tasks(writes))
            time.sleep(0.2)
            stack.enter_context(pause_nodes(sender_owner))
        delete_after_effects(scenario, races, target_owner)
        if kills_sender:
            sender_owner.stop_process()
            sender_owner.start_process()
    finish_races(scenario, races)


def pause_during_steps(scenario: Scenario, choose_nodes: Callable[[Scenario], list[Node]]) -> None:
    """Pauses nodes for longer than the step timeout, while workflows, transactions and queries execute SQL."""
    tasks: list[Task] = []
    workloads = [slow_steps.run_slow_workflow] * 3 + [slow_steps.run_slow_transactions, slow_steps.run_slow_queries]
    for index, workload in enumerate(workloads):
        client, session = scenario.create_client(), f"{scenario.prefix}-{index}"
        slow_steps.create_session(client, session)
        scenario.move_session(session, scenario.cluster.servers[index % len(scenario.cluster.servers)])
        tasks.append(partial(workload, client, session))
    with start_tasks(tasks):
        time.sleep(scenario.generator.uniform(0.2, 0.4))
        with scenario.record_fault(), pause_nodes(*choose_nodes(scenario)):
            time.sleep(STEP_TIMEOUT_S + scenario.generator.uniform(1, 2))


def list_cold_reads(scenario: Scenario, ledger: Ledger, server: Node) -> list[Task]:
    """Returns scans of a new snapshot, a scan by the owner and an export, all sent to `server`."""
    session, options = ledger.session, {"ttl_ms": SNAPSHOT_TTL_MS}
    creation = Request("snapshot", session, "POST", "/snapshots", options, options)
    snapshot_id = scenario.create_client().send_until_definite(creation).reply["snapshot_id"]
    row_range = {"first_id": 0, "last_id": ledger.row_count}
    body, path = build_query(**row_range), f"/snapshots/{snapshot_id}/query"
    scan = Request("snapshot_query", session, "POST", path, body, {**row_range, "snapshot_id": snapshot_id})
    query = Request("query", session, "POST", "/query", body, row_range)
    export = Request("export", session, "GET", "/database", read_reply=summarize_export)
    requests = [*[scan] * SCANS_PER_LEDGER, query, export]
    return [partial(scenario.create_client(server).send_once, request) for request in requests]


def stop_during_transfers(scenario: Scenario) -> None:
    """Sends SIGTERM to a serving process whose scans, exports and imports are waiting for bulk storage."""
    cluster, client = scenario.cluster, scenario.create_client()
    server = scenario.generator.choice(cluster.servers)
    cold_ledgers = [Ledger(f"{scenario.prefix}-{index}", COLD_ROW_COUNT) for index in range(4)]
    for ledger in cold_ledgers:
        ledgers.create_ledger(client, ledger, is_imported=True, operation="create_idle")
    server.stop_process()
    disks.wipe_disk(server)
    server.start_process()
    cluster.wait_until_ready()
    tasks = [task for ledger in cold_ledgers for task in list_cold_reads(scenario, ledger, server)]
    for ledger in cold_ledgers:
        tasks.append(
            partial(copies.run_copy_cycle, scenario.create_client(server), ledger, f"{ledger.session}-import", 0, True)
        )
    cluster.set_bulk_faults(bandwidth_bytes_per_s=8_000_000)
    with start_tasks(tasks):
        time.sleep(scenario.generator.uniform(1.5, 2.5))
        cluster.set_bulk_faults(**scenario.generator.choice(SHUTDOWN_BULK_FAULTS))
        with scenario.record_fault():
            server.stop_process(signal.SIGTERM)
        cluster.set_bulk_faults()
        server.start_process()
    for ledger in cold_ledgers:
        ledgers.read_final_state(client, ledger)


def replace_one_disk(scenario: Scenario) -> None:
    """Restores or wipes one store's disk. Its peers hold every acknowledged step."""
    store = scenario.generator.choice(scenario.cluster.stores)
    with scenario.record_fault(is_load_target=True):
        store.stop_process()
        if scenario.generator.random() < 0.5:
            disks.back_up_disk(store)
            store.start_process()
            scenario.cluster.wait_until_ready()
            time.sleep(1)
            store.stop_process()
            disks.restore_disk(store)
        else:
            disks.wipe_disk(store)
        store.start_process()


SCENARIOS: dict[str, Callable[[Scenario], None]] = {
    "delete_during_retries": delete_during_retries,
    "delete_and_kill_sender": partial(delete_during_messages, kills_sender=True),
    "delete_and_resume_sender": partial(delete_during_messages, kills_sender=False),
    "pause_one_server": partial(pause_during_steps, choose_nodes=lambda s: [s.generator.choice(s.cluster.servers)]),
    "pause_all_servers": partial(pause_during_steps, choose_nodes=lambda s: s.cluster.servers),
    "pause_all_nodes": partial(pause_during_steps, choose_nodes=lambda s: s.cluster.servers + s.cluster.stores),
    "stop_during_transfers": stop_during_transfers,
    "replace_one_disk": replace_one_disk,
}
