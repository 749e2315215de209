"""This release continues the workflows in `data/7f83ac94`, which release 0.4.0 and its two worker SDKs wrote.

A change that fails these tests breaks existing clusters, so never write that directory again.
"""

import shutil
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import pytest
from conftest import BINARY, run_cluster
from test_processes import WAIT_TIMEOUT_S, wait_until

from quirelog import Client, Session

DATA_DIRECTORY = Path(__file__).with_name("data")
STORED_DIRECTORY = DATA_DIRECTORY / "7f83ac94"
TYPESCRIPT_DIRECTORY = Path(__file__).parents[3] / "typescript"
LANGUAGES = ["python", "typescript"]
OPTIONS = ["--servers=1", "--server-arg=--retention=100years"]
AMOUNT = "100.50 NOK"
# Like the stored cluster's ports, it lies below those that other tests claim.
BUCKET_PORT = 1299
BUCKET_ADDRESS = f"127.0.0.1:{BUCKET_PORT}"

start_cluster = contextmanager(run_cluster)


@pytest.fixture(scope="module")
def typescript_sdk(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Another suite rebuilds the package's `dist` meanwhile."""
    directory = tmp_path_factory.mktemp("typescript")
    shutil.copy(TYPESCRIPT_DIRECTORY / "package.json", directory)
    (directory / "node_modules").symlink_to(TYPESCRIPT_DIRECTORY / "node_modules")
    command = ["node_modules/.bin/tsc", "--outDir", str(directory / "dist")]
    subprocess.run(command, cwd=TYPESCRIPT_DIRECTORY, check=True)
    return directory / "dist/src/index.js"


@pytest.fixture
def stored_cluster(tmp_path: Path) -> Path:
    return Path(shutil.copytree(STORED_DIRECTORY, tmp_path / "stored"))


@contextmanager
def start_workers(url: str, typescript_sdk: Path, bank_path: Path) -> Iterator[None]:
    programs = [[sys.executable, DATA_DIRECTORY / "worker.py"], ["node", DATA_DIRECTORY / "worker.mjs", typescript_sdk]]
    with ExitStack() as stack:
        for program in programs:
            worker = stack.enter_context(subprocess.Popen([*program, url, bank_path]))
            stack.callback(worker.kill)
        yield


@contextmanager
def start_bucket(directory: Path) -> Iterator[None]:
    with subprocess.Popen([BINARY, "s3", f"--data-dir={directory}", f"--listen={BUCKET_ADDRESS}"]) as process:
        try:
            wait_until(is_bucket_listening)
            yield
        finally:
            process.terminate()


def is_bucket_listening() -> bool:
    with socket.socket() as probe:
        return probe.connect_ex(("127.0.0.1", BUCKET_PORT)) == 0


def list_entries(session: Session) -> list[tuple[str, str]]:
    return [tuple(row) for row in session.query("SELECT purpose, amount FROM entry ORDER BY rowid").results[0].rows]


def finish_workflows(client: Client, language: str) -> None:
    ledger, bank = (client.get_session(f"{language}-{name}") for name in ["ledger", "bank"])
    (approval,) = (workflow for workflow in bank.list_workflows() if workflow.name == f"{language}_approve")
    bank.signal_workflow(approval.id, "approved")
    ledger.signal_workflow("main", "paid")
    ledger.retry_workflow_now("main")
    workflow = ledger.get_workflow("main", WAIT_TIMEOUT_S)
    assert (workflow.status, workflow.output) == ("completed", f"{language}-customer"), workflow
    assert list_entries(ledger) == [("post", AMOUNT), ("copy of 1", AMOUNT), ("settle", f"{language}-customer")]
    wait_until(lambda: len(list_entries(bank)) > 1)
    assert list_entries(bank) == [("credit", AMOUNT), ("late credit", AMOUNT)]


def test_workflows_continue_with_their_keys_and_messages(stored_cluster: Path, typescript_sdk: Path) -> None:
    bank_path = stored_cluster / "bank.txt"
    first_attempts = bank_path.read_text().splitlines()
    assert len(first_attempts) == len(LANGUAGES)
    with (
        start_cluster(stored_cluster, *OPTIONS) as (server,),
        start_workers(server["url"], typescript_sdk, bank_path),
        Client([server["url"]]) as client,
    ):
        for language in LANGUAGES:
            finish_workflows(client, language)
    assert bank_path.read_text().splitlines() == first_attempts * 2


def test_backup_is_restored_into_a_new_cluster(stored_cluster: Path, tmp_path: Path) -> None:
    bucket = [f"--bulk-endpoint=http://{BUCKET_ADDRESS}", "--bulk-anonymous"]
    options = [*OPTIONS, "--await-restore", bucket[0], f"--server-arg={bucket[1]}"]
    with (
        start_bucket(stored_cluster / "s3"),
        start_cluster(tmp_path / "restored", *options) as (server,),
        Client([server["url"]]) as client,
    ):
        (stores_option,) = (argument for argument in server["command"] if argument.startswith("--stores="))
        subprocess.run([BINARY, "backup", "restore", stores_option, *bucket], check=True)
        for language in LANGUAGES:
            ledger, bank = (client.get_session(f"{language}-{name}") for name in ["ledger", "bank"])
            assert list_entries(ledger) == [("post", AMOUNT), ("copy of 1", AMOUNT)]
            assert list_entries(bank) == [("credit", AMOUNT)]
            assert ledger.get_workflow("main").status == "waiting"
