"""Conversions that the comparison with PostgreSQL does not generate, or that PostgreSQL lacks."""

from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from typing import Any
from uuid import UUID

import pytest
from books.models import Document, Entry, Invoice
from django.db import DataError, NotSupportedError, connection, models
from django.db.models import (
    Avg,
    Count,
    Expression,
    ExpressionWrapper,
    F,
    Func,
    Lookup,
    Max,
    OuterRef,
    Q,
    Subquery,
    Sum,
    Value,
    Window,
)
from django.db.models.expressions import RawSQL
from django.db.models.functions import (
    Abs,
    ACos,
    ASin,
    Cast,
    Coalesce,
    Concat,
    JSONObject,
    Ln,
    Log,
    Mod,
    Now,
    Power,
    Replace,
    Round,
    Sqrt,
)

MICROSECONDS_PER_HOUR = 3_600_000_000
HOURS = F("term") / MICROSECONDS_PER_HOUR
ISSUE_DATE = date(2027, 1, 1)
POSTING_TIME = datetime(2027, 1, 5, 9, tzinfo=UTC)


@pytest.fixture
def invoice(ledger: None) -> Invoice:
    with connection.schema_editor() as editor:
        editor.create_model(Document)
        editor.create_model(Invoice)
    dates = {"due_on": ISSUE_DATE, "issued_on": ISSUE_DATE, "posted_at": POSTING_TIME, "term": timedelta(minutes=90)}
    return Invoice.objects.create(cents=1050, quantity=30, rate=Decimal("80.50"), note="1,234.50", **dates)


def build_generated_field(expression: Any, output_field: Any) -> Any:
    return models.GeneratedField(expression=expression, output_field=output_field, db_persist=True)


def add_field(name: str, field: Any) -> Any:
    """Returns the stored value of the new column."""
    field.set_attributes_from_name(name)
    field.model = Invoice
    if field.generated:
        field._query = models.sql.Query(Invoice, alias_cols=False)
    with connection.schema_editor() as editor:
        editor.add_field(Invoice, field)
    return connection.cursor().execute(f"SELECT quote({name}) FROM books_invoice").fetchone()[0]


def test_updates_store_the_type_of_their_column(invoice: Invoice) -> None:
    for column, expression, expected in [
        ("amount", HOURS * F("rate"), Decimal("120.75")),
        ("amount", ExpressionWrapper(F("term") * F("rate") / MICROSECONDS_PER_HOUR, models.DecimalField()), 120.75),
        ("amount", F("term") / timedelta(hours=1) * F("rate"), Decimal("120.75")),
        ("amount", Round(Coalesce(HOURS, 0, output_field=models.DecimalField()), 1), Decimal("1.5")),
        ("amount", F("rate") + "0.25", Decimal("80.75")),
        ("amount", Replace("note", Value(",")), Decimal("1234.50")),
        ("weight", F("term") / 3.6e9, 1.5),
        ("quantity", HOURS * 100, 150),
        ("quantity", F("cents") * Decimal("1.19"), 1250),
        ("quantity", F("cents") * 1.19, 1250),
        ("due_on", F("due_on") + timedelta(30), date(2027, 1, 31)),
        ("paid_on", F("issued_on") + Value(2) * timedelta(days=7), date(2027, 1, 15)),
        ("note", Concat(Value("rate "), "rate"), "rate 80.5000"),
    ]:
        Invoice.objects.update(**{column: expression})
        assert Invoice.objects.values_list(column, flat=True).get(**{column: expected}) == expected, expression


def test_durations_become_numbers_without_rounding(invoice: Invoice) -> None:
    hours = Sum(HOURS, output_field=models.FloatField())
    totals = Invoice.objects.aggregate(hours=hours, end=Max("posted_at") + Avg("term"))
    assert totals == {"hours": 1.5, "end": POSTING_TIME + invoice.term}
    for expression in (
        Window(hours),
        Cast(HOURS, models.FloatField()),
        Round(HOURS, 1, output_field=hours.output_field),
    ):
        assert Invoice.objects.annotate(hours=expression).get().hours == 1.5
    assert Invoice.objects.filter(rate__gt=HOURS * 53, rate__lt=HOURS * 54).exists()


def test_invalid_values_are_not_stored(invoice: Invoice) -> None:
    for column, expression, message in [
        ("amount", F("note"), "must be a number of at most 15 digits, not '1,234.50'"),
        ("amount", Func("note", function="trim", output_field=models.DecimalField()), "must be a number"),
        ("amount", Value("12345678901234.56"), "at most 15 digits"),
        ("amount", F("rate") / (F("quantity") - 30), "division by zero"),
        ("cents", F("cents") % 0, "division by zero"),
        ("cents", F("cents") * 2**62 / 2**62, "exceeds 64 bits"),
        ("cents", F("cents") + (2**63 - 1), "must be an integer"),
        ("cents", RawSQL("cents / 4.0", []), "must be an integer of 64 bits, not 262.5"),
        ("issued_on", RawSQL("issued_on + 30", [], models.DateField()), "must be a date, not 2057"),
    ]:
        with pytest.raises(DataError, match=message):
            Invoice.objects.update(**{column: expression})
    assert Invoice.objects.filter(amount=None, cents=1050, issued_on=ISSUE_DATE).exists()


def test_expressions_without_a_type_are_refused(invoice: Invoice) -> None:
    for column, expression in [
        ("issued_on", F("issued_on") + F("rate")),
        ("issued_on", F("issued_on") + F("posted_at")),
        ("issued_on", F("cents")),
        ("cents", F("issued_on")),
        ("cents", F("cents") + F("note")),
        ("cents", F("cents") + RawSQL("1", [])),
        ("term", F("term") * F("term")),
    ]:
        with pytest.raises(NotSupportedError, match="is not defined for|cannot be converted"):
            Invoice.objects.update(**{column: expression})
    with pytest.raises(NotSupportedError, match="cannot compare values of the types date and integer"):
        Invoice.objects.exclude(Q(issued_on__gt=F("cents"))).delete()


def test_subquery_of_an_update_reads_the_old_rows(invoice: Invoice) -> None:
    for cents in (1, 2):
        Invoice.objects.create(cents=cents)
    previous_cents = Invoice.objects.filter(pk=OuterRef("pk") - 1).values("cents")
    assert Invoice.objects.filter(cents__lt=10).update(cents=Subquery(previous_cents)) == 2
    assert list(Invoice.objects.order_by("pk").values_list("cents", flat=True)) == [1050, 1050, 1]


@pytest.mark.parametrize(
    ("field", "expected"),
    [
        (models.DateField(db_default=Value(POSTING_TIME, models.DateTimeField())), "'2027-01-05'"),
        (models.DecimalField(max_digits=5, decimal_places=2, db_default=Decimal("1.005")), "1.01"),
        (models.IntegerField(db_default=Value(7) * 0.5), "4"),
        (models.TimeField(db_default=Value("9:00")), "'09:00:00'"),
        (models.DateTimeField(db_default=Value("2024-01-01")), "'2024-01-01 00:00:00'"),
        (build_generated_field(Round(F("cents") / 100), models.IntegerField()), "10"),
        (build_generated_field(Round(F("cents"), 1) / 4, models.FloatField()), "262.5"),
        (build_generated_field(HOURS, models.FloatField()), "1.5"),
        (build_generated_field(F("term") / timedelta(hours=1), models.FloatField()), "1.5"),
        (build_generated_field(ExpressionWrapper(F("rate"), models.FloatField()) * 2, models.FloatField()), "161.0"),
        (build_generated_field(Value("2024-01-01T10:00:00.5"), models.DateTimeField()), "'2024-01-01 10:00:00.500000'"),
        (
            models.GeneratedField(
                expression=Abs("rate"),
                output_field=models.DecimalField(max_digits=5, decimal_places=0),
                db_persist=True,
            ),
            "81",
        ),
    ],
)
def test_added_column_has_the_type_of_its_field(invoice: Invoice, field: Any, expected: str) -> None:
    assert add_field("added", field) == expected


def test_current_time_as_the_default_of_a_date_is_a_date(invoice: Invoice) -> None:
    assert date.fromisoformat(add_field("added", models.DateField(db_default=Now())).strip("'"))


def test_unreadable_date_is_not_read_as_none(invoice: Invoice) -> None:
    connection.cursor().execute("UPDATE books_document SET due_on = '2027-01-31 00:00:00'")
    with pytest.raises(DataError, match="'2027-01-31 00:00:00' does not have the date or time format"):
        Invoice.objects.get()


def test_calculations_with_a_quotient_are_rounded(invoice: Invoice) -> None:
    Invoice.objects.update(amount=120)
    Invoice.objects.create(amount=Decimal("4.99"), quantity=7)
    net_amount = F("amount") / Decimal("1.19")
    totals = Invoice.objects.aggregate(net=Round(Sum(net_amount), 2), all=Round(Sum(net_amount * F("quantity")), 2))
    assert totals == {"net": Decimal("105.03"), "all": Decimal("3054.56")}


def test_sum_beyond_64_bits_is_not_read_as_a_float(invoice: Invoice) -> None:
    total = F("cents") + (2**63 - 1)
    for expression in (total, total - 2**62, Coalesce(total, 0), Cast(total, models.BigIntegerField()), Max(total)):
        with pytest.raises(DataError, match="exceeds 64 bits"):
            Invoice.objects.values(total=expression).get()
    assert Invoice.objects.values_list(F("cents") + (2**63 - 1051)).get() == (2**63 - 1,)
    rounded = Func("rate", function="round", output_field=models.IntegerField())
    assert Invoice.objects.values_list(rounded + 1).get() == (82,)


def test_schema_can_use_checked_arithmetic(invoice: Invoice) -> None:
    expression = F("cents") * F("quantity") / F("quantity") % 1000 + Cast(F("cents") * 0.25, models.IntegerField())
    field = models.GeneratedField(expression=expression, output_field=models.IntegerField(), db_persist=True)
    assert add_field("added", field) == "313"
    constraint = models.CheckConstraint(condition=Q(cents__gt=expression), name="exceeds_expression")
    with connection.schema_editor() as editor:
        editor.add_index(Invoice, models.Index(expression, name="by_expression"))
        editor.execute(f"CREATE TABLE checked (cents, quantity, {constraint.constraint_sql(Invoice, editor)})", None)
    connection.cursor().execute("INSERT INTO checked VALUES (1050, 30)")
    with pytest.raises(DataError, match="division by zero"):
        Invoice.objects.update(quantity=0)


def test_default_and_constraint_parse_text_without_the_servers_functions(invoice: Invoice) -> None:
    add_field("added", models.DateTimeField(db_default=Func(template="CURRENT_TIMESTAMP")))
    constraint = models.CheckConstraint(condition=Q(posted_at__gte=Value("2020-01-01")), name="is_recent")
    with connection.schema_editor() as editor:
        editor.execute(f"CREATE TABLE checked (posted_at, {constraint.constraint_sql(Invoice, editor)})", None)
    cursor = connection.cursor()
    cursor.execute("INSERT INTO checked VALUES ('2020-01-01 00:00:00')")
    cursor.execute("INSERT INTO books_invoice (document_ptr_id) VALUES (%s)", [Document.objects.create().pk])
    assert cursor.execute("SELECT count(added) FROM books_invoice").fetchone() == (2,)


@pytest.mark.parametrize("text", ["soon", "2027-02-29", "2027-01-01 24:00", "2027-01-01 09:00+02:00", "2027-01-01 x"])
def test_generated_timestamp_refuses_invalid_text(invoice: Invoice, text: str) -> None:
    Invoice.objects.update(note=None)
    assert add_field("added", build_generated_field(F("note"), models.DateTimeField(null=True))) == "NULL"
    with pytest.raises(DataError, match="must be a date or a time"):
        Invoice.objects.update(note=text)


def test_generated_decimal_stays_within_max_digits(invoice: Invoice) -> None:
    field = build_generated_field(F("cents") * F("quantity"), models.DecimalField(max_digits=8, decimal_places=2))
    assert add_field("added", field) == "31500"
    with pytest.raises(DataError, match="within max_digits=8, not -1050000"):
        Invoice.objects.update(quantity=-1000)


def test_volatile_update_of_a_parents_column_differs_in_each_row(invoice: Invoice) -> None:
    for _ in range(20):
        Invoice.objects.create()
    Invoice.objects.update(due_on=RawSQL("date(2460000 + abs(random() %% 1000000))", [], models.DateField()))
    assert Document.objects.values("due_on").distinct().count() > 10


def test_sql_of_a_repeatedly_scaled_duration_grows_linearly(invoice: Invoice) -> None:
    expression = F("term") * 1.5 * 1.5 * 1.5 * 1.5 * 1.5 * 1.5
    assert len(str(Invoice.objects.values_list(ExpressionWrapper(expression, models.DurationField())).query)) < 12_000


@pytest.mark.parametrize("weight", [0.5, 1.5, -2.5, 0.49999999999999994, 1e-300, 2**51 + 0.5, 2**52 - 0.5, -(2.0**62)])
def test_float_is_rounded_to_the_nearest_even_integer(invoice: Invoice, weight: float) -> None:
    Invoice.objects.update(weight=weight)
    assert Invoice.objects.values_list(Cast("weight", models.BigIntegerField())).get() == (round(weight),)


@pytest.mark.parametrize(
    "wrap_operand",
    [
        lambda operand: Cast(Abs(operand * Decimal("1.5")), models.IntegerField()),
        lambda operand: F("cents") / operand,
        pytest.param(
            lambda operand: operand.bitxor(5),
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bug-django-product-sql-grew-exponentially.md"
            ),
        ),
    ],
)
def test_sql_of_nested_operations_grows_linearly(invoice: Invoice, wrap_operand: Any) -> None:
    expression: Any = F("cents")
    for _ in range(10):
        expression = wrap_operand(expression)
    assert len(str(Invoice.objects.values_list(expression).query)) < 12_000


def test_json_member_that_the_application_extracts_keeps_its_type(ledger: None) -> None:
    Entry.objects.create(details={"code": "12", "lines": [1]})
    members = {
        name: Func("details", Value(f"$.{name}"), function="json_extract", output_field=models.JSONField())
        for name in ("code", "lines")
    }
    assert Entry.objects.values_list(JSONObject(**members), flat=True).get() == {"code": "12", "lines": [1]}


def test_json_member_of_a_condition_that_matches_nothing_is_false(ledger: None) -> None:
    Entry.objects.create(details={})
    container = JSONObject(is_listed=Q(pk__in=[]), is_unlisted=~Q(pk__in=[]))
    assert Entry.objects.values_list(container, flat=True).get() == {"is_listed": False, "is_unlisted": True}


def test_text_literal_takes_the_type_that_it_is_compared_with(invoice: Invoice) -> None:
    Invoice.objects.update(is_paid=True)
    invoices = Invoice.objects.annotate(next_cents=F("cents") + 1, token=Value(UUID(int=7)))
    for condition in (Q(is_paid=Value("true")), Q(next_cents__gt=Value("5")), Q(token=Value(str(UUID(int=7))))):
        assert invoices.filter(condition).count() == 1, condition


@pytest.mark.parametrize(
    ("function", "valid_argument", "expected", "invalid_argument"),
    [
        (Sqrt, 0, 0, -1),
        (Ln, 1, 0, 0),
        (ACos, 1, 0, 2),
        (ASin, 0, 0, -2),
        (lambda value: Log(2, value), 8, 3, -8),
        (lambda value: Log(value / 4.0, 8), 2, -3, 4),
        (lambda value: Power(value, 0.5), 9, 3, -9),
        (lambda value: value**0.5, 9, 3, -9),
        (lambda value: Coalesce(Sqrt(Sqrt(value) - 1), Sqrt(value)), 25, 2, 0),
    ],
)
def test_argument_outside_the_domain_is_refused(
    invoice: Invoice, function: Any, valid_argument: int, expected: float, invalid_argument: int
) -> None:
    Invoice.objects.update(cents=valid_argument, weight=None)
    assert Invoice.objects.values_list(function(F("weight")), flat=True).get() is None
    Invoice.objects.update(weight=function(F("cents")))
    Invoice.objects.update(cents=invalid_argument)
    with pytest.raises(DataError, match="outside its domain"):
        Invoice.objects.update(weight=function(F("cents")))
    assert Invoice.objects.get().weight == pytest.approx(expected)


def test_nested_domain_checks_do_not_double_the_sql(invoice: Invoice) -> None:
    expression: Any = F("cents")
    for _ in range(20):
        expression = Sqrt(expression + 1)
    assert len(str(Invoice.objects.values(root=expression).query)) < 20_000


@pytest.mark.parametrize(
    "use_value",
    [
        lambda rows: Invoice.objects.update(weight=Subquery(rows)),
        lambda rows: Invoice.objects.update(weight=rows),
        lambda rows: Invoice.objects.create(cents=Coalesce(Subquery(rows), 0)),
        lambda rows: Invoice.objects.filter(cents=Subquery(rows)).count(),
        lambda rows: Invoice.objects.filter(cents__in=[Subquery(rows), 7]).count(),
        lambda rows: Invoice.objects.alias(value=Subquery(rows)).filter(value__in=rows).count(),
        lambda rows: list(Invoice.objects.order_by(Subquery(rows))),
        lambda rows: Invoice.objects.aggregate(total=Sum(F("cents") + Subquery(rows))),
    ],
)
def test_subquery_with_several_rows_is_no_value(invoice: Invoice, use_value: Any) -> None:
    Invoice.objects.create(cents=1)
    rows = Invoice.objects.values("cents")
    with pytest.raises(DataError, match="several rows"):
        use_value(rows)
    for single_row in (rows.filter(id=invoice.id), rows.filter(id=-1), rows.order_by("id")[1:2]):
        use_value(single_row)


class NotIn(Lookup):
    def as_sql(self, compiler: Any, connection: Any) -> Any:
        left, left_parameters = self.process_lhs(compiler, connection)
        right, right_parameters = self.process_rhs(compiler, connection)
        return f"{left} NOT IN {right}", [*left_parameters, *right_parameters]


def test_subquery_keeps_its_rows_where_a_set_is_expected(invoice: Invoice) -> None:
    Invoice.objects.create(cents=1)
    rows = Invoice.objects.values("cents")
    for operand in (rows, Subquery(rows), [Subquery(rows)], ExpressionWrapper(Subquery(rows), models.IntegerField())):
        assert Invoice.objects.filter(cents__in=operand).count() == 2
    assert Invoice.objects.filter(NotIn(F("cents"), Subquery(rows))).count() == 0
    assert (
        Invoice.objects.filter(
            Func(Subquery(rows), template="EXISTS %(expressions)s", output_field=models.BooleanField())
        ).count()
        == 2
    )


class AnyRow(Subquery):
    output_field = models.BooleanField()

    def as_sql(self, compiler: Any, connection: Any) -> Any:
        return super().as_sql(compiler, connection, template="EXISTS(%(subquery)s)")


class ContainsOne(Expression):
    def __init__(self, rows: Any) -> None:
        super().__init__(models.BooleanField())
        self.rows = rows

    def get_source_expressions(self) -> list[Any]:
        return [self.rows]

    def set_source_expressions(self, expressions: list[Any]) -> None:
        (self.rows,) = expressions

    def as_sql(self, compiler: Any, connection: Any) -> Any:
        sql, parameters = compiler.compile(self.rows)
        return f"(1 IN {sql})", parameters


def test_expression_class_of_the_application_gets_every_row(invoice: Invoice) -> None:
    Invoice.objects.create(cents=1)
    rows = Invoice.objects.values("cents")
    for condition in (AnyRow(rows), ContainsOne(Subquery(rows))):
        assert Invoice.objects.filter(condition).count() == 2
        with pytest.raises(DataError, match="several rows"):
            Invoice.objects.filter(condition, cents=Subquery(rows)).count()


FUNCTIONS_OF_A_NUMBER = [
    Abs,
    ASin,
    Sqrt,
    Round,
    lambda value: Round(value, 1),
    lambda value: Power(2, value),
    lambda value: Power(value, 2),
    lambda value: Ln(Coalesce(value, 0, output_field=models.FloatField()) + 1),
    lambda value: Mod(value, 7),
    lambda value: Cast(value, models.IntegerField()),
    lambda value: Cast(value, models.FloatField()),
    lambda value: Cast(value, models.DecimalField(max_digits=9, decimal_places=2)),
    lambda value: Round(value, 1) / Abs(Value(2)),
    lambda value: Sqrt(value) / Abs(Value(2)),
    lambda value: Round(value) ** 2,
]


@pytest.mark.parametrize("column", ["cents", "amount", "weight"])
def test_function_of_an_empty_subquery_is_that_of_one_without_a_match(invoice: Invoice, column: str) -> None:
    def compute_results(function: Any, ids: list[int]) -> list[Any]:
        argument = Subquery(Invoice.objects.filter(id__in=ids).values(column))
        value = Coalesce(function(argument), 5, output_field=models.FloatField())
        return [
            Invoice.objects.values_list(value, flat=True).get(),
            Invoice.objects.update(weight=value, rate=function(argument)),
            Invoice.objects.values_list("weight", "rate").get(),
        ]

    for index, function in enumerate(
        [*FUNCTIONS_OF_A_NUMBER, lambda value: Log(2, value), lambda value: Mod(7, value)]
    ):
        assert compute_results(function, []) == compute_results(function, [-1]), index


@pytest.mark.parametrize("aggregate", [Count, Sum])
def test_function_of_an_empty_aggregate_is_that_of_one_without_a_match(invoice: Invoice, aggregate: Any) -> None:
    def compute_total(function: Any, ids: list[int]) -> Any:
        value = Coalesce(function(aggregate("cents", filter=Q(id__in=ids))), 5, output_field=models.FloatField())
        return Invoice.objects.aggregate(total=Sum("cents") + value)["total"]

    for index, function in enumerate(FUNCTIONS_OF_A_NUMBER):
        assert compute_total(function, []) == compute_total(function, [-1]) >= 1050, index


def test_cast_of_a_condition_that_always_holds_is_one(invoice: Invoice) -> None:
    is_included = ExpressionWrapper(~Q(id__in=[]), models.BooleanField())
    assert Invoice.objects.values_list(F("cents") * Cast(is_included, models.IntegerField()), flat=True).get() == 1050


def test_union_of_dates_and_timestamps_keeps_a_part_with_an_empty_subquery(invoice: Invoice) -> None:
    absent_dates = Invoice.objects.values_list(Subquery(Invoice.objects.none().values("issued_on")), flat=True)
    assert set(Invoice.objects.values_list("posted_at", flat=True).union(absent_dates)) == {POSTING_TIME, None}


def test_generated_field_refuses_a_new_argument_outside_the_domain(invoice: Invoice) -> None:
    add_field("magnitude", build_generated_field(Ln("cents"), models.FloatField()))
    with pytest.raises(DataError):
        Invoice.objects.update(cents=0)


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="journal/bug-django-stored-undefined-values.md")
def test_subquery_with_several_rows_is_no_value_in_a_function_of_the_application(invoice: Invoice) -> None:
    Invoice.objects.create(cents=1)
    with pytest.raises(DataError):
        Invoice.objects.update(weight=Func(Subquery(Invoice.objects.values("cents")), function="abs"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-python-django-value-ranges.md")
def test_known_issue_raw_decimal_keeps_its_scale_in_a_text_column(invoice: Invoice) -> None:
    connection.cursor().execute("UPDATE books_invoice SET note = %s", [Decimal("1.50")])
    assert Invoice.objects.get().note == "1.50"
