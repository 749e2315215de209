"""Writes the directory of a killed local cluster whose Python and TypeScript workflows are in progress.

Usage: write_cluster.py RELEASE_BINARY TYPESCRIPT_SDK_ENTRY_FILE OUTPUT_DIRECTORY, with that release's Python package.
`test_released_cluster.py` opens the result.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from datetime import UTC, datetime
from pathlib import Path
from urllib.request import urlopen

from quirelog import Client

# The cluster map stores the addresses, so they lie below the ports that tests claim.
URL = "http://127.0.0.1:1200"
LANGUAGES = ["python", "typescript"]
STORED_PATHS = ["dev.json", "s3", "store-0", "store-1", "store-2"]


def wait_until(condition: Callable[[], object]) -> None:
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.05)


def count_workers() -> int:
    with urlopen(f"{URL}/v1/workers") as response:
        return len(json.load(response)["workers"])


def start_workflows(client: Client, language: str) -> None:
    ledger, bank, sender = (client.get_session(f"{language}-{name}") for name in ["ledger", "bank", "sender"])
    for session in [ledger, bank, sender]:
        session.transact("CREATE TABLE entry (purpose TEXT, amount TEXT)")
    invoice = {"customer": f"{language}-customer", "amount": "100.50", "currency": "NOK"}
    ledger.start_workflow("main", f"{language}_settle", invoice)
    wait_until(lambda: sorted(workflow.status for workflow in bank.list_workflows()) == ["completed", "waiting"])
    wait_until(lambda: ledger.get_workflow("main").status == "waiting")
    sender.start_workflow("main", f"{language}_send_late", invoice)
    wait_until(lambda: sender.get_workflow("main").status == "completed")


def write_cluster(binary: str, sdk_path: str, directory: Path, output_directory: Path) -> None:
    output_directory.mkdir()
    options = ["--port=1200", "--servers=1", "--shard-count=2", "--no-restart", "--backup-retention=100years"]
    options += ["--server-arg=--retention=100years", "--server-arg=--backup-interval=1s", f"--data-dir={directory}"]
    processes = [subprocess.Popen([binary, "dev", *options], stdout=subprocess.DEVNULL)]
    try:
        wait_until((directory / "cluster.json").exists)
        arguments, source_directory = [URL, str(output_directory / "bank.txt"), "writing"], Path(__file__).parent
        processes.append(subprocess.Popen([sys.executable, source_directory / "worker.py", *arguments]))
        processes.append(subprocess.Popen(["node", source_directory / "worker.mjs", sdk_path, *arguments]))
        wait_until(lambda: count_workers() == len(LANGUAGES))
        with Client([URL]) as client:
            for language in LANGUAGES:
                start_workflows(client, language)
            now = datetime.now(UTC).isoformat()
            wait_until(lambda: (client.get_backup_status().get("latest_at") or "") > now)
        for node in reversed(json.loads((directory / "cluster.json").read_text())["nodes"]):
            os.kill(node["pid"], signal.SIGKILL)
    finally:
        for process in processes:
            process.terminate()
            process.wait()
    for path in STORED_PATHS:
        (shutil.copytree if (directory / path).is_dir() else shutil.copy)(directory / path, output_directory / path)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_cluster(sys.argv[1], sys.argv[2], Path(temporary_directory), Path(sys.argv[3]).resolve())
