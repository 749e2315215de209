"""The Django backend's migrations, transactions and choice of a session."""

import asyncio
import os
import subprocess
import sys
import warnings
from concurrent.futures import ThreadPoolExecutor
from copy import copy
from pathlib import Path

import pytest
from books.models import Account, Entry
from django.contrib.auth.models import User
from django.contrib.contenttypes.models import ContentType
from django.core.management import call_command
from django.core.management.commands import runserver
from django.db import IntegrityError, ProgrammingError, connection, connections, transaction
from django.db.migrations.loader import MigrationLoader
from django.test import AsyncClient, Client, modify_settings
from django.test.utils import CaptureQueriesContext
from django.utils import timezone

import quirelog
from quirelog.django import use_session

LEDGER_NAMES = ["eu/north", "eu/south", "us"]
VIEW_PATHS = ["/sync", "/async", "/sync-stream", "/async-stream"]


def list_names() -> list[str]:
    return list(Account.objects.order_by("id").values_list("name", flat=True))


@pytest.fixture(scope="module")
def projects(django_url: str) -> None:
    for name in LEDGER_NAMES:
        with use_session(name):
            call_command("migrate", run_syncdb=True, verbosity=0)
            Account.objects.create(name=name)


def test_admin_works_after_migrate(projects: None) -> None:
    with use_session("us"):
        User.objects.create_superuser("root", password="secret")
        Entry.objects.create(posted_at=timezone.now(), details={"tags": ["a"]}, scan=memoryview(b"\xff"))
        assert Entry.objects.get(details__tags__0="a").scan == b"\xff"
        assert not [name for name in connection.introspection.table_names() if "quirelog" in name]
    credentials = {"username": "root", "password": "secret"}
    browser = Client(headers={"Ledger": "us"})
    assert browser.post("/admin/login/", credentials).status_code == 302
    assert browser.post("/admin/auth/group/add/", {"name": "clerks"}).status_code == 302
    assert b"clerks" in browser.get("/admin/").content
    assert b"1 entry" in browser.get("/admin/books/entry/").content
    assert browser.get("/admin/", headers={"Ledger": "eu/north"}).status_code == 302


def test_migrations_run_backwards(django_url: str) -> None:
    with use_session("backwards"):
        call_command("migrate", verbosity=0)
        call_command("migrate", "contenttypes", "zero", verbosity=0)
        assert connection.introspection.table_names() == ["django_migrations", "django_session"]


@pytest.mark.parametrize("is_atomic", [True, False])
def test_rebuild_of_a_parent_keeps_its_children(ledger: None, is_atomic: bool) -> None:
    account = Account.objects.create(name="cash")
    account.entry_set.create()
    connection.cursor().execute("CREATE TABLE note AS SELECT 1 WHERE 0")
    connection.cursor().execute("ALTER TABLE note ADD account_id REFERENCES books_account ON DELETE CASCADE")
    connection.cursor().execute("INSERT INTO note VALUES (1, %(id)s)", {"id": account.id})
    old_field = Account._meta.get_field("name")
    new_field = copy(old_field)
    new_field.max_length = 80
    with CaptureQueriesContext(connection) as queries, connection.schema_editor(atomic=is_atomic) as editor:
        editor.alter_field(Account, old_field, new_field)
    assert any("DROP TABLE" in query["sql"] for query in queries)
    assert Entry.objects.get().account.name == "cash"
    assert connection.cursor().execute("SELECT count(*) FROM note").fetchone() == (1,)
    account.delete()
    assert connection.cursor().execute("SELECT count(*) FROM note").fetchone() == (0,)


def test_failed_migration_changes_nothing(ledger: None) -> None:
    with pytest.raises(KeyError), connection.schema_editor() as editor:
        editor.delete_model(Entry)
        raise KeyError
    assert Entry.objects.count() == 0


def test_atomic_blocks_and_savepoints_roll_back(ledger: None) -> None:
    committed: list[str] = []
    with pytest.raises(KeyError), transaction.atomic():
        Account.objects.create(name="outer")
        with transaction.atomic():
            Account.objects.create(name="released")
        transaction.on_commit(lambda: committed.append("outer"))
        raise KeyError
    with transaction.atomic():
        with pytest.raises(IntegrityError), transaction.atomic():
            Account.objects.create(name="inner")
            Account.objects.create(name="inner")
        Account.objects.create(name="kept")
        transaction.on_commit(lambda: committed.append("kept"))
    with pytest.raises(IntegrityError), transaction.atomic():
        Account.objects.create(name="beside an orphan")
        Entry.objects.create(account_id=99)
    Account.objects.create(name="autocommit")
    assert (list_names(), committed) == (["kept", "autocommit"], ["kept"])


def test_manual_transaction_rolls_back(ledger: None) -> None:
    transaction.set_autocommit(False)
    for name, end_transaction in [("lost", transaction.rollback), ("kept", transaction.commit)]:
        Account.objects.create(name=name)
        end_transaction()
    transaction.set_autocommit(True)
    assert list_names() == ["kept"]


def test_atomic_block_that_the_server_ended_commits_nothing(ledger: None) -> None:
    with pytest.raises(IntegrityError), transaction.atomic():
        Account.objects.create(name="first")
        with pytest.raises(IntegrityError), transaction.atomic():
            connection.cursor().execute("INSERT OR ROLLBACK INTO books_account SELECT * FROM books_account")
        transaction.set_rollback(False)
        Account.objects.create(name="second")
    assert list_names() == []


def test_transaction_cannot_span_sessions(ledger: None, projects: None) -> None:
    with pytest.raises(ProgrammingError, match="while a transaction on"), transaction.atomic():
        Account.objects.create(name="source")
        with use_session("us"):
            Account.objects.create(name="target")
    assert list_names() == []


def test_query_without_a_session_is_refused(projects: None) -> None:
    browser = Client()
    assert browser.get("/sync", headers={"Ledger": "us"}).content == b"us"
    with pytest.raises(ProgrammingError, match="no session is selected"):
        browser.get("/sync")


def test_read_does_not_create_a_session(django_url: str) -> None:
    with use_session("absent"):
        assert connection.introspection.table_names() == []
    with quirelog.Client(django_url) as client, pytest.raises(quirelog.QuirelogError, match="not_found"):
        client.get_session("absent").get_status()


def test_content_types_are_cached_for_one_session(projects: None) -> None:
    with use_session("eu/south"):
        ContentType.objects.filter(model="entry").delete()
        ContentType.objects.create(id=999, app_label="books", model="entry")
    for name in LEDGER_NAMES:
        with use_session(name):
            assert (ContentType.objects.get_for_model(Entry).id == 999) == (name == "eu/south")


def test_concurrent_wsgi_requests_see_their_own_sessions(projects: None) -> None:
    def fetch_name(name: str, path: str) -> str:
        try:
            return b"".join(Client().get(path, headers={"Ledger": name})).decode()
        finally:
            connections.close_all()

    names = LEDGER_NAMES * 20
    with ThreadPoolExecutor(4) as threads, warnings.catch_warnings(action="ignore"):
        assert list(threads.map(fetch_name, names, VIEW_PATHS * 15)) == names


def test_concurrent_asgi_requests_see_their_own_sessions(projects: None) -> None:
    async def fetch_name(name: str, path: str) -> str:
        response = await AsyncClient().get(path, headers={"Ledger": name})
        return (b"".join([chunk async for chunk in response]) if response.streaming else response.content).decode()

    async def fetch_names() -> list[str]:
        return await asyncio.gather(*map(fetch_name, names, VIEW_PATHS * 15))

    names = LEDGER_NAMES * 20
    with warnings.catch_warnings(action="ignore"):
        assert asyncio.run(fetch_names()) == names


def test_test_runner_uses_and_deletes_its_own_session(django_url: str) -> None:
    environment = {**os.environ, "BOOKS_URL": django_url, "BOOKS_SESSION": "main"}
    for _ in range(2):
        command = [sys.executable, "-m", "django", "test", "books.runner_checks"]
        result = subprocess.run(command, cwd=Path(__file__).parent, env=environment, capture_output=True, check=False)
        assert result.returncode == 0 and b"Ran 5 tests" in result.stderr, result.stderr.decode()


def test_commands_that_need_no_database_run_without_a_session(django_url: str) -> None:
    with pytest.warns(RuntimeWarning, match="no session is selected"):
        call_command("makemigrations", "contenttypes", dry_run=True, verbosity=0)
    runserver.Command().check_migrations()


def test_historical_models_have_their_own_content_types(projects: None) -> None:
    with use_session("us"):
        historical_model = MigrationLoader(connection).project_state().apps.get_model("contenttypes", "ContentType")
        for model in (ContentType, historical_model):
            assert isinstance(model.objects.get_for_model(Entry), model)


def test_async_stream_works_behind_a_synchronous_middleware(projects: None) -> None:
    async def fetch_name() -> bytes:
        response = await AsyncClient().get("/async-stream", headers={"Ledger": "us"})
        return b"".join([chunk async for chunk in response])

    with modify_settings(MIDDLEWARE={"prepend": "books.urls.forward_request"}):
        assert asyncio.run(fetch_name()) == b"us"
