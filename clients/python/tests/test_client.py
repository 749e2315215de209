"""The client against a local cluster."""

import os
import signal
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import IO, Any
from unittest.mock import Mock

import httpx
import pytest

from quirelog import Client, background, connections
from quirelog.files import sync_export_file


@pytest.fixture
def client(servers: list[dict[str, Any]]) -> Iterator[Client]:
    with Client([server["url"] for server in servers]) as client:
        yield client


@pytest.mark.parametrize("session_id", ["plain", "a/b?c#d é%", ".."])
def test_values_keep_their_types(client: Client, session_id: str) -> None:
    session = client.get_session(session_id)
    row = (None, 2**63 - 1, 1.0, "zäh", b"\x00\xff")
    session.transact("CREATE TABLE t (a, b, c, d, e)", ("INSERT INTO t VALUES (?, ?, ?, ?, ?)", row))
    [actual] = session.query(("SELECT * FROM t WHERE d = :text", {"text": "zäh"})).results[0].rows
    assert [(type(value), value) for value in actual] == [(type(value), value) for value in row]
    assert session.get_status()["id"] == session_id


def test_snapshot_is_listed_until_it_is_released(client: Client, servers: list[dict[str, Any]]) -> None:
    session = client.get_session("snapshots")
    session.transact("CREATE TABLE t (a)")
    snapshot_id = httpx.post(f"{servers[0]['url']}/v1/sessions/snapshots/snapshots").json()["snapshot_id"]
    [snapshot] = session.list_snapshots()
    assert (snapshot["snapshot_id"], snapshot["lsn"]) == (snapshot_id, 1)
    assert snapshot["pinned_bytes"] > 0
    session.release_snapshot(snapshot_id)
    assert session.list_snapshots() == []


def test_session_without_migrations_has_schema_version_zero(client: Client) -> None:
    session = client.get_session("unmigrated")
    session.transact("CREATE TABLE t (a)")
    assert session.migrate() == 0


def test_session_runs_the_registered_migrations(client: Client) -> None:
    assert client.register_migrations({1: "CREATE TABLE t (a)"}, prefix="migrated/") == client.list_migrations()
    client.get_session("migrated/1").transact("INSERT INTO t VALUES (1)")
    assert client.get_session("migrated/1").migrate() == 1


def test_workflow_waits_for_its_signal(client: Client) -> None:
    session = client.get_session("workflows")
    script = {"steps": [{"signal": "go", "statements": [{"sql": "SELECT 7"}]}]}
    assert session.start_workflow("w", "sql_script", script).status in ("running", "waiting")
    session.signal_workflow("w", "go")
    assert session.get_workflow("w", wait_s=60).output["results"][0][0]["rows"] == [[7]]


def test_start_waits_for_the_workflow(client: Client) -> None:
    script = {"steps": [{"statements": [{"sql": "SELECT 7"}]}]}
    workflow = client.get_session("awaited").start_workflow("w", "sql_script", script, wait_s=60)
    assert workflow.is_started and workflow.output["results"][0][0]["rows"] == [[7]]


def test_failed_workflow_is_found_and_retried(client: Client) -> None:
    session = client.get_session("failed/1")
    session.start_workflow("w", "sql_script", {"steps": [{"statements": [{"sql": "SELECT * FROM late"}]}]})
    failed = session.get_workflow("w", wait_s=60)
    assert list(client.search_workflows(status="failed", prefix="failed/")) == [("failed/1", failed)]
    session.transact("CREATE TABLE late (a)")
    session.retry_workflow("w")
    assert session.get_workflow("w", wait_s=60).status == "completed"


def test_url_that_would_expose_the_token_is_refused() -> None:
    Client(["http://localhost:1", "http://[::1]:1", "https://api.invalid"], token="secret").close()
    with pytest.raises(ValueError, match="unencrypted"):
        Client(["http://127.0.0.1:1", "http://api.invalid"], token="secret")


def test_token_may_start_with_a_byte_order_mark(servers: list[dict[str, Any]]) -> None:
    with Client([server["url"] for server in servers], token="\ufeffsecret\r\n") as client:
        assert client.get_session("token").transact("CREATE TABLE t (a)").lsn == 1


def test_key_with_a_line_break_is_refused(client: Client) -> None:
    with pytest.raises(ValueError, match="header"):
        client.get_session("line-break").transact("SELECT 1", key="a\r\nb: c")


@pytest.mark.parametrize("parameters", [{7}, frozenset([7]), bytearray(b"a"), memoryview(b"a")])
def test_unordered_or_binary_collection_of_parameters_is_refused(client: Client, parameters: Any) -> None:
    with pytest.raises(TypeError, match="list, tuple or mapping"):
        client.get_session("collections").transact(("SELECT ?", parameters))


def test_interrupted_export_does_not_replace_a_later_one(
    client: Client, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    session, path = client.get_session("interrupted-export"), tmp_path / "export.db"
    session.transact("CREATE TABLE t (a)")
    may_continue = threading.Event()

    def interrupt_caller_and_stall(file: IO[bytes], url: str, headers: dict[str, str]) -> None:
        monkeypatch.undo()
        sync_export_file(file, url, headers)
        os.kill(os.getpid(), signal.SIGUSR1)
        may_continue.wait(60)

    monkeypatch.setattr(connections, "sync_export_file", interrupt_caller_and_stall)
    previous_handler = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            session.export_database(path)
    finally:
        signal.signal(signal.SIGUSR1, previous_handler)
    session.transact("INSERT INTO t VALUES (1)")
    session.export_database(path)
    expected_contents = path.read_bytes()
    may_continue.set()
    # The first export renames or removes its temporary file.
    deadline = time.monotonic() + 60
    while list(tmp_path.iterdir()) != [path]:
        assert time.monotonic() < deadline
        time.sleep(0.01)
    assert path.read_bytes() == expected_contents


def test_step_returns_its_reply_if_no_thread_can_start(client: Client, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(background, "_idle_inboxes", {})
    monkeypatch.setattr(threading.Thread, "start", Mock(side_effect=RuntimeError("can't start new thread")))
    assert client.get_session("no-threads").transact("CREATE TABLE t (a)").lsn == 1
