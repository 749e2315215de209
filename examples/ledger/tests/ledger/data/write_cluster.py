"""Writes the test data of a release: the directory of a local cluster that was killed under load.

Usage: write_cluster.py RELEASE_BINARY_DIRECTORY OUTPUT_DIRECTORY

`expected.json` in the output lists what the cluster had acknowledged. `released_cluster.rs` checks it.
"""

import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from datetime import datetime, timezone
from pathlib import Path
from typing import Any

# The cluster map stores the addresses, so they lie below the ports that tests claim.
FIRST_PORT = 1100
CENTURY_SECONDS = 100 * 365 * 86_400
DAY_MS = 86_400_000
CAPITAL_CENTS = 1_000_000
BUSY_SESSIONS = [f"busy-{index}" for index in range(4)]
STORED_PATHS = ["s3", "store-0", "store-1", "store-2"]


def send_request(method: str, path: str, body: Any = None, key: str | None = None) -> Any:
    headers = {"Content-Type": "application/json"} | ({"Idempotency-Key": key} if key else {})
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(f"http://127.0.0.1:{FIRST_PORT}/v1/{path}", data, headers, method=method)
    with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30) as response:
        return json.load(response)


def wait_until(condition: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + 60
    while not (value := condition()):
        assert time.monotonic() < deadline, "timed out"
        time.sleep(0.05)
    return value


def wait_for_backup() -> str:
    """Returns a time that the backup covers and that follows every step acknowledged so far."""
    now = datetime.now(timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")
    get_latest_time = lambda: send_request("GET", "cluster")["backup"].get("latest_at") or ""
    wait_until(lambda: get_latest_time() > now)
    return get_latest_time()


def append_row(session: str, number: int) -> int:
    """Inserts row `number` under the key `row-{number}`, and returns the step's LSN."""
    statements = [
        {"sql": "CREATE TABLE IF NOT EXISTS entry (number INTEGER, payload TEXT)"},
        {"sql": "INSERT INTO entry VALUES (?, ?)", "params": [number, f"{session}/{number};" * 10]},
    ]
    return send_request("POST", f"sessions/{session}/transactions", {"statements": statements}, f"row-{number}")["lsn"]


def append_rows(session: str, numbers: range) -> int:
    return [append_row(session, number) for number in numbers][-1]


def start_workflow(session: str, workflow_id: str, name: str, workflow_input: Any, status: str) -> None:
    path = f"sessions/{session}/workflows/{workflow_id}"
    send_request("PUT", path, {"name": name, "input": workflow_input})
    wait_until(lambda: send_request("GET", path)["status"] == status)


def write_ledgers() -> None:
    for session in ["acme", "globex"]:
        start_workflow(session, "open", "open_ledger", {"capital_cents": CAPITAL_CENTS}, "completed")
    start_workflow("acme", "transfer", "transfer", {"target_ledger": "globex", "amount_cents": 250}, "completed")
    invoice = {"customer": "initech", "amount_cents": 700, "payment_term_seconds": CENTURY_SECONDS}
    for workflow_id in ["paid-invoice", "voided-invoice"]:
        start_workflow("acme", workflow_id, "collect_invoice", invoice, "waiting")
    plan = {"time_zone": "UTC", "parent_ledger": "acme", "closed_until": "2127-01-15T00:00:00Z"}
    start_workflow("globex", "close", "close_months", plan, "waiting")


def write_history() -> dict[str, Any]:
    """Gives `archive` bulk packs, a hot pack, a tail and two snapshots, and deletes two other sessions."""
    first_lsn = append_rows("archive", range(10))
    first_time = wait_for_backup()
    append_rows("archive", range(10, 20))
    live_snapshot = send_request("POST", "sessions/archive/snapshots", {"ttl_ms": DAY_MS})
    for operation in ["checkpoint", "promote"]:
        send_request("POST", f"sessions/archive/{operation}")
    append_rows("archive", range(20, 25))
    send_request("POST", "sessions/archive/checkpoint")
    append_rows("archive", range(25, 30))
    past_snapshot = send_request("POST", "sessions/archive/snapshots", {"ttl_ms": DAY_MS, "lsn": first_lsn})
    deleted_lsns = {session: append_rows(session, range(3)) for session in ["closed", "erased"]}
    for session in deleted_lsns:
        send_request("DELETE", f"sessions/{session}")
    send_request("POST", "sessions/erased/purge")
    wait_until(lambda: send_request("GET", "cluster")["backup"]["pending_purge_count"] == 0)
    return {
        "past_state": {"at": first_time, "lsn": first_lsn, "row_count": 10},
        "snapshot_row_counts": {live_snapshot["snapshot_id"]: 20, past_snapshot["snapshot_id"]: 10},
        "deleted_lsns": deleted_lsns,
    }


def kill_under_load(pids: list[int]) -> dict[str, Any]:
    row_counts = dict.fromkeys(BUSY_SESSIONS, 0)

    def append_until_failure(session: str) -> None:
        try:
            while True:
                append_row(session, row_counts[session])
                row_counts[session] += 1
        except OSError:
            pass

    for session in BUSY_SESSIONS:
        append_rows(session, range(5))
        row_counts[session] = 5
    wait_for_backup()
    backup_row_counts = row_counts | {"archive": 30}
    threads = [threading.Thread(target=append_until_failure, args=[session]) for session in BUSY_SESSIONS]
    for thread in threads:
        thread.start()
    while min(row_counts.values()) < 30:
        time.sleep(0.001)
    for signal_number in [signal.SIGSTOP, signal.SIGKILL]:
        for pid in pids:
            os.kill(pid, signal_number)
    for thread in threads:
        thread.join()
    return {"row_counts": row_counts | {"archive": 30}, "backup_row_counts": backup_row_counts}


def write_cluster(binary_directory: Path, directory: Path, output_directory: Path) -> None:
    options = [
        f"--data-dir={directory}",
        f"--port={FIRST_PORT}",
        f"--server-binary={binary_directory / 'ledger'}",
        "--servers=1",
        "--shard-count=2",
        "--no-restart",
        "--promotion-threshold=256KiB",
        "--backup-retention=100years",
        "--server-arg=--retention=100years",
        "--server-arg=--backup-interval=1s",
        "--store-arg=--flush-size=64KiB",
    ]
    launcher = subprocess.Popen([binary_directory / "quirelog", "dev", *options], stdout=subprocess.DEVNULL)
    try:
        wait_until((directory / "cluster.json").exists)
        nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
        expected = {"cluster_version": send_request("GET", "cluster")["cluster_version"]}
        wait_for_backup()
        write_ledgers()
        expected |= write_history()
        expected |= kill_under_load([node["pid"] for node in reversed(nodes)])
    finally:
        launcher.terminate()
        launcher.wait()
    output_directory.mkdir()
    receipt_paths = [path.relative_to(directory) for path in directory.glob("server-0-cache/receipts-*")]
    for path in [*STORED_PATHS, *receipt_paths]:
        (output_directory / path).parent.mkdir(exist_ok=True)
        (shutil.copytree if (directory / path).is_dir() else shutil.copy)(directory / path, output_directory / path)
    (output_directory / "expected.json").write_text(json.dumps(expected, indent=2) + "\n")


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        write_cluster(Path(sys.argv[1]).resolve(), Path(temporary_directory), Path(sys.argv[2]))
