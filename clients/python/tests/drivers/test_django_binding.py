"""A model instance or a `QuerySet` belongs to its session."""

import importlib
import pickle
import random
import sys
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from books.models import Account, Entry, Note, Voucher
from django.apps import apps
from django.conf import settings
from django.contrib.contenttypes.models import ContentType
from django.db import ProgrammingError, connection
from django.db.models import Prefetch, Subquery, prefetch_related_objects
from django.test import override_settings

from quirelog.django import use_session
from quirelog.django.scope import _isolate_sites

SESSION_IDS = ["acme", "globex"]
ACCOUNT_USES: dict[str, Callable[[Any], Any]] = {
    "save": lambda account: account.save(),
    "save with an alias": lambda account: account.save(using="default"),
    "delete": lambda account: account.delete(using="default"),
    "refresh": lambda account: account.refresh_from_db(using="default"),
    "bulk update": lambda account: Account.objects.bulk_update([account], ["name"]),
    "bulk create": lambda account: Account.objects.bulk_create([account], ignore_conflicts=True),
    "related rows": lambda account: account.entry_set.all().delete(),
    "prefetch": lambda account: prefetch_related_objects([account], "entry_set"),
    "filter": lambda account: Entry.objects.filter(account=account).delete(),
    "filter by a list": lambda account: Entry.objects.filter(account__in=[account]).delete(),
    "new reference": lambda account: Entry.objects.create(account=account),
    "updated reference": lambda account: Entry.objects.update(account=account),
    "unpickled copy": lambda account: pickle.loads(pickle.dumps(account)).save(),
}
QUERYSET_USES: dict[str, Callable[[Any], Any]] = {
    "read": list,
    "count": lambda entries: entries.count(),
    "delete": lambda entries: entries.delete(),
    "update": lambda entries: entries.update(is_final=True),
    "derived delete": lambda entries: entries.filter(is_final=False).delete(),
    "subquery": lambda entries: Entry.objects.filter(id__in=entries).delete(),
    "scalar subquery": lambda entries: Entry.objects.update(amount=Subquery(entries.values("id"))),
    "create": lambda entries: entries.create(),
    "bulk create": lambda entries: entries.bulk_create([Entry()]),
    "bulk update": lambda entries: entries.bulk_update([Entry(id=1, is_final=True)], ["is_final"]),
    "right operand": lambda entries: (Entry.objects.filter(id=9) | entries).delete(),
    "union": lambda entries: list(Entry.objects.union(entries)),
}


def reset_rows() -> None:
    Account.objects.all().delete()
    Entry.objects.all().delete()
    Account.objects.create(id=1, name=connection.get_session_id()).entry_set.create(id=1)


def list_rows() -> list[Any]:
    return [*Account.objects.values_list(), *Entry.objects.values_list()]


@pytest.fixture(scope="module")
def tables(django_url: str) -> None:
    for session_id in SESSION_IDS:
        with use_session(session_id), connection.schema_editor() as editor:
            for model in (Account, Entry, ContentType, Note, Voucher):
                editor.create_model(model)


@pytest.fixture(autouse=True)
def rows(tables: None) -> None:
    for session_id in SESSION_IDS:
        with use_session(session_id):
            reset_rows()


def test_objects_work_only_in_their_session() -> None:
    generator = random.Random(1)
    account_loaders = [Account.objects.get, lambda: Entry.objects.select_related("account").get().account]
    queryset_loaders = [Entry.objects.all, lambda: Account.objects.get().entry_set.filter(id=1)]
    cases = [(load, *item) for load in account_loaders for item in ACCOUNT_USES.items()]
    cases += [(load, *item) for load in queryset_loaders for item in QUERYSET_USES.items()]
    for load, name, use in generator.sample(cases, len(cases)):
        own_id, other_id = generator.sample(SESSION_IDS, 2)
        with use_session(own_id):
            value, other_value = load(), load()
        with use_session(other_id):
            expected_rows = list_rows()
            with pytest.raises(ProgrammingError, match=f"belongs to session '{own_id}', but session '{other_id}'"):
                use(other_value)
            assert list_rows() == expected_rows, name
        with use_session(own_id):
            use(value)
            reset_rows()


def test_lazy_attributes_and_raw_queries_stay_in_their_session() -> None:
    with use_session("acme"):
        entry, raw_entries = Entry.objects.defer("amount").get(), Entry.objects.raw("SELECT * FROM books_entry")
        entries, new_entry = Entry.objects.filter(account=entry.account_id), Entry(account=Account.objects.get())
        related_entries = Entry.objects.filter(account=Account.objects.get())
    with use_session("globex"):
        for use in (lambda: entry.account, lambda: entry.amount, lambda: list(raw_entries), new_entry.save):
            with pytest.raises(ProgrammingError, match="belongs to session 'acme'"):
                use()
        with pytest.raises(ProgrammingError, match="belongs to session 'acme'"):
            related_entries.all().count()
        assert entries.all().get().account.name == "globex"


@pytest.mark.parametrize(
    ("load", "use"),
    [
        (lambda: Entry.objects.get(), lambda entry: Account.objects.get().entry_set.remove(entry)),
        (lambda: Entry.objects.get(), lambda entry: Account.objects.get().entry_set.set(iter([entry]))),
        (lambda: Note.objects.get(), lambda note: Voucher.objects.get().notes.add(note)),
        (lambda: Note.objects.get(), lambda note: Voucher.objects.get().notes.remove(note)),
        (lambda: Note.objects.get(), lambda note: Voucher.objects.get().notes.set(objs=[note])),
        (lambda: Voucher.objects.get(), lambda voucher: Note.objects.create(target=voucher)),
        (lambda: Voucher.objects.get().notes.all(), lambda notes: notes.all().delete()),
    ],
)
def test_relations_refuse_objects_of_another_session(load: Callable[[], Any], use: Callable[[Any], Any]) -> None:
    for session_id in SESSION_IDS:
        with use_session(session_id):
            Voucher.objects.all().delete()
            Voucher.objects.create(id=1).notes.create(id=1)
    with use_session("acme"):
        value = load()
    with use_session("globex"):
        expected_rows = list_rows(), list(Note.objects.values_list())
        with pytest.raises(ProgrammingError, match="belongs to session 'acme'"):
            use(value)
        assert (list_rows(), list(Note.objects.values_list())) == expected_rows
    with use_session("acme"):
        use(value)


@pytest.mark.parametrize("is_raw", [False, True])
def test_rows_of_an_iterator_belong_to_the_session_of_its_query(is_raw: bool) -> None:
    with use_session("acme"):
        Entry.objects.create()
        entries = (Entry.objects.raw("SELECT * FROM books_entry") if is_raw else Entry.objects).iterator()
        next(entries)
    with use_session("globex"):
        entry = next(entries)
        with pytest.raises(ProgrammingError, match="belongs to session 'acme'"):
            entry.save()
    with use_session("acme"):
        entry.save()


def test_thread_cannot_save_to_the_default_session(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setitem(connection.settings_dict, "NAME", "globex")
    with use_session("acme"), ThreadPoolExecutor(1) as threads, pytest.raises(ProgrammingError, match="'acme'"):
        threads.submit(Account.objects.get().save).result()
    account = Account.objects.get()
    with use_session("globex"):
        account.save()


def test_queryset_of_a_module_serves_every_session(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "lazy_views.py").write_text("from books.models import Account\nACCOUNTS = Account.objects.filter(id=1)")
    monkeypatch.syspath_prepend(tmp_path)
    for session_id in SESSION_IDS:
        with use_session(session_id):
            assert importlib.import_module("lazy_views").ACCOUNTS.get().name == session_id
    del sys.modules["lazy_views"]


def test_queryset_of_a_prefetch_serves_every_session() -> None:
    ordered_accounts, ordered_entries = Account.objects.order_by("id"), Entry.objects.order_by("id")
    accounts = Account.objects.prefetch_related(Prefetch("entry_set", ordered_entries))
    entries = Entry.objects.prefetch_related(Prefetch("account", ordered_accounts))
    for session_id in SESSION_IDS:
        with use_session(session_id):
            assert ordered_accounts.get().name == ordered_entries.get().account.name == session_id
            assert entries.get().account.name == session_id
            account = accounts.get()
            assert len(account.entry_set.all()) == 1
            related_entries, entry = account.entry_set.filter(id=1), Entry.objects.get()
    with use_session("acme"):
        for use in (related_entries.delete, lambda: prefetch_related_objects([entry], "account")):
            with pytest.raises(ProgrammingError, match="belongs to session 'globex'"):
                use()


def test_each_session_has_its_own_current_site(django_url: str) -> None:
    with override_settings(INSTALLED_APPS=[*settings.INSTALLED_APPS, "django.contrib.sites"], SITE_ID=1):
        _isolate_sites.cache_clear()
        sites = apps.get_model("sites.Site").objects
        for domain in ("acme.example", "globex.example"):
            with use_session(domain):
                with connection.schema_editor() as editor:
                    editor.create_model(sites.model)
                sites.create(pk=1, domain=domain)
        sites.clear_cache()
        for domain in ("acme.example", "globex.example"):
            with use_session(domain):
                site = sites.get_current()
                assert site.domain == domain and sites.get_current() is site
                site.save()
                assert sites.get_current() is not site
