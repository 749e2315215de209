"""After a restore, concurrent steps end in another order. Each payment keeps its idempotency key, or its workflow pauses."""

import json
import random
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import pytest
from test_processes import WAIT_TIMEOUT_S, wait_until

from quirelog import Client, Session, Workflow

SHAPES = ["sequence", "gather", "queue", "completion_order", "calls"]
SUPPLIERS = ["alice", "bob", "carol", "dan"]
RECEIPTS = [f"{supplier}: receipt for {supplier}" for supplier in SUPPLIERS]


@dataclass
class Ledger:
    session: Session
    directory: Path

    def get_path(self, suffix: str) -> Path:
        return self.directory / f"{self.session.id}.{suffix}"

    def list_requests(self) -> list[tuple[str, ...]]:
        """Each distinct pair of a key and a purpose that the bank has had."""
        return sorted({tuple(line.split()) for line in self.get_path("requests").read_text().splitlines()})

    def start_payments(self, shape: str) -> int:
        """Returns the LSN at which the workflow awaits its approval."""
        self.session.start_workflow("main", "pay_suppliers", [shape, SUPPLIERS])
        wait_until(lambda: self.session.get_workflow("main").status == "waiting")
        return self.session.transact("SELECT 1").lsn

    def rerun_from(self, lsn: int) -> None:
        self.session.restore(lsn=lsn)
        self.session.release_workflows(rewound="rerun", received="rerun", signals="redeliver")

    def wait_for_workflow(self) -> Workflow:
        return self.session.get_workflow("main", WAIT_TIMEOUT_S)

    def check_payments(self) -> None:
        keys, purposes = zip(*self.list_requests(), strict=True)
        assert (len(set(keys)), sorted(purposes)) == (len(SUPPLIERS), SUPPLIERS), self.list_requests()


def count_worker_streams(url: str) -> int:
    with urlopen(f"{url}/v1/workers") as response:
        return sum(len(worker["servers"]) for worker in json.load(response)["workers"])


@pytest.fixture(scope="module")
def bank(servers: list[dict[str, Any]], tmp_path_factory: pytest.TempPathFactory) -> Iterator[tuple[Client, Path]]:
    directory, urls = tmp_path_factory.mktemp("bank"), [server["url"] for server in servers]
    command = [sys.executable, str(Path(__file__).with_name("restore_worker.py")), urls[0], str(directory)]
    with Client(urls) as client, subprocess.Popen(command) as worker:
        try:
            client.set_backup_retention(3600)
            wait_until(lambda: count_worker_streams(urls[0]) == len(urls))
            wait_until(lambda: client.get_backup_status().get("latest_at"))
            yield client, directory
        finally:
            worker.kill()


@pytest.fixture
def ledger(bank: tuple[Client, Path], request: pytest.FixtureRequest) -> Ledger:
    client, directory = bank
    ledger = Ledger(client.get_session(request.node.name.replace("[", "-").rstrip("]")), directory)
    ledger.get_path("history").write_text("first")
    ledger.get_path("requests").touch()
    return ledger


@pytest.mark.parametrize("seed", range(10))
def test_random_restores_keep_each_key_or_pause(ledger: Ledger, seed: int) -> None:
    generator, shape, session = random.Random(seed), SHAPES[seed % len(SHAPES)], ledger.session
    lsn, export = ledger.start_payments(shape), ledger.get_path("sqlite")
    session.export_database(export)
    session.signal_workflow("main", "approval")
    assert sorted(ledger.wait_for_workflow().output) == RECEIPTS
    for history_index in range(generator.randint(1, 2)):
        ledger.get_path("history").write_text(str(history_index))
        ledger.rerun_from(generator.randint(lsn, lsn + 4))
        workflow = ledger.wait_for_workflow()
        assert workflow.status == "completed", workflow
        assert sorted(workflow.output) == RECEIPTS
        ledger.check_payments()

    # An export has no record of the later steps.
    ledger.get_path("history").write_text("import")
    session.delete()
    session.import_database(export, engine_state="keep")
    session.release_workflows()
    session.signal_workflow("main", "approval")
    assert ledger.wait_for_workflow().status == ("completed" if shape == "sequence" else "paused")
    ledger.check_payments()


def test_new_payment_does_not_take_the_key_of_an_undone_one(ledger: Ledger) -> None:
    lsn = ledger.start_payments("gather")
    for supplier in SUPPLIERS[1:]:
        ledger.get_path(f"{supplier}.hold").touch()
    ledger.session.signal_workflow("main", "approval")
    wait_until(ledger.list_requests)

    ledger.session.restore(lsn=lsn)
    ledger.get_path("alice.hold").touch()
    for supplier in SUPPLIERS[1:]:
        ledger.get_path(f"{supplier}.hold").unlink()
    ledger.session.release_workflows(rewound="rerun", signals="redeliver")
    verified_sql = "SELECT count(*) >= 3 FROM _quirelog_workflow_journal WHERE kind = 'run'"
    wait_until(lambda: ledger.session.query(verified_sql).results[0].rows[0][0])
    ledger.get_path("alice.hold").unlink()
    assert ledger.wait_for_workflow().output == RECEIPTS
    ledger.check_payments()


def test_changed_amount_pauses_and_then_reaches_the_service(ledger: Ledger) -> None:
    session = ledger.session
    lsn = session.transact("CREATE TABLE invoice AS SELECT 500 AS cents").lsn
    session.start_workflow("main", "collect_invoice")
    assert ledger.wait_for_workflow().output == "500: receipt for 500"
    session.restore(lsn=lsn)
    session.transact("UPDATE invoice SET cents = 900")
    session.release_workflows(requested="rerun")
    workflow, [(key, _)] = ledger.wait_for_workflow(), ledger.list_requests()
    assert workflow.status == "paused" and key in str(workflow.error)

    session.resume_workflow("main")
    assert ledger.wait_for_workflow().output == "900: receipt for 900"
    assert ledger.list_requests() == [(key, "500"), (key, "900")]


def test_resume_accepts_only_the_step_that_its_pause_names(ledger: Ledger, bank: tuple[Client, Path]) -> None:
    session, target = ledger.session, bank[0].get_session(f"{ledger.session.id}-target")
    target.transact("CREATE TABLE entries(cents)")
    lsn = session.transact("CREATE TABLE invoice AS SELECT 500 AS cents").lsn
    session.start_workflow("main", "forward_invoice", target.id)
    assert ledger.wait_for_workflow().status == "completed"
    wait_until(lambda: not session.query("SELECT 1 FROM _quirelog_workflow_outbox").results[0].rows)
    session.restore(lsn=lsn)
    session.transact("UPDATE invoice SET cents = 900")
    session.release_workflows(requested="rerun")
    for step_name in ["pay", "announce_amount", "accept_amount"]:
        workflow = ledger.wait_for_workflow()
        assert workflow.status == "paused" and f'"{step_name}"' in str(workflow.error), workflow
        session.resume_workflow("main")
    assert ledger.wait_for_workflow().status == "completed"


def test_incomplete_hash_does_not_identify_an_unordered_step(ledger: Ledger) -> None:
    session = ledger.session
    session.start_workflow("main", "pay_opaque_suppliers", ["alice", "bob"])
    wait_until(lambda: session.get_workflow("main").status == "waiting")
    lsn = session.transact("SELECT 1").lsn
    ledger.get_path("bob.hold").touch()
    session.signal_workflow("main", "approval")
    wait_until(ledger.list_requests)
    first_requests = ledger.list_requests()

    session.restore(lsn=lsn)
    ledger.get_path("bob.hold").rename(ledger.get_path("alice.hold"))
    session.release_workflows(rewound="rerun", signals="redeliver")
    verified_sql = "SELECT count(*) FROM _quirelog_workflow_journal WHERE kind = 'run'"
    wait_until(lambda: session.query(verified_sql).results[0].rows[0][0])
    ledger.get_path("alice.hold").unlink()
    assert ledger.wait_for_workflow().status == "paused"
    assert ledger.list_requests() == first_requests
