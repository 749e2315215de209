"""Expressions with operands of mixed types, and the cleanup after a failure or a disconnection."""

import asyncio
import gc
from collections.abc import AsyncIterator, Iterator
from contextlib import suppress
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal
from typing import Any

import pytest
from asgiref.sync import sync_to_async
from books.models import Account, Entry
from books.urls import HeaderSessionRouter
from django.db import DatabaseError, DataError, OperationalError, connection, transaction
from django.db.models import (
    Case,
    DateField,
    DateTimeField,
    DecimalField,
    DurationField,
    ExpressionWrapper,
    F,
    Max,
    OuterRef,
    Q,
    Subquery,
    Sum,
    TimeField,
    Value,
    When,
    Window,
)
from django.db.models.functions import Coalesce, Greatest, Now, Round
from django.http import StreamingHttpResponse
from django.test import RequestFactory

from quirelog.django import use_session

ISSUE_DATE = date(2027, 1, 31)
DUE_DATE = date(2027, 3, 2)
# Django's type for a date plus a duration is `DateTimeField`.
DEFAULT_DUE_DATE = F("issued_on") + timedelta(30)


def alter_field(model: Any, name: str, new_field: Any) -> None:
    new_field.set_attributes_from_name(name)
    with connection.schema_editor() as editor:
        editor.alter_field(model, model._meta.get_field(name), new_field)


def check_value(expression: Any, expected: Any) -> None:
    entries = Entry.objects.annotate(value=expression)
    assert list(entries.values_list("value", flat=True)) == [expected]
    assert entries.filter(value=expected).exists()


@pytest.mark.parametrize(
    "expression",
    [
        Sum(Coalesce("amount", 0), output_field=DecimalField()),
        Sum(Coalesce("amount", 0), filter=Q(is_final=False), output_field=DecimalField()),
        Sum(Coalesce("amount", 0) * 3, output_field=DecimalField()),
        ExpressionWrapper(Coalesce(Max("amount"), 0) * 3 - Coalesce(Max("rate"), 0), DecimalField()),
    ],
)
def test_decimals_mixed_with_integers_are_exact(ledger: None, expression: Any) -> None:
    amounts = map(Decimal, ["0.10", "0.20", "-0.30"])
    Entry.objects.bulk_create([Entry(amount=amount, rate=Decimal("0.6")) for amount in amounts])
    assert Entry.objects.aggregate(total=expression) == {"total": 0}


def test_quotient_of_a_decimal_mixed_with_an_integer_keeps_its_fraction(ledger: None) -> None:
    Entry.objects.create(amount=10)
    check_value(Round(Coalesce("amount", 0) / 4, 2, output_field=DecimalField()), Decimal("2.5"))
    Entry.objects.update(amount=Coalesce("amount", 0) / 4)
    assert Entry.objects.get().amount == Decimal("2.50")


@pytest.mark.parametrize(
    "expression",
    [
        Coalesce("due_on", DEFAULT_DUE_DATE, output_field=DateField()),
        Greatest("issued_on", DEFAULT_DUE_DATE, output_field=DateField()),
        Case(When(is_final=False, then=DEFAULT_DUE_DATE), output_field=DateField()),
        Case(When(is_final=True, then="due_on"), default=DEFAULT_DUE_DATE, output_field=DateField()),
        ExpressionWrapper(Coalesce("due_on", DEFAULT_DUE_DATE), DateField()),
        Max(DEFAULT_DUE_DATE, output_field=DateField()),
        Window(Max(DEFAULT_DUE_DATE, output_field=DateField())),
        Window(Max(DEFAULT_DUE_DATE), output_field=DateField()),
        Subquery(Entry.objects.values(day=DEFAULT_DUE_DATE), output_field=DateField()),
    ],
)
def test_timestamp_declared_as_a_date_is_a_date(ledger: None, expression: Any) -> None:
    Entry.objects.create(issued_on=ISSUE_DATE)
    check_value(expression, DUE_DATE)


def test_converted_subquery_keeps_its_rows_and_correlation(ledger: None) -> None:
    Entry.objects.bulk_create([Entry(issued_on=ISSUE_DATE + timedelta(30 * index)) for index in range(3)])
    due_dates = Entry.objects.values(day=DEFAULT_DUE_DATE)
    assert Entry.objects.filter(issued_on__in=Subquery(due_dates, output_field=DateField())).count() == 2
    Entry.objects.update(due_on=Subquery(due_dates.filter(id=OuterRef("id")), output_field=DateField()))
    assert [entry.due_on - entry.issued_on for entry in Entry.objects.all()] == [timedelta(30)] * 3


def test_date_mixed_with_a_timestamp_is_its_midnight(ledger: None) -> None:
    Entry.objects.create(issued_on=ISSUE_DATE, settled_at=datetime(2027, 2, 1, 6, tzinfo=UTC))
    midnight = datetime(2027, 1, 31, tzinfo=UTC)
    check_value(Coalesce("posted_at", "issued_on", output_field=DateTimeField()), midnight)
    age = ExpressionWrapper(F("settled_at") - Coalesce("posted_at", "issued_on"), DurationField())
    check_value(age, timedelta(hours=30))
    assert Entry.objects.update(posted_at=Coalesce("posted_at", "issued_on")) == 1
    assert Entry.objects.filter(posted_at=midnight).exists()


def test_update_stores_no_time_of_day_in_a_date_column(ledger: None) -> None:
    entry = Entry.objects.create(issued_on=ISSUE_DATE)
    Entry.objects.update(due_on=Coalesce("due_on", DEFAULT_DUE_DATE))
    assert Entry.objects.get().due_on == DUE_DATE
    entry.due_on = DEFAULT_DUE_DATE
    Entry.objects.bulk_update([entry], ["due_on"])
    assert Entry.objects.get().due_on == DUE_DATE


def test_timestamp_stored_in_a_time_column_is_its_time_of_day(ledger: None) -> None:
    Entry.objects.create(posted_at=datetime(2027, 1, 31, 23, 59, 59, 999_999, UTC))
    Entry.objects.update(opens_at=F("posted_at"))
    alter_field(Entry, "posted_at", TimeField())
    rows = connection.cursor().execute("SELECT opens_at, posted_at FROM books_entry").fetchall()
    assert rows == [(time.max, time.max)]


def test_migration_to_a_decimal_column_rounds_or_fails(ledger: None) -> None:
    field = DecimalField(max_digits=19, decimal_places=2, default=Decimal("1.005"))
    for name in ("2.005", "12345678901234567.89"):
        Account.objects.create(name=name)
    with pytest.raises(DataError, match="15 digits"):
        alter_field(Account, "name", field)
    Account.objects.filter(name="12345678901234567.89").update(name="3")
    alter_field(Account, "name", field)
    assert connection.cursor().execute("SELECT name FROM books_account ORDER BY id").fetchall() == [(2.01,), (3,)]

    Entry.objects.create()
    field = field.clone()
    field.set_attributes_from_name("fee")
    with connection.schema_editor() as editor:
        editor.add_field(Entry, field)
    assert connection.cursor().execute("SELECT fee FROM books_entry").fetchall() == [(1.01,)]


def test_decimal_parameter_compares_as_a_number_in_raw_sql(ledger: None) -> None:
    Entry.objects.create(amount=10)
    cursor = connection.cursor().execute("SELECT sum(amount) > %s FROM books_entry", [Decimal("9.99")])
    assert cursor.fetchall() == [(1,)]


def test_value_beyond_max_digits_is_refused(ledger: None) -> None:
    """Django could not read the row."""
    Entry.objects.create(rate=Decimal("-99.99994"))
    with pytest.raises(DataError, match="max_digits=6"):
        Entry.objects.create(rate=Decimal("99.99995"))
    with pytest.raises(DataError, match="max_digits=6"):
        Entry.objects.update(rate=-100)
    assert Entry.objects.get().rate == Decimal("-99.9999")


@pytest.mark.parametrize("expression", [F("rate") + 1, F("rate") - 199, F("rate") + Decimal("0.99995")])
def test_expression_beyond_max_digits_is_refused(ledger: None, expression: Any) -> None:
    Entry.objects.create(rate=99)
    with pytest.raises(DatabaseError, match="must be below 100"):
        Entry.objects.update(rate=expression)
    Entry.objects.update(rate=F("rate") + Decimal("0.99994"))
    assert Entry.objects.get().rate == Decimal("99.9999")


def test_insert_and_migration_beyond_max_digits_are_refused(ledger: None) -> None:
    with pytest.raises(DatabaseError, match="must be below 100"):
        Entry.objects.create(rate=Value(Decimal(50)) * 2)
    Entry.objects.create(rate=10)
    with pytest.raises(DatabaseError, match="must be below 10"):
        alter_field(Entry, "rate", DecimalField(max_digits=3, decimal_places=2, null=True))
    assert Entry.objects.get().rate == 10


def test_last_day_converts_to_a_time_zone(ledger: None) -> None:
    Entry.objects.create(settled_at=datetime(9999, 12, 31, 12, tzinfo=UTC))
    assert Entry.objects.filter(settled_at__date=date.max).exists()


def test_stored_current_time_equals_its_parameter(ledger: None) -> None:
    posted_at = Entry.objects.get(id=Entry.objects.create(posted_at=Now()).id).posted_at
    assert Entry.objects.filter(posted_at=posted_at).exists()


@pytest.mark.parametrize("sql", ["SELECT 1", None])
def test_lost_transaction_fails_the_block_that_caught_its_error(ledger: None, sql: str | None) -> None:
    """Without `sql`, the rollback to the savepoint is the first statement after the loss."""
    with pytest.raises(OperationalError, match="transaction_lost"), transaction.atomic():
        Account.objects.create(name="debited")
        with suppress(DatabaseError, KeyError), transaction.atomic():
            # A failover has the same effect: the server no longer has the transaction.
            state = connection.connection._transaction
            rollback = state._build_operation({"end": "rollback"}, None, None, can_commit=False)
            state._transport.run_operation(state._session_id, rollback)
            if sql:
                connection.cursor().execute(sql)
            raise KeyError
    assert not Account.objects.exists()


@pytest.mark.parametrize("failure", ["orphan", "deferred statement", "ended transaction"])
def test_failed_migration_restores_the_connection(ledger: None, failure: str) -> None:
    try:
        with pytest.raises(DatabaseError), connection.schema_editor() as editor:
            Account.objects.create(name="migrated")
            if failure == "orphan":
                Entry.objects.create(account_id=99)
            elif failure == "deferred statement":
                editor.deferred_sql.append("CREATE INDEX absent_id ON absent (id)")
            else:
                editor.execute("INSERT OR ROLLBACK INTO books_account SELECT * FROM books_account")
        assert not connection.in_atomic_block
        assert not Account.objects.exists()
        assert connection.cursor().execute("PRAGMA foreign_keys").fetchone() == (1,)
    finally:
        connection.close()
        connection.connect()


def test_closed_streaming_response_cleans_up_in_its_session(ledger: None, request: pytest.FixtureRequest) -> None:
    def generate_chunks() -> Iterator[str]:
        try:
            yield "first"
        finally:
            Account.objects.create(name="cleanup")

    router = HeaderSessionRouter(lambda _: StreamingHttpResponse(generate_chunks()))
    with use_session("another"):
        response = router(RequestFactory().get("/", headers={"Ledger": request.node.name}))
        assert next(iter(response)) == b"first"
        response.close()
    assert Account.objects.get().name == "cleanup"


def test_closed_async_streaming_response_cleans_up_in_its_session(ledger: None, request: pytest.FixtureRequest) -> None:
    async def disconnect_after_first_chunk() -> None:
        cleanup_event = asyncio.Event()

        async def generate_chunks() -> AsyncIterator[str]:
            try:
                yield "first"
            finally:
                with suppress(DatabaseError):
                    await Account.objects.acreate(name="cleanup")
                cleanup_event.set()

        async def get_response(_: Any) -> StreamingHttpResponse:
            return StreamingHttpResponse(generate_chunks())

        response = await HeaderSessionRouter(get_response)(RequestFactory().get("/", headers={"Ledger": session_id}))
        assert await anext(aiter(response)) == b"first"
        await sync_to_async(response.close)()
        del response
        # The event loop closes an abandoned generator in the context that collects it, one wrapper in each round.
        for _ in range(10):
            gc.collect()
            await asyncio.sleep(0)
        await asyncio.wait_for(cleanup_event.wait(), 60)

    session_id = request.node.name
    with use_session("another"):
        asyncio.run(disconnect_after_first_chunk())
    assert Account.objects.get().name == "cleanup"
