"""What the blocking and the async client must both do. Each test runs once with each."""

import asyncio
import inspect
import json
import os
import socket
import sqlite3
import threading
from collections.abc import AsyncIterator, Callable, Iterator
from contextlib import closing, contextmanager, suppress
from datetime import UTC, datetime
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any

import httpx
import pytest

from quirelog import Client, QuirelogError
from quirelog.aio import AsyncClient
from quirelog.files import ImportSource
from quirelog.messages import Request, Response, TransportError
from quirelog.operations import generate_key
from quirelog.retries import Call
from quirelog.router import Router

Servers = list[dict[str, Any]]
# Runs a method of either client, and collects the items of a listing.
Resolve = Callable[[Any], Any]


async def resolve_async(result: Any) -> Any:
    return [item async for item in result] if isinstance(result, AsyncIterator) else await result


@pytest.fixture
def resolve() -> Iterator[Resolve]:
    def resolve_result(result: Any) -> Any:
        if inspect.iscoroutine(result) or isinstance(result, AsyncIterator):
            return runner.run(resolve_async(result))
        return list(result) if isinstance(result, Iterator) else result

    with asyncio.Runner() as runner:
        yield resolve_result


@pytest.fixture(params=[Client, AsyncClient])
def connect(request: pytest.FixtureRequest, resolve: Resolve) -> Callable[..., Any]:
    def create_client(urls: Any, **options: Any) -> Any:
        client = request.param(urls, **options)
        request.addfinalizer(lambda: resolve(client.close()))
        return client

    return create_client


@pytest.fixture
def client(connect: Callable[..., Any], servers: Servers) -> Any:
    return connect([server["url"] for server in servers], uses_decimals=True)


@pytest.fixture
def session(client: Any, request: pytest.FixtureRequest) -> Any:
    return client.get_session(f"{request.node.name}/../é?")


@contextmanager
def serve_fixed_reply(reply: bytes) -> Iterator[tuple[str, list[bytes]]]:
    """Yields a URL that closes each connection after `reply`, and the requests for sessions that it has got."""
    requests: list[bytes] = []

    def serve_connections() -> None:
        while True:
            connection, _ = listener.accept()
            with connection:
                if not (request := connection.recv(1 << 16)):
                    continue
                if request == b"stop":
                    return
                if b"/sequence " in request:
                    connection.sendall(b'HTTP/1.1 200 OK\r\n\r\n{"sequence": 0}')
                    continue
                requests.extend([request] if b" /v1/sessions/" in request else [])
                connection.sendall(reply)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        thread = threading.Thread(target=serve_connections, daemon=True)
        thread.start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}", requests
        with socket.create_connection(listener.getsockname()) as connection:
            connection.sendall(b"stop")
        thread.join()


def get_error(resolve: Resolve, call: Callable[[], Any]) -> tuple[str, str]:
    with pytest.raises(QuirelogError) as failure:
        resolve(call())
    return failure.value.code, failure.value.outcome


def test_values_and_keys_round_trip(session: Any, resolve: Resolve) -> None:
    row = (None, 2**63 - 1, 0.1, "zäh", b"\x00\xff")
    step = partial(session.transact, "CREATE TABLE t (a)", ("SELECT ?, ?, ?, ?, ?", row), key="blåbær")
    assert resolve(step()).results[1].rows == [row]
    assert resolve(step()).lsn == 1
    assert [entry["key"] for entry in resolve(session.list_journal())] == ["blåbær"]
    assert resolve(session.get_status())["id"] == session.id
    assert get_error(resolve, lambda: session.transact("CREATE TABLE t (a)")) == ("sql_error", "not_committed")
    with pytest.raises(ValueError, match="header"):
        resolve(session.transact("SELECT 1", key="a\r\nb: c"))


def test_decimals_keep_every_digit(session: Any, resolve: Resolve) -> None:
    amounts = [Decimal("123456789012345678901.234567891"), Decimal("19.90")]
    resolve(session.start_workflow("w", "sql_script", {"steps": [{"signal": "go", "statements": []}]}))
    resolve(session.signal_workflow("w", "go", amounts))
    assert resolve(session.get_workflow("w", wait_s=60)).status == "completed"
    assert repr(amounts) in repr(resolve(session.list_workflow_journal("w")))
    for call in (
        lambda: session.query(("SELECT ?", [float("nan")])),
        lambda: session.signal_workflow("w", "go", float("inf")),
    ):
        with pytest.raises(ValueError, match="not finite|Out of range"):
            resolve(call())


def test_decimal_parameter_is_refused(session: Any, resolve: Resolve) -> None:
    statement = {"sql": "SELECT 9300 <= ?", "params": [Decimal(5)]}
    for call in (
        lambda: session.query((statement["sql"], statement["params"])),
        lambda: session.transact(("SELECT :amount", {"amount": Decimal("19.90")})),
        lambda: session.start_workflow("w", "sql_script", {"steps": [{"statements": [statement]}]}),
    ):
        with pytest.raises(TypeError, match="pass an int of minor units"):
            resolve(call())


def test_script_binds_parameters_as_a_transaction_does(session: Any, resolve: Resolve) -> None:
    parameters = [2**63 - 1, "19.90", b"\x00\xff", 0.5]
    statement = {"sql": "CREATE TABLE bound AS SELECT ? AS a, ? AS b, ? AS c, ? AS d", "params": parameters}
    resolve(session.start_workflow("w", "sql_script", {"steps": [{"statements": [statement]}]}))
    assert resolve(session.get_workflow("w", wait_s=60)).status == "completed"
    rows = resolve(session.query("SELECT * FROM bound")).results[0].rows
    assert rows == [(2**63 - 1, "19.90", b"\x00\xff", 0.5)]


def test_listing_continues_over_its_pages(client: Any, resolve: Resolve, servers: Servers) -> None:
    prefix = f"{type(client).__name__} & listed/"
    session_ids = [f"{prefix}{index:04}" for index in range(1_001)]

    async def create_sessions() -> None:
        async def create_session(session_id: str) -> None:
            async with semaphore:
                await writer.get_session(session_id).transact("SELECT 1")

        semaphore = asyncio.Semaphore(32)
        async with AsyncClient(servers[0]["url"]) as writer:
            await asyncio.gather(*map(create_session, session_ids))

    resolve(create_sessions())
    assert [status["id"] for status in resolve(client.list_sessions(prefix=prefix))] == session_ids


def test_failed_workflow_is_listed_found_and_retried(client: Any, session: Any, resolve: Resolve) -> None:
    resolve(session.start_workflow("w", "sql_script", {"steps": [{"statements": [{"sql": "SELECT * FROM late"}]}]}))
    failed = resolve(session.get_workflow("w", wait_s=60))
    assert resolve(session.list_workflows(status="failed")) == [failed]
    assert resolve(client.search_workflows(status="failed", prefix=session.id)) == [(session.id, failed)]
    resolve(session.transact("CREATE TABLE late (a)"))
    resolve(session.retry_workflow("w"))
    assert resolve(session.get_workflow("w", wait_s=60)).status == "completed"


def test_snapshot_outlives_its_session(session: Any, resolve: Resolve) -> None:
    resolve(session.transact("CREATE TABLE t AS SELECT 7"))
    snapshot_id = resolve(session.create_snapshot())["snapshot_id"]
    resolve(session.delete())
    assert get_error(resolve, session.get_status)[0] == "not_found"
    assert resolve(session.query_snapshot(snapshot_id, "SELECT * FROM t")).results[0].rows == [(7,)]
    resolve(session.release_snapshot(snapshot_id))
    assert resolve(session.list_snapshots()) == []


def test_session_is_restored_and_released(client: Any, session: Any, resolve: Resolve) -> None:
    resolve(client.set_backup_retention(3600))
    lsn = resolve(session.transact("CREATE TABLE t AS SELECT 1")).lsn
    resolve(session.transact("DELETE FROM t"))
    resolve(session.start_workflow("later", "sql_script", {"steps": [{"signal": "paid"}]}))
    # The second call follows the first within the lag of the servers' sequences.
    for _ in range(2):
        reply = resolve(session.restore(lsn=lsn))
        assert (reply["restored_lsn"], reply["is_held"]) == (lsn, True)
    assert resolve(session.query("SELECT * FROM t")).results[0].rows == [(1,)]
    assert resolve(session.get_held_work())["undone"]["requested_count"] == 1
    assert get_error(resolve, session.release_workflows) == ("invalid_request", "not_committed")
    resolve(session.release_workflows(requested="cancel"))
    assert resolve(session.get_workflow("later")).status == "cancelled"
    resolve(client.set_backup_retention(0))


def test_past_state_is_read_cloned_and_purged(client: Any, session: Any, resolve: Resolve) -> None:
    assert resolve(client.set_backup_retention(3600))["retention_ms"] == 3_600_000
    lsn = resolve(session.transact("CREATE TABLE t AS SELECT 1")).lsn
    resolve(session.transact("DELETE FROM t"))
    time_before_delete = datetime.now(UTC)
    snapshot = resolve(session.create_snapshot(at=time_before_delete))
    assert snapshot["lsn"] == lsn + 1
    resolve(session.delete())
    resolve(session.clone_to(f"{session.id}-copy", lsn=lsn))
    assert resolve(client.get_session(f"{session.id}-copy").query("SELECT * FROM t")).results[0].rows == [(1,)]
    resolve(session.purge())
    assert resolve(session.list_snapshots()) == []
    resolve(client.release_workflows())
    resolve(client.set_backup_retention(0))
    assert resolve(client.get_backup_status())["state"] == "off"


def test_export_is_imported_again_after_a_delete(session: Any, resolve: Resolve, tmp_path: Path) -> None:
    path, query = tmp_path / "ledger.db", "SELECT length(a), substr(a, -16) FROM t"
    create = partial(session.transact, "CREATE TABLE t AS SELECT randomblob(5000000) AS a", key="create")
    assert resolve(create()).lsn == resolve(session.export_database(path))
    expected_rows = resolve(session.query(query)).results[0].rows
    with closing(sqlite3.connect(path)) as database:
        assert database.execute(query).fetchall() == expected_rows
    assert get_error(resolve, lambda: session.import_database(path, "keep")) == ("already_exists", "not_committed")
    for source in (path, path.read_bytes()):
        resolve(session.delete())
        resolve(session.import_database(source, "keep", accept_repeats=True))
        assert resolve(session.get_held_work()) == {"is_held": True, "workflow_count": 0, "targets": []}
        release = partial(session.release_workflows, abandon=["other"])
        assert get_error(resolve, release) == ("invalid_request", "not_committed")
        resolve(session.release_workflows())
        assert not resolve(session.get_status())["is_held"]
        assert resolve(session.query(query)).results[0].rows == expected_rows
        assert resolve(create()).lsn == 1
    for call in (session.import_database, session.export_database):
        with pytest.raises(FileNotFoundError):
            resolve(call(tmp_path / "missing" / "ledger.db"))


@pytest.mark.parametrize("journal_mode", ["wal", "delete"])
def test_file_that_lacks_one_committed_state_is_not_imported(
    session: Any, resolve: Resolve, tmp_path: Path, journal_mode: str
) -> None:
    path = tmp_path / "ledger.db"
    with closing(sqlite3.connect(path, isolation_level=None)) as database:
        database.executescript(f"PRAGMA journal_mode = {journal_mode}; PRAGMA cache_size = 1; CREATE TABLE t (a)")
        database.executescript("BEGIN; INSERT INTO t VALUES (randomblob(500000))")
        with pytest.raises(ValueError, match="VACUUM INTO"):
            resolve(session.import_database(path))
    assert resolve(session.import_database(path)) == 1


def test_file_that_changes_during_its_upload_is_not_imported(
    session: Any, resolve: Resolve, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path, read = tmp_path / "ledger.db", ImportSource.read
    with closing(sqlite3.connect(path)) as database:
        database.execute("CREATE TABLE t AS SELECT randomblob(3000000)")

    def touch_and_read(source: ImportSource, size: int) -> bytes:
        os.utime(path, (0, 0))
        return read(source, size)

    monkeypatch.setattr(ImportSource, "read", touch_and_read)
    with pytest.raises(ValueError, match="changed during the upload"):
        resolve(session.import_database(path))
    assert get_error(resolve, session.get_status)[0] == "not_found"


def test_truncated_export_is_retried_and_leaves_the_target_alone(
    connect: Callable[..., Any], resolve: Resolve, tmp_path: Path
) -> None:
    path = tmp_path / "ledger.db"
    path.write_bytes(b"previous")
    with serve_fixed_reply(b"HTTP/1.1 200 OK\r\nQuirelog-Lsn: 1\r\nContent-Length: 9\r\n\r\nSQL") as (url, requests):
        session = connect(url, retry_timeout_s=2).get_session("a")
        assert get_error(resolve, lambda: session.export_database(path))[0] == "transport"
    assert len(requests) > 1
    assert [file.read_bytes() for file in tmp_path.iterdir()] == [b"previous"]


@pytest.mark.parametrize("suffix", ["-wal", "-journal"])
def test_export_is_refused_beside_the_log_of_an_earlier_file(
    session: Any, resolve: Resolve, tmp_path: Path, suffix: str
) -> None:
    path, log_path = tmp_path / "ledger.db", tmp_path / f"ledger.db{suffix}"
    resolve(session.transact("SELECT 1"))
    log_path.write_bytes(b"pages")
    with pytest.raises(ValueError, match=suffix):
        resolve(session.export_database(path))
    assert list(tmp_path.iterdir()) == [log_path]
    log_path.write_bytes(b"")
    assert resolve(session.export_database(path)) == 1


def test_export_syncs_its_file_before_the_rename_and_its_directory_after(
    session: Any, resolve: Resolve, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    path, syncs = tmp_path / "ledger.db", []
    resolve(session.transact("SELECT 1"))
    monkeypatch.setattr(os, "fsync", lambda descriptor: syncs.append((os.fstat(descriptor), path.exists())))
    resolve(session.export_database(path))
    expected = [(path.stat(), False), (tmp_path.stat(), True)]
    assert [(status.st_ino, status.st_size, is_renamed) for status, is_renamed in syncs] == [
        (status.st_ino, status.st_size, is_renamed) for status, is_renamed in expected
    ]


@pytest.mark.parametrize("is_given", [False, True])
def test_no_step_goes_to_a_url_of_another_cluster(
    connect: Callable[..., Any],
    resolve: Resolve,
    servers: Servers,
    other_cluster_url: str,
    monkeypatch: pytest.MonkeyPatch,
    is_given: bool,
) -> None:
    find_endpoint = Router._find_or_create_endpoint
    # Every advertised URL leads to the other cluster.
    monkeypatch.setattr(
        Router, "_find_or_create_endpoint", lambda router, source, _: find_endpoint(router, source, other_cluster_url)
    )
    client = connect([servers[0]["url"], other_cluster_url] if is_given else servers[0]["url"])
    session = client.get_session(f"{type(client).__name__}-{is_given}")
    assert [resolve(session.transact("SELECT 1")).lsn for _ in range(100)] == list(range(1, 101))
    assert resolve(connect(other_cluster_url).list_sessions()) == []


@pytest.fixture
def requests(monkeypatch: pytest.MonkeyPatch) -> list[Request]:
    """The request of each call, other than those for sequences."""
    recorded: list[Request] = []
    initialize = Call.__init__

    def initialize_and_record(call: Call, *arguments: Any) -> None:
        initialize(call, *arguments)
        recorded.extend([] if call.request.path.endswith("/sequence") else [call.request])

    monkeypatch.setattr(Call, "__init__", initialize_and_record)
    return recorded


def send_copy(url: str, request: Request) -> httpx.Response:
    content = request.upload if isinstance(request.upload, bytes) else request.build_http_body()
    headers = {name.encode(): value for name, value in request.headers.items()}
    return httpx.request(request.method, url + request.path, headers=headers, content=content, timeout=60)


def defer_write(transaction: Any) -> None:
    transaction.defer_statement("CREATE TABLE IF NOT EXISTS t (a)")


async def defer_async_write(transaction: Any) -> None:
    defer_write(transaction)


def test_late_copy_of_any_write_is_refused_by_a_later_incarnation(
    client: Any, resolve: Resolve, servers: Servers, requests: list[Request]
) -> None:
    session, source = (client.get_session(f"{type(client).__name__}-{name}") for name in ("late", "late-source"))
    with closing(sqlite3.connect(":memory:")) as database:
        file = database.execute("CREATE TABLE t (a)").connection.serialize()
    resolve(source.transact("SELECT 1"))
    writes = {
        "transact": lambda: session.transact("SELECT 1"),
        "run_transaction": lambda: session.run_transaction(
            defer_write if isinstance(client, Client) else defer_async_write
        ),
        "migrate": session.migrate,
        "delete": session.delete,
        "purge": session.purge,
        "restore": lambda: session.restore(lsn=1),
        "import_database": lambda: session.import_database(file),
        "release_workflows": session.release_workflows,
        "clone_to": lambda: source.clone_to(session.id),
        "create_snapshot": session.create_snapshot,
        "start_workflow": lambda: session.start_workflow("w", "sql_script", {"steps": []}),
        "signal_workflow": lambda: session.signal_workflow("w", "go"),
        "cancel_workflow": lambda: session.cancel_workflow("w"),
        "resume_workflow": lambda: session.resume_workflow("w"),
        "retry_workflow": lambda: session.retry_workflow("w"),
        "retry_workflow_now": lambda: session.retry_workflow_now("w"),
    }
    # A snapshot's id is never used again, so its release needs no protection. `begin` sends nothing.
    other_prefixes = ("_", "get_", "list_", "query", "export_", "release_snapshot", "begin")
    assert {name for name in dir(type(session)) if not name.startswith(other_prefixes)} == set(writes)
    error_codes = {}
    for name, write in writes.items():
        with suppress(QuirelogError):
            resolve(write())
        request = requests[-1]
        for call in (writes["transact"], session.delete, writes["transact"]):
            resolve(call())
        error_codes[name] = send_copy(servers[0]["url"], request).json().get("code")
    assert error_codes == dict.fromkeys(writes, "session_deleted")


def test_late_copy_of_a_refused_signal_is_refused_but_its_key_stays_free(
    session: Any, resolve: Resolve, servers: Servers, requests: list[Request]
) -> None:
    resolve(session.transact("SELECT 1"))
    with pytest.raises(QuirelogError, match="does not exist"):
        resolve(session.signal_workflow("w", "go", key="approval"))
    refused_request = requests[-1]
    resolve(session.start_workflow("w", "sql_script", {"steps": [{"signal": "go"}]}))
    assert send_copy(servers[0]["url"], refused_request).status_code == 404
    resolve(session.signal_workflow("w", "go", key="approval"))


def test_late_copy_of_a_retention_change_does_not_undo_a_later_one(
    client: Any, resolve: Resolve, servers: Servers, requests: list[Request]
) -> None:
    for retention_s in (0, 60):
        resolve(client.set_backup_retention(retention_s))
    assert [send_copy(servers[0]["url"], request).status_code for request in requests[:2]] == [409, 200]
    assert resolve(client.get_backup_status())["retention_ms"] == 60_000
    resolve(client.set_backup_retention(0))


@pytest.mark.parametrize("is_deleted_during_call", [False, True])
def test_lost_reply_with_an_outdated_sequence_is_not_retried_in_the_next_incarnation(
    connect: Callable[..., Any],
    resolve: Resolve,
    servers: Servers,
    monkeypatch: pytest.MonkeyPatch,
    is_deleted_during_call: bool,
) -> None:
    url, record_response, lost_responses = servers[0]["url"], Router.record_response, []
    session = connect(url).get_session(generate_key())
    path, body = f"{url}/v1/sessions/{session.id}", {"statements": [{"sql": "SELECT 1"}]}

    def recreate_session() -> None:
        httpx.delete(path, timeout=60).raise_for_status()
        httpx.post(f"{path}/transactions", json=body, timeout=60).raise_for_status()

    def lose_first_response(router: Router, attempt: Any, response: Any) -> None:
        if attempt.session_id is not None and not lost_responses:
            lost_responses.append(response)
            if is_deleted_during_call:
                recreate_session()
            raise TransportError(url, ConnectionResetError(), was_connected=True)
        record_response(router, attempt, response)

    httpx.post(f"{path}/transactions", json=body, timeout=60).raise_for_status()
    monkeypatch.setattr(Router, "record_response", lose_first_response)
    monkeypatch.setattr("quirelog.sequences.ShardSequences.get_sequence", lambda *_: 0)
    if not is_deleted_during_call:
        recreate_session()
    assert get_error(resolve, lambda: session.transact("SELECT 1")) == ("session_deleted", "unknown")
    assert resolve(session.get_status())["lsn"] == 1


def test_search_continues_after_an_unreadable_session_and_fails_at_the_end(
    client: Any, resolve: Resolve, monkeypatch: pytest.MonkeyPatch
) -> None:
    problem = {"code": "corrupt_data", "detail": "session a", "retryable": False, "next_cursor": "b"}
    page = {"workflows": [{"session": "b", "id": "w", "name": "close", "status": "failed"}], "next_cursor": None}
    headers, sessions = {"content-type": "application/problem+json"}, []

    def answer_request(request: Request, _: object) -> Response:
        status, body = (200, page) if "cursor=b" in request.path else (500, problem)
        return Response(status, headers, json.dumps(body).encode())

    async def answer_async_request(request: Request, attempt: object) -> Response:
        return answer_request(request, attempt)

    monkeypatch.setattr(client._transport, "_start_attempt", answer_request, raising=False)
    monkeypatch.setattr(client._transport, "_run_attempt", answer_async_request, raising=False)
    monkeypatch.setattr("quirelog.cluster_routes.decode_match", lambda item: sessions.append(item["session"]))
    assert get_error(resolve, client.search_workflows)[0] == "corrupt_data"
    assert sessions == ["b"]


def test_every_attempt_of_a_purge_has_the_sequence(connect: Callable[..., Any], resolve: Resolve) -> None:
    with serve_fixed_reply(b"HTTP/1.1 504 Gateway Timeout\r\n\r\n") as (url, requests):
        session = connect(url, retry_timeout_s=2).get_session("a")
        assert get_error(resolve, session.purge)[1] == "unknown"
    assert len(requests) > 1
    assert all(b"quirelog-bound-sequence: 0" in request for request in requests)


@pytest.mark.parametrize(
    "call",
    [
        lambda client: client.get_session("a").migrate(),
        lambda client: client.get_session("a").create_snapshot(lsn=1),
        lambda client: client.get_session("a").create_snapshot(at="2030-01-31T12:00:00Z"),
        lambda client: client.search_workflows(),
    ],
)
def test_long_running_route_is_exempt_from_the_attempt_timeout(
    connect: Callable[..., Any], resolve: Resolve, monkeypatch: pytest.MonkeyPatch, call: Callable[[Any], Any]
) -> None:
    timeouts_s: list[float] = []
    monkeypatch.setattr(Call, "raise_sequence", lambda self, _: timeouts_s.append(self.request.timeout_s))
    reply = b'HTTP/1.1 200 OK\r\n\r\n{"schema_version": 1, "workflows": [], "next_cursor": null}'
    with serve_fixed_reply(reply) as (url, _):
        resolve(call(connect(url)))
    assert timeouts_s[-1] >= 3600
