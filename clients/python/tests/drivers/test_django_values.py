"""Times and decimals on random data, against Django's SQLite backend, or against Python where that one is wrong."""

import random
from collections.abc import Iterator
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import ROUND_HALF_UP, Context, Decimal
from itertools import accumulate
from typing import Any
from zoneinfo import ZoneInfo

import pytest
from books.models import Account, Entry
from django.db import DataError, OperationalError, connection, connections
from django.db.models import (
    Avg,
    CheckConstraint,
    DateField,
    DateTimeField,
    DecimalField,
    DurationField,
    ExpressionWrapper,
    F,
    Max,
    OuterRef,
    Q,
    RowRange,
    StdDev,
    Subquery,
    Sum,
    TimeField,
    Window,
)
from django.db.models.functions import MD5, Cast, Extract, Mod, Round, Trunc, TruncDate, TruncTime

from quirelog.django import use_session

ZONES = [
    UTC,
    timezone(timedelta(hours=-3, minutes=-30)),
    *map(ZoneInfo, ["America/New_York", "Australia/Lord_Howe", "Asia/Kathmandu", "Pacific/Apia", "Etc/GMT-14"]),
]
DATE_PARTS = ["year", "iso_year", "quarter", "month", "week", "week_day", "iso_week_day", "day"]
DATE_UNITS = ["year", "quarter", "month", "week", "day"]
TIME_UNITS = ["hour", "minute", "second"]
# New years, a leap day, and transitions of the zones.
BOUNDARIES = ["2021-01-01", "2024-12-30", "2028-02-29", "2024-03-10T07", "2024-11-03T06", "2011-12-30T10", "1970-01-01"]
CENT = Decimal("0.01")
SQLITE_PRECISION = Context(prec=15, rounding=ROUND_HALF_UP)


def generate_timestamp(generator: random.Random) -> datetime:
    boundary = datetime.fromisoformat(generator.choice(BOUNDARIES)).replace(tzinfo=UTC)
    scale_s = generator.choice([0, 86_400, 86_400 * 365 * 20])
    microseconds = generator.choice([0, -1, 1, 500_000, generator.randrange(10**6)])
    return boundary + timedelta(seconds=generator.randint(0, scale_s), microseconds=microseconds)


@pytest.fixture(scope="module")
def stored_entries(django_url: str) -> list[Entry]:
    generator = random.Random(1)
    entries = [
        Entry(
            id=index,
            amount=generator.randint(-(10 ** (digit_count := generator.randint(1, 9))), 10**digit_count) * CENT,
            rate=Decimal(generator.choice([generator.randint(1, 99_999), 40_000])).scaleb(-4),
            posted_at=generate_timestamp(generator),
            settled_at=generate_timestamp(generator),
            issued_on=generate_timestamp(generator).date(),
            due_on=generate_timestamp(generator).date(),
            opens_at=generate_timestamp(generator).time(),
            closes_at=generate_timestamp(generator).time(),
            term=generate_timestamp(generator) - generate_timestamp(generator),
        )
        for index in range(1, 601)
    ]
    with use_session("values"):
        for alias in connections:
            with connections[alias].schema_editor() as editor:
                editor.create_model(Account)
                editor.create_model(Entry)
            Entry.objects.using(alias).bulk_create([*entries, Entry(id=len(entries) + 1)])
    return entries


@pytest.fixture
def entries(stored_entries: list[Entry]) -> Iterator[list[Entry]]:
    """The database also has a last row of NULLs."""
    with use_session("values"):
        yield stored_entries


def evaluate(expression: Any, alias: str = "default") -> list[Any]:
    return list(Entry.objects.using(alias).order_by("id").annotate(value=expression).values_list("value", flat=True))


def compare_with_sqlite(expressions: list[Any]) -> None:
    for expression in expressions:
        expected = evaluate(expression, "sqlite")
        assert expected[0] is not None, expression
        assert evaluate(expression) == expected, expression
        # A result must also have the text that a parameter has.
        queries = [
            Entry.objects.using(alias).alias(value=expression).filter(value=expected[0]) for alias in connections
        ]
        assert queries[0].count() == queries[1].count(), expression


@pytest.mark.parametrize("zone", ZONES, ids=str)
def test_timestamps_match_sqlite(entries: list[Entry], zone: Any) -> None:
    compare_with_sqlite(
        [
            *[Extract("posted_at", part, tzinfo=zone) for part in DATE_PARTS + TIME_UNITS],
            *[Trunc("posted_at", unit, tzinfo=zone) for unit in DATE_UNITS + TIME_UNITS],
            *[Trunc("posted_at", unit, DateField(), tzinfo=zone) for unit in DATE_UNITS],
            *[Trunc("posted_at", unit, TimeField(), tzinfo=zone) for unit in TIME_UNITS],
            TruncDate("posted_at", tzinfo=zone),
            TruncTime("posted_at", tzinfo=zone),
            Extract(F("posted_at") + timedelta(hours=5), "iso_week_day", tzinfo=zone),
        ]
    )


def test_dates_times_and_durations_match_sqlite(entries: list[Entry]) -> None:
    compare_with_sqlite(
        [
            *[Extract("issued_on", part) for part in DATE_PARTS],
            *[Trunc("issued_on", unit) for unit in DATE_UNITS],
            *[function("opens_at", unit) for unit in TIME_UNITS for function in (Extract, Trunc)],
            F("settled_at") - F("posted_at"),
            F("due_on") - F("issued_on"),
            F("closes_at") - F("opens_at"),
            F("posted_at") + F("term"),
            F("term") + F("posted_at"),
            F("posted_at") - timedelta(microseconds=1) - F("term"),
            ExpressionWrapper(F("term") * 3, DurationField()),
            F("id").bitxor(5),
            Max("posted_at") - Max("settled_at"),
        ]
    )


def test_mixed_time_types_match_python(entries: list[Entry]) -> None:
    def get_midnight(entry: Entry) -> datetime:
        return datetime.combine(entry.issued_on, time(), UTC)

    for expression, compute in [
        (F("issued_on") + F("term"), lambda entry: get_midnight(entry) + entry.term),
        (
            ExpressionWrapper(F("issued_on") + timedelta(30), DateField()),
            lambda entry: entry.issued_on + timedelta(30),
        ),
        (F("posted_at") - F("issued_on"), lambda entry: entry.posted_at - get_midnight(entry)),
        (
            F("opens_at") - F("term"),
            lambda entry: (datetime.combine(date(2000, 1, 1), entry.opens_at) - entry.term).time(),
        ),
        (ExpressionWrapper(F("term") / 7, DurationField()), lambda entry: entry.term / 7),
        (Cast("posted_at", DateField()), lambda entry: entry.posted_at.date()),
        (Cast("posted_at", TimeField()), lambda entry: entry.posted_at.time()),
        (Cast("issued_on", DateTimeField()), get_midnight),
    ]:
        assert evaluate(expression) == [*map(compute, entries), None], expression
    for condition, is_match in [
        (Q(issued_on__gte=F("posted_at")), lambda entry: get_midnight(entry) >= entry.posted_at),
        (Q(issued_on=F("issued_on") + timedelta(0)), lambda _: True),
        (
            Q(issued_on__range=(F("issued_on") + timedelta(0), F("due_on"))),
            lambda entry: entry.issued_on <= entry.due_on,
        ),
    ]:
        assert Entry.objects.filter(condition).count() == sum(map(is_match, entries)), condition


def test_decimal_arithmetic_matches_python(entries: list[Entry]) -> None:
    for expression, compute in [
        (F("amount") + F("rate") - F("amount"), lambda entry: entry.rate),
        (F("amount") * F("rate"), lambda entry: entry.amount * entry.rate),
        (F("amount") / F("rate"), lambda entry: SQLITE_PRECISION.divide(entry.amount, entry.rate)),
        (sum([F("rate")] * 20, F("amount")), lambda entry: entry.amount + 20 * entry.rate),
        (
            Round(F("amount") * F("rate") * Decimal("1.123456"), 2),
            lambda entry: (entry.amount * entry.rate * Decimal("1.123456")).quantize(CENT, ROUND_HALF_UP),
        ),
        (F("rate") / 8, lambda entry: entry.rate / 8),
        (F("amount") % F("rate"), lambda entry: entry.amount % entry.rate),
        (Mod("amount", Decimal("0.05")), lambda entry: entry.amount % Decimal("0.05")),
        (Round(F("amount") * Decimal("0.5"), 2), lambda entry: (entry.amount / 2).quantize(CENT, ROUND_HALF_UP)),
        (Cast("rate", DecimalField(max_digits=4, decimal_places=2)), lambda e: e.rate.quantize(CENT, ROUND_HALF_UP)),
    ]:
        expected = list(map(compute, entries))
        assert evaluate(expression) == [*expected, None], expression
        matches = Entry.objects.alias(value=expression).filter(value__in=expected)
        assert matches.count() == len(entries), expression


def test_decimal_aggregates_match_python(entries: list[Entry]) -> None:
    amounts = [entry.amount for entry in entries]
    assert Entry.objects.aggregate(
        total=Sum("amount"),
        debits=Sum("amount", filter=Q(amount__lt=0)),
        rates=Sum("rate", distinct=True),
        none=Sum("amount", filter=Q(id=0)),
        average=Avg("amount"),
    ) == {
        "total": sum(amounts),
        "debits": sum(amount for amount in amounts if amount < 0),
        "rates": sum({entry.rate for entry in entries}),
        "none": None,
        "average": SQLITE_PRECISION.divide(sum(amounts), len(amounts)),
    }
    assert evaluate(Window(Sum("amount"), order_by="id"))[:-1] == list(accumulate(amounts))
    pairs = Window(Sum("amount"), order_by="id", frame=RowRange(-1, 0))
    assert evaluate(pairs)[1:-1] == [sum(amounts[index : index + 2]) for index in range(len(amounts) - 1)]


def test_balanced_entries_sum_to_zero(ledger: None) -> None:
    """Django's SQLite backend returns 2.8e-17, or 5.6e-17."""
    account = Account.objects.create(name="cash")
    Entry.objects.bulk_create([Entry(account=account, amount=Decimal(text)) for text in ("0.10", "0.20", "-0.30")])
    assert Account.objects.annotate(total=Sum("entry__amount")).get(total=0).total == 0
    totals = Entry.objects.filter(account=OuterRef("pk")).values("account").annotate(total=Sum("amount"))
    assert Account.objects.filter(balance=Subquery(totals.values("total"))).exists()
    assert Entry.objects.all()[:3].aggregate(total=Sum("amount")) == {"total": 0}


def test_columns_store_what_django_reads(ledger: None) -> None:
    entry = Entry.objects.create(amount=Decimal("1.005"), rate=Decimal("0.3333"), issued_on=date(2027, 1, 31))
    assert Entry.objects.filter(amount=Decimal("1.01")).update(amount=F("amount") * F("rate")) == 1
    assert Entry.objects.filter(amount=Decimal("0.34")).update(amount="0.295") == 1
    for _ in range(3):
        assert Entry.objects.filter(amount__gte=Decimal("0.10")).update(amount=F("amount") - Decimal("0.10")) == 1
    assert Entry.objects.filter(amount=0).update(due_on=F("issued_on") + timedelta(30), posted_at=F("issued_on")) == 1
    Entry.objects.update(amount=Decimal("1234567890.12"))
    Entry.objects.update(amount=F("amount") * Decimal("1.123456"))
    assert Entry.objects.get().amount == Decimal("1386982703.56")
    entry.rate = Decimal("0.00005")
    Entry.objects.bulk_update([entry], ["rate"])
    midnight = datetime(2027, 1, 31, tzinfo=UTC)
    assert Entry.objects.filter(due_on=date(2027, 3, 2), posted_at=midnight, rate=Decimal("0.0001")).exists()
    row = connection.cursor().execute("SELECT due_on, is_final, 7 %% %s FROM books_entry", [4]).fetchone()
    assert row == (date(2027, 3, 2), False, 3)


@pytest.mark.parametrize(
    ("name", "new_field", "old_value", "expected"),
    [
        ("rate", DecimalField(max_digits=6, decimal_places=2), Decimal("0.125"), Decimal("0.13")),
        ("posted_at", DateField(), datetime(2027, 1, 31, 23, 59, tzinfo=UTC), "2027-01-31"),
        ("due_on", DateTimeField(), date(2027, 1, 31), "2027-01-31 00:00:00"),
    ],
)
def test_altered_column_converts_its_values(
    ledger: None, name: str, new_field: Any, old_value: Any, expected: Any
) -> None:
    Entry.objects.create(**{name: old_value})
    new_field.set_attributes_from_name(name)
    with connection.schema_editor() as editor:
        editor.alter_field(Entry, Entry._meta.get_field(name), new_field)
    assert connection.cursor().execute(f"SELECT 1 FROM books_entry WHERE {name} = %s", [expected]).fetchall()


def test_what_cannot_be_exact_is_refused(ledger: None) -> None:
    with pytest.raises(DataError, match="15 digits"):
        Account.objects.create(name="large", balance=Decimal("12345678901234567.89"))
    for name in "ab":
        Account.objects.create(name=name, balance=Decimal("9999999999999.99"))
    with pytest.raises(OperationalError, match="15 digits"):
        Account.objects.aggregate(Sum("balance"))
    with pytest.raises(OperationalError, match="15 digits"):
        Account.objects.update(balance=F("balance") + Decimal("0.02"))
    for expression in (MD5("name"), StdDev("balance"), Q(name__regex="a")):
        with pytest.raises(OperationalError, match="no such function"):
            list(Account.objects.annotate(value=expression))
    constraint = CheckConstraint(condition=Q(amount__gt=F("rate") + 1), name="exceeds_rate")
    with pytest.raises(OperationalError, match="unsafe use of quirelog_decimal"), connection.cursor() as cursor:
        cursor.execute(f"CREATE TABLE t (amount, rate, {constraint.constraint_sql(Entry, connection.schema_editor())})")
    assert sorted(account.name for account in Account.objects.order_by("?")) == ["a", "b"]
