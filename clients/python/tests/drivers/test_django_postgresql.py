"""Seeded random expressions, filters, updates and migrations give PostgreSQL's result, or a clear error.

QUIRELOG_TEST_SEED selects other cases.
"""

import json
import os
import random
import re
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from functools import partial
from itertools import product
from typing import Any
from uuid import UUID

import pytest
from books.models import Account, Document, Entry, Invoice
from django.db import (
    DatabaseError,
    DataError,
    IntegrityError,
    ProgrammingError,
    connections,
    migrations,
    models,
    transaction,
)
from django.db.migrations.state import ProjectState
from django.db.models import Avg, Case, Count, F, Func, Max, Min, OuterRef, Q, Subquery, Sum, Value, When, Window
from django.db.models.expressions import RawSQL
from django.db.models.functions import (
    Abs,
    Cast,
    Coalesce,
    Concat,
    Exp,
    Greatest,
    JSONArray,
    JSONObject,
    Lag,
    Left,
    Ln,
    Log,
    Lower,
    Mod,
    NullIf,
    Power,
    Random,
    Right,
    Substr,
)
from postgresql_server import find_program_directory, run_postgresql
from random_expressions import COLUMNS_BY_TYPE, FIELDS_BY_TYPE, ExpressionGenerator, declare_type

from quirelog.django import use_session

SEED = int(os.environ.get("QUIRELOG_TEST_SEED", "1"))
ROW_COUNT = 16
MAX_SQL_LENGTH_PER_OPERATOR = 2_000
# PostgreSQL skips some operands that do not affect the result, and so their errors.
_REFUSAL_PATTERN = "15 digits|division by zero"
ALIASES = ["postgresql", "default"]
TEXTS = [
    *("12", " -7 ", "+3", "007", "1.005", "-.5", "1e3", "1234567890123.45", "12345678901234.56", "9007199254740993"),
    *("9223372036854775808", "1,234.50", "$12.50", "12 EUR", "0x1p", "1e999", "", " ", "soon", "true", "No", "1"),
    *("2028-02-29", "2027-02-29", "2028-02-29 23:59:59.999999", "2028-02-29T09:30", "2028-13-01", "0000-01-01"),
    *(
        "2028-02-29 and later",
        "09:30",
        "23:59:59.5",
        "25:00",
        "9:30",
        "2028-02-29 9:30:01",
        "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11",
    ),
]
COLUMN_FIELDS = {
    **FIELDS_BY_TYPE,
    "coarse decimal": models.DecimalField(max_digits=3, decimal_places=1),
    "boolean": models.BooleanField(),
    "uuid": models.UUIDField(),
    "text": models.TextField(),
}


@pytest.fixture(scope="module")
def databases(django_url: str) -> Iterator[None]:
    if (program_directory := find_program_directory()) is None:
        pytest.skip("install PostgreSQL's server, as .ci/run does")
    with run_postgresql(program_directory) as settings, use_session("postgresql"):
        connections.settings["postgresql"] = {**connections.settings["sqlite"], **settings}
        try:
            generator = ExpressionGenerator(SEED)
            rows = [generator.generate_row() for _ in range(ROW_COUNT)]
            for alias in ALIASES:
                with connections[alias].schema_editor() as editor:
                    for model in (Document, Invoice, Account, Entry):
                        editor.create_model(model)
                for row in rows:
                    Invoice.objects.using(alias).create(**row)
            yield
        finally:
            connections["postgresql"].close()
            del connections["postgresql"], connections.settings["postgresql"]


def are_equal(actual: Any, expected: Any, is_exact: bool) -> bool:
    if isinstance(expected, list | tuple) and isinstance(actual, list | tuple):
        return len(actual) == len(expected) and all(map(partial(are_equal, is_exact=is_exact), actual, expected))
    if type(actual) is not type(expected):
        return False
    # In PostgreSQL, a date plus a duration has no time zone.
    if isinstance(expected, datetime) and expected.tzinfo is None:
        expected = expected.replace(tzinfo=UTC)
    if not is_exact and isinstance(expected, float | Decimal):
        return float(actual) == pytest.approx(float(expected), rel=1e-13)
    # PostgreSQL divides the days and the microseconds of a duration separately.
    if not is_exact and isinstance(expected, timedelta):
        return abs(actual - expected) <= timedelta(microseconds=1)
    return bool(actual == expected)


class Comparison:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.mismatches: list[str] = []

    def run_case(
        self, case: Any, run: Callable[[str], Any], *, is_exact: bool = True, may_refuse: bool = False
    ) -> None:
        """Unless `may_refuse`, `_REFUSAL_PATTERN` has the only reasons to refuse what PostgreSQL computes."""
        outcomes = []
        for alias in ALIASES:
            try:
                outcomes.append(run(alias))
            except DatabaseError as error:
                outcomes.append(error)
        expected, actual = outcomes
        if isinstance(actual, DatabaseError):
            is_expected = isinstance(expected, DatabaseError) or may_refuse or re.search(_REFUSAL_PATTERN, str(actual))
            outcome = "refused" if is_expected and "syntax error" not in str(actual) else "different"
        elif isinstance(expected, ProgrammingError) or "integer out of range" in str(expected):
            # The backend defines more conversions, and all its integers have 64 bits.
            outcome = "undefined"
        else:
            outcome = "equal" if are_equal(actual, expected, is_exact) else "different"
        self.counts[outcome] += 1
        if outcome == "different":
            self.mismatches.append(f"{case}\n  actual   {actual!r}\n  expected {expected!r}")


@contextmanager
def compare_databases(min_equal_fraction: float) -> Iterator[Comparison]:
    yield (comparison := Comparison())
    print(comparison.counts)
    assert not comparison.mismatches, "\n".join(sorted(comparison.mismatches, key=len)[:5])
    assert comparison.counts["equal"] >= min_equal_fraction * comparison.counts.total()


def select_values(expression: Any, alias: str) -> list[Any]:
    return list(Invoice.objects.using(alias).annotate(value=expression).order_by("pk").values_list("value", flat=True))


def update_column(column: str, expression: Any, alias: str) -> Any:
    """Also counts the rows that equal what was read, which fails if the column holds more than Django shows."""
    invoices = Invoice.objects.using(alias)
    with transaction.atomic(alias):
        invoices.update(**{column: expression})
        values = list(invoices.order_by("pk").values_list(column, flat=True))
        match_count = invoices.filter(**{f"{column}__in": values}).count()
        transaction.set_rollback(True, alias)
    return values, match_count


def test_expressions_match(databases: None) -> None:
    generator = ExpressionGenerator(SEED)
    with compare_databases(0.85) as comparison:
        for index in range(1000):
            expression = generator.generate_typed(generator.choose_type(), 1 + index % 3)
            comparison.run_case(expression, partial(select_values, expression))
        for _ in range(200):
            expression = declare_type(*generator.generate_quotient())
            comparison.run_case(expression, partial(select_values, expression), is_exact=False)


def test_aggregates_and_windows_match(databases: None) -> None:
    def aggregate_values(expression: Any, alias: str) -> Any:
        return Invoice.objects.using(alias).aggregate(value=expression)["value"]

    generator = ExpressionGenerator(SEED)
    with compare_databases(0.85) as comparison:
        for _ in range(200):
            type_name = generator.choose_type()
            is_summable = type_name in ("integer", "decimal", "float", "duration")
            function = generator.random.choice([Max, Min, Sum, Avg] if is_summable else [Max, Min])
            operand = generator.generate_typed(type_name, 2)
            window = Window(generator.random.choice([function, Lag])(operand), order_by="pk")
            comparison.run_case(window, partial(select_values, window), is_exact=function is not Avg)
            aggregate = function(operand, filter=generator.generate_condition(1))
            comparison.run_case(aggregate, partial(aggregate_values, aggregate), is_exact=function is not Avg)
        for _ in range(20):
            aggregate = Sum(Abs(generator.generate_typed("decimal", 1)) / Decimal("1.19"))
            comparison.run_case(aggregate, partial(aggregate_values, aggregate), is_exact=False)


def test_filters_match(databases: None) -> None:
    def list_matches(condition: Any, alias: str) -> Any:
        keys = Invoice.objects.using(alias).order_by("pk").values_list("pk", flat=True)
        return list(keys.filter(condition)), list(keys.exclude(condition))

    generator = ExpressionGenerator(SEED)
    with compare_databases(0.85) as comparison:
        for index in range(600):
            condition = generator.generate_condition(index % 3)
            comparison.run_case(condition, partial(list_matches, condition))


def test_set_operations_match(databases: None) -> None:
    def combine_values(name: str, operands: list[Any], alias: str) -> Any:
        first, second = [Invoice.objects.using(alias).annotate(value=operand).values("value") for operand in operands]
        values = [row["value"] for row in getattr(first, name)(second)]
        return len(values), sorted(value for value in values if value is not None)

    generator = ExpressionGenerator(SEED)
    with compare_databases(0.85) as comparison:
        for name, types in product(
            ["union", "intersection", "difference"] * 8, product(["date", "timestamp"], repeat=2)
        ):
            operands = [generator.generate_typed(type_name, generator.random.randrange(2)) for type_name in types]
            comparison.run_case((name, operands), partial(combine_values, name, operands))


def test_updates_match(databases: None) -> None:
    generator = ExpressionGenerator(SEED)
    with compare_databases(0.7) as comparison:
        for index in range(600):
            type_name = generator.choose_type()
            expression = generator.generate_expression(type_name, index % 4)
            column = generator.random.choice(COLUMNS_BY_TYPE[generator.choose_related_type(type_name)])
            comparison.run_case((column, expression), partial(update_column, column, expression))


def test_volatile_updates_give_each_row_its_own_value(databases: None) -> None:
    def count_distinct_values(column: str, expressions: list[Any], alias: str) -> Any:
        values, _ = update_column(column, expressions[ALIASES.index(alias)], alias)
        return len(set(values))

    integer, duration = Cast(Random() * 10**13, models.BigIntegerField()), timedelta(microseconds=1)
    # As a float, PostgreSQL's `random` is below 1. SQLite's is an integer.
    raw_integers = ["(random() * 1e13)::bigint", "random()"]
    cases = [
        ("weight", [Random()] * 2),
        ("weight", [Func(function="random", output_field=models.FloatField())] * 2),
        ("weight", [Func(function="random")] * 2),
        ("cents", [integer] * 2),
        ("cents", [integer * 3 + 1] * 2),
        ("cents", [RawSQL(sql, []) for sql in raw_integers]),
        ("cents", [RawSQL(sql, [], models.BigIntegerField()) for sql in raw_integers]),
        ("cents", [Cast(RawSQL(sql, []), models.BigIntegerField()) for sql in raw_integers]),
        ("amount", [Random() * 10**12] * 2),
        ("term", [integer * duration] * 2),
        ("posted_at", [datetime(2028, 1, 1, tzinfo=UTC) + integer * duration] * 2),
        ("note", [Cast(integer, models.TextField())] * 2),
    ]
    with compare_databases(1) as comparison:
        for column, expressions in cases:
            comparison.run_case((column, expressions), partial(count_distinct_values, column, expressions))


def test_long_chains_match(databases: None) -> None:
    generator = ExpressionGenerator(SEED)
    with compare_databases(1) as comparison:
        for length, type_name, operator in product([6, 12, 24], ["integer", "decimal", "float"], "+-*/"):
            expression = generator.generate_chain(type_name, operator, length)
            assert len(str(Invoice.objects.values_list(expression).query)) < MAX_SQL_LENGTH_PER_OPERATOR * length
            comparison.run_case(expression, partial(select_values, expression))
            column = COLUMNS_BY_TYPE[type_name][0]
            comparison.run_case((column, expression), partial(update_column, column, expression))


def test_products_near_64_bits_match(databases: None) -> None:
    with compare_databases(0.2) as comparison:
        for value, factor, last_factor in product([2**63 - 1, 1 - 2**63, 2**62 - 1, 0, None], [1, -1, 2, 3], [0, 1]):
            expression = Cast(models.Value(value), models.BigIntegerField()) * factor * last_factor + F("cents") * 0
            comparison.run_case(expression, partial(select_values, expression))


def test_text_is_parsed_or_refused(databases: None) -> None:
    def parse_text(text: str, field: Any, alias: str) -> Any:
        invoice = Invoice.objects.using(alias).filter(pk=1)
        invoice.update(note=text)
        return invoice.values_list(Cast("note", field), flat=True).get()

    # The backend reads only ISO 8601, and no duration.
    fields = [field for name, field in COLUMN_FIELDS.items() if name not in ("duration", "coarse decimal")]
    with compare_databases(0.2) as comparison:
        for text, field in product(TEXTS, fields):
            may_refuse = isinstance(field, models.DateField | models.TimeField)
            comparison.run_case((text, field), partial(parse_text, text, field), may_refuse=may_refuse)


def apply_operation(alias: str, state: ProjectState, operation: Any) -> ProjectState:
    migration = migrations.Migration("change", "scratch")
    migration.operations = [operation]
    with connections[alias].schema_editor() as editor:
        return migration.apply(state.clone(), editor)


def migrate_column(old_field: Any, new_field: Any, values: list[Any], alias: str) -> Any:
    fields = [("id", models.BigAutoField(primary_key=True)), ("value", old_field)]
    state = apply_operation(alias, ProjectState(), migrations.CreateModel("Row", fields))
    try:
        for value in values:
            state.apps.get_model("scratch", "Row").objects.using(alias).create(value=value)
        state = apply_operation(alias, state, migrations.AlterField("Row", "value", new_field))
        rows = state.apps.get_model("scratch", "Row").objects.using(alias)
        migrated_values = list(rows.order_by("id").values_list("value", flat=True))
        return migrated_values, rows.filter(value__in=migrated_values).count()
    finally:
        connections[alias].cursor().execute("DROP TABLE scratch_row")


def test_migrations_match(databases: None) -> None:
    def generate_value(type_name: str) -> Any:
        values = {
            "coarse decimal": [Decimal("-2.5"), 7],
            "boolean": [True, False],
            "uuid": [UUID(int=7)],
            "text": TEXTS,
        }
        return (
            generator.random.choice(values[type_name]) if type_name in values else generator.generate_value(type_name)
        )

    def copy_field(type_name: str, **options: Any) -> Any:
        field = COLUMN_FIELDS[type_name]
        return type(field)(**field.deconstruct()[3], **options)

    generator = ExpressionGenerator(SEED)
    type_pairs = [*product(COLUMN_FIELDS, repeat=2), *product(["text"] * 3, COLUMN_FIELDS)]
    with compare_databases(0.2) as comparison:
        for old_type, new_type in type_pairs:
            # Only some types have the same text in both databases.
            if new_type == "text" and old_type in ("float", "duration", "timestamp", "time", "uuid"):
                continue
            values = [None, *(generate_value(old_type) for _ in range(1 if old_type == "text" else 6))]
            default = generator.random.choice([None, generate_value(new_type)])
            options = {"null": True} if default is None else {"default": default}
            run = partial(migrate_column, copy_field(old_type, null=True), copy_field(new_type, **options), values)
            is_temporal = new_type in ("date", "timestamp", "time", "duration")
            may_refuse = is_temporal and old_type in ("text", "time", "duration") and old_type != new_type
            comparison.run_case((old_type, new_type, values, default), run, may_refuse=may_refuse)


def test_functions_match_at_the_ends_of_their_domains(databases: None) -> None:
    key, text = Cast("pk", models.IntegerField()), Value("abcde")
    several_rows = Document.objects.extra(select={"number": "id"}).values("number")
    expressions = [
        *(1 / Power(key * 0.0, -1), 1 / (key * 0.0) ** -1.0, Exp(key * 1000) / Exp(key * 1000)),
        *(Left(text, key - 8), Right(text, key - 8), Substr(text, 2, key - 1), Substr(text, 2, key - 2)),
        *(Left(text, 2), Right(text, 2), Substr(text, 2), Substr(text, 2, Value(None, models.IntegerField()))),
        Concat(~Q(pk__in=[]), text, output_field=models.TextField()),
        Subquery(several_rows, output_field=models.IntegerField()),
    ]
    with compare_databases(0.5) as comparison:
        for expression in expressions:
            comparison.run_case(expression, partial(select_values, expression))


JSON_VALUES = [9, 10, 0.1 + 0.2, 2**70, "Ann", "Ann Lee", "12", "true", "", 'é"', True, None, [1, "2"], {"a": 1}]


def select_own_row(name: str) -> Any:
    return Subquery(Entry.objects.filter(pk=OuterRef("pk")).values(name))


def test_json_values_match(databases: None) -> None:
    def select_json(expression: Any, alias: str) -> Any:
        # `==` does not tell True from 1.
        return repr(list(Entry.objects.using(alias).order_by("pk").values_list(expression, flat=True)))

    def store_json(expression: Any, alias: str) -> Any:
        with transaction.atomic(alias):
            Entry.objects.using(alias).update(details=expression)
            values = select_json(F("details"), alias)
            transaction.set_rollback(True, alias)
        return values

    def count_stored_nulls(expression: Any, alias: str) -> Any:
        with transaction.atomic(alias):
            Entry.objects.using(alias).update(details=expression)
            row_count = Entry.objects.using(alias).filter(details=None).count()
            transaction.set_rollback(True, alias)
        return row_count

    def count_matches(expression: Any, lookup: str, value: Any, alias: str) -> Any:
        entries = Entry.objects.using(alias).filter(pk__lte=3 if lookup in ("gt", "range") else len(JSON_VALUES))
        return entries.alias(value=expression).filter(**{f"value__{lookup}": value}).count()

    def sort_values(expression: Any, keys: list[int], alias: str) -> Any:
        entries = Entry.objects.using(alias).filter(pk__in=keys).annotate(value=expression)
        return list(entries.values_list("value").annotate(Count("pk")).order_by("value"))

    for alias in ALIASES:
        for index, details in enumerate([*({"n": value} for value in JSON_VALUES), {}, None], 1):
            Entry.objects.using(alias).create(pk=index, details=details, is_final=index % 2 == 0)
    keys = [
        select_own_row("details__n"),
        Subquery(Entry.objects.filter(pk=OuterRef("pk")).annotate(value=F("details__n")).values("value")),
        Coalesce("details__n", Value("none", models.JSONField())),
        Case(When(is_final=True, then="details__n"), default=select_own_row("details__n")),
    ]
    largest = Subquery(Entry.objects.filter(pk__lte=3).order_by("-details__n").values("details__n")[:1])
    values = [*keys, F("details__n"), F("details"), select_own_row("details"), largest, Value([1], models.JSONField())]
    containers = [JSONObject(x=member) for member in [*values, F("is_final"), Q(pk=1), JSONArray("details", "pk")]]
    containers += [JSONObject(x=Subquery(Entry.objects.none().values("details")), y=~Q(pk__in=[]))]
    with compare_databases(1) as comparison:
        for expression in [*values, *containers]:
            comparison.run_case(expression, partial(select_json, expression))
            comparison.run_case(("update", expression), partial(store_json, expression))
        comparison.run_case("null", partial(count_stored_nulls, Value(None, models.JSONField())))
        window = Window(Lag("details__n"), order_by="pk")
        comparison.run_case(window, partial(select_json, window))
        for expression in keys:
            constants = [*JSON_VALUES, Value(9, models.JSONField())]
            for condition in [*product(["exact"], constants), ("in", [9, "12", 12]), ("gt", 9), ("range", (9, 10))]:
                comparison.run_case((expression, condition), partial(count_matches, expression, *condition))
        for expression, primary_keys in product([*keys, F("details__n")], [[1, 2, 3], [5, 6, 7]]):
            comparison.run_case(("order", expression), partial(sort_values, expression, primary_keys))


@contextmanager
def create_row_model(alias: str, fields: dict[str, Any], **options: Any) -> Iterator[ProjectState]:
    all_fields = [("id", models.BigAutoField(primary_key=True)), *fields.items()]
    state = apply_operation(alias, ProjectState(), migrations.CreateModel("Row", all_fields, options))
    try:
        yield state
    finally:
        connections[alias].cursor().execute("DROP TABLE scratch_row")


def get_rows(state: ProjectState, alias: str) -> Any:
    return state.apps.get_model("scratch", "Row").objects.using(alias)


def build_generated_field(expression: Any) -> Any:
    return models.GeneratedField(expression=expression, output_field=models.FloatField(), db_persist=True)


ADD_FIELD = migrations.AddField("Row", "added", models.IntegerField(default=0))

# The order of values of different types follows SQLite, so only the first two families are sorted.
JSON_FAMILIES: list[list[Any]] = [
    [0, 1, 5, 9, 10, -2, 0.1 + 0.2],
    ["none", "x", "x y", "12", "5", "true", ""],
    [5, "5", True, "true", [1, 2], "[1,2]", {"v": 1}, "none", 2**70],
]


@contextmanager
def create_json_rows(rows: list[dict[str, Any]], *, has_generated_key: bool = False) -> Iterator[dict[str, Any]]:
    """Yields the manager of each alias."""
    with ExitStack() as stack:
        rows_by_alias = {}
        for alias in ALIASES:
            fields = {name: models.JSONField(null=True) for name in ("details", "fallback")}
            if has_generated_key:
                fields["code"] = models.GeneratedField(
                    expression=F("details__a"), output_field=models.JSONField(), db_persist=True
                )
            rows_by_alias[alias] = get_rows(stack.enter_context(create_row_model(alias, fields)), alias)
            for row in rows:
                rows_by_alias[alias].create(**row)
        yield rows_by_alias


@pytest.mark.parametrize("family_index", range(len(JSON_FAMILIES)))
def test_json_keys_with_defaults_match(databases: None, family_index: int) -> None:
    generator, values, is_sorted = random.Random(SEED), JSON_FAMILIES[family_index], family_index < 2
    choose = generator.choice

    def generate_default() -> Any:
        constant = Value(choose(values), models.JSONField())
        return choose([constant, constant, Coalesce("fallback", constant)])

    def generate_selection(depth: int) -> Any:
        """It is never NULL, whose order follows SQLite."""
        default = generate_selection(depth - 1) if depth else generate_default()
        keys = [F(f"details__{choose('ab')}"), F("fallback")]
        selection = Coalesce(*keys[: choose([1, 1, 2])], default)
        return choose([selection, Case(When(pk__gt=generator.randrange(ROW_COUNT), then=selection), default=default)])

    def list_matches(expression: Any, condition: Any, alias: str) -> Any:
        keys = rows_by_alias[alias].alias(value=expression).order_by("pk").values_list("pk", flat=True)
        return list(keys.filter(condition)), list(keys.exclude(condition))

    def group_values(expression: Any, alias: str) -> Any:
        groups = rows_by_alias[alias].annotate(value=expression).values_list("value").annotate(count=Count("pk"))
        return sorted(map(repr, groups)), groups.count(), sorted(groups.values_list("count", flat=True))

    def sort_rows(expression: Any, order: str, alias: str) -> Any:
        rows = rows_by_alias[alias].annotate(value=expression).order_by(order, "pk")
        return repr(list(rows.values_list("pk", "value"))), list(rows.values_list("pk"))

    def match_subquery(expression: Any, alias: str) -> Any:
        return list_matches(expression, Q(value__in=rows_by_alias[alias].filter(pk__lte=4).values("details__a")), alias)

    def count_stored_values(expression: Any, value: Any, alias: str) -> Any:
        with transaction.atomic(alias):
            rows_by_alias[alias].update(fallback=expression)
            row_count = rows_by_alias[alias].filter(fallback=value).count()
            transaction.set_rollback(True, alias)
        return row_count

    rows = [
        {
            "details": {key: choose(values) for key in "ab" if generator.random() < 0.5},
            "fallback": choose([None, choose(values)]),
        }
        for _ in range(ROW_COUNT)
    ]
    with create_json_rows(rows) as rows_by_alias, compare_databases(1) as comparison:
        for index in range(20):
            expression, other = generate_selection(index % 2), generate_selection(0)
            conditions = [Q(value=choose(values)), Q(value__in=generator.sample(values, 3)), Q(value=other)]
            conditions += [Q(value=generate_default()), Q(value=F("details__b")), Q(details__b=F("value"))]
            if is_sorted:
                conditions += [Q(**{f"value__{choose(['lt', 'gte'])}": bound}) for bound in (choose(values), other)]
                conditions.append(Q(value__range=sorted(generator.sample(values, 2))))
                comparison.run_case(("order", expression), partial(sort_rows, expression, choose(["value", "-value"])))
            for condition in conditions:
                comparison.run_case((expression, condition), partial(list_matches, expression, condition))
            comparison.run_case(("group", expression), partial(group_values, expression))
            comparison.run_case(("subquery", expression), partial(match_subquery, expression))
        for value in values:
            expression = Coalesce("details__absent", Value(value, models.JSONField()))
            comparison.run_case(("update", value), partial(count_stored_values, expression, value))
            for default in (
                expression,
                Coalesce("details__absent", Value(json.dumps(value)), output_field=models.JSONField()),
            ):
                comparison.run_case(default, partial(list_matches, default, Q(value=value)))


@pytest.mark.parametrize("values", [["x", "y", "x y"], ["12", "5", "1e3"], [9, 10, 100]], ids=str)
@pytest.mark.parametrize("stores_bare_values", [False, True])
def test_json_operands_of_different_forms_match(
    databases: None, monkeypatch: pytest.MonkeyPatch, values: list[Any], stores_bare_values: bool
) -> None:
    """With `stores_bare_values`, the generated column is that of a table that release 0.4.0 created."""
    generator, absent_value = random.Random(SEED), Value("absent", models.JSONField())
    operand_builders: dict[str, Callable[[Any], Any]] = {
        "key": lambda rows: F("details__a"),
        "other key": lambda rows: F("details__b"),
        "generated": lambda rows: F("code"),
        "default": lambda rows: Coalesce("details__a", absent_value),
        "subquery": lambda rows: Subquery(rows.filter(pk=OuterRef("pk")).values("details__b")),
        "generated subquery": lambda rows: Subquery(rows.filter(pk=OuterRef("pk")).values("code")),
        "null if": lambda rows: NullIf("details__a", absent_value),
        "generated null if": lambda rows: NullIf("code", absent_value),
        "greatest": lambda rows: Greatest("details__a", "details__b"),
        "partly bare": lambda rows: Coalesce(NullIf("details__a", absent_value), "details__b"),
        "union": lambda rows: Subquery(
            rows.filter(pk=1).values("details__a").union(rows.filter(pk=1).values("details__a"))[:1]
        ),
    }

    def annotate_operands(names: tuple[str, ...], alias: str) -> Any:
        rows = rows_by_alias[alias]
        return rows.annotate(
            **{key: operand_builders[name](rows) for key, name in zip(("lhs", "rhs"), names, strict=False)}
        )

    def list_matches(rows: Any, condition: Q) -> Any:
        keys = rows.values_list("pk", flat=True)
        total = rows.distinct().aggregate(total=Sum("pk", filter=condition))
        return sorted(keys.filter(condition)), sorted(keys.exclude(condition)), total

    def match_operands(names: tuple[str, str], alias: str) -> Any:
        rows = annotate_operands(names, alias)
        first_row = annotate_operands(names, alias).filter(pk=1).values("rhs")
        conditions = [Q(lhs__in=first_row)]
        # Django's `exact` of a key parses the paths in a bare right side as JSON, and fails.
        if names[0] not in ("key", "other key") or names[1] not in ("null if", "greatest", "partly bare", "union"):
            conditions.append(Q(lhs=F("rhs")))
        return [list_matches(rows, condition) for condition in conditions]

    def match_union(column: str, alias: str) -> Any:
        rows = rows_by_alias[alias]
        union = rows.filter(pk=1).values(column).union(rows.filter(pk=2).values(column))
        return list_matches(rows.all(), Q(details__b__in=union))

    def sort_rows(name: str, alias: str) -> Any:
        return list(annotate_operands((name,), alias).order_by("lhs", "pk").values_list("pk"))

    def match_key(condition: Q, alias: str) -> Any:
        rows = annotate_operands(("key",), alias)
        return list_matches(rows, condition), rows.aggregate(row_count=Count("pk", filter=condition))

    def match_previous_key(value: Any, alias: str) -> Any:
        rows = rows_by_alias[alias].annotate(previous=Window(Lag("details__a"), order_by="pk"))
        return sorted(rows.filter(previous=value).values_list("pk"))

    def match_constant_subquery(value: Any, alias: str) -> Any:
        constants = rows_by_alias[alias].values(constant=Value(value, models.JSONField()))
        return list_matches(rows_by_alias[alias].all(), Q(details__a__in=constants))

    def match_plain_column(condition: Q, alias: str) -> Any:
        return list_matches(rows_by_alias[alias].all(), condition)

    if stores_bare_values:
        monkeypatch.setattr("quirelog.django.schema.compile_json_text", lambda compiler, node: compiler.compile(node))
    contents = [
        {"details": {key: generator.choice(values) for key in "ab"}, "fallback": generator.choice(values)}
        for _ in range(ROW_COUNT)
    ]
    with create_json_rows(contents, has_generated_key=True) as rows_by_alias, compare_databases(1) as comparison:
        for names in product(operand_builders, operand_builders):
            comparison.run_case(names, partial(match_operands, names))
        for column in ("details__a", "code"):
            comparison.run_case(("union", column), partial(match_union, column))
        for name in ("default", "null if", "partly bare"):
            comparison.run_case(("order", name), partial(sort_rows, name))
        for value in values:
            for condition in (Q(lhs=value), Q(lhs__in=[value]), Q(lhs__gt=value), Q(details__a__range=(value, value))):
                comparison.run_case(condition, partial(match_key, condition))
            comparison.run_case(("window", value), partial(match_previous_key, value))
            comparison.run_case(("constant subquery", value), partial(match_constant_subquery, value))
        for condition in (Q(fallback=F("details__a")), Q(details__a=F("fallback")), Q(details__a__lt=F("fallback"))):
            comparison.run_case(condition, partial(match_plain_column, condition))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-django-json-values-lose-their-type.md")
@pytest.mark.parametrize(
    ("expression", "condition"),
    [
        (Coalesce("details__a", Value("y", models.JSONField())), Q(value="x")),
        (NullIf("details__a", Value("y", models.JSONField())), Q(value="x")),
        (F("details__a"), Q(value=F("fallback"))),
        (F("details__a"), Q(value__range=("x", "x"))),
    ],
)
def test_known_issue_json_key_of_an_inner_query_equals_json_text(
    databases: None, expression: Any, condition: Q
) -> None:
    with create_json_rows([{"details": {"a": "x"}, "fallback": "x"}]) as rows_by_alias:
        rows = rows_by_alias["default"].annotate(value=expression).distinct()
        assert rows.aggregate(row_count=Count("pk", filter=condition)) == {"row_count": 1}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-django-json-values-lose-their-type.md")
def test_known_issue_json_string_keeps_its_type_in_a_union(databases: None) -> None:
    with create_json_rows([{"details": {"a": "12"}}]) as rows_by_alias:
        values = rows_by_alias["default"].values_list("details__a")
        assert list(values.union(values)) == [("12",)]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-django-json-values-lose-their-type.md")
def test_known_issue_json_column_sorts_numbers_by_value(databases: None) -> None:
    with create_json_rows([{"details": 10}, {"details": 9}]) as rows_by_alias:
        assert list(rows_by_alias["default"].order_by("details").values_list("details", flat=True)) == [9, 10]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-django-json-values-lose-their-type.md")
def test_known_issue_json_default_equals_a_key_in_a_count_of_distinct_values(databases: None) -> None:
    with create_json_rows([{"details": {"a": "x"}}, {"details": {}}]) as rows_by_alias:
        values = rows_by_alias["default"].values(value=Coalesce("details__a", Value("x", models.JSONField())))
        assert values.distinct().count() == 1


@pytest.mark.parametrize("alias", ALIASES)
@pytest.mark.parametrize("stores_bare_values", [False, True])
def test_generated_json_matches_its_key_in_members_and_joins(
    databases: None, monkeypatch: pytest.MonkeyPatch, alias: str, stores_bare_values: bool
) -> None:
    """With `stores_bare_values`, the generated columns are those of a table that release 0.4.0 created."""
    if stores_bare_values:
        monkeypatch.setattr("quirelog.django.schema.compile_json_text", lambda compiler, node: compiler.compile(node))
    default, values = Value("none", models.JSONField()), ["12", "José"]
    expressions = {
        "code": F("details__a"),
        "defaulted": Coalesce("details__a", default),
        "bare": NullIf("details__a", default),
    }
    fields = {
        name: models.GeneratedField(expression=expression, output_field=models.JSONField(), db_persist=True)
        for name, expression in expressions.items()
    }
    fields |= {"details": models.JSONField(), "parent": models.ForeignKey("scratch.Row", models.CASCADE, null=True)}
    with create_row_model(alias, fields) as state:
        rows = get_rows(state, alias).order_by("pk")
        for value in values:
            rows.create(details={"a": value})
        for member in (*expressions, Cast("details__a", models.JSONField())):
            assert list(rows.values_list(JSONArray(member), flat=True)) == [[value] for value in values]
        assert rows.filter(code=F("bare")).count() == 2
        assert rows.filter(code__icontains="osé").count() == 1
        inherited_rows = rows.annotate(inherited=Coalesce("parent__defaulted", "details__a"))
        assert inherited_rows.filter(inherited=F("details__a")).count() == 2


@pytest.mark.parametrize("alias", ALIASES)
def test_generated_json_keeps_its_type(databases: None, alias: str) -> None:
    code = models.GeneratedField(expression=F("details__code"), output_field=models.JSONField(), db_persist=True)
    with create_row_model(alias, {"details": models.JSONField(), "code": code}) as state:
        rows, values = get_rows(state, alias), ["5", 5, "x", True, [1]]
        for value in values:
            rows.create(details={"code": value})
        assert repr(list(rows.order_by("pk").values_list("code", flat=True))) == repr(values)


@pytest.mark.parametrize("alias", ALIASES)
def test_renamed_fields_keep_their_indexes_and_constraints(databases: None, alias: str) -> None:
    fields = {
        "code": models.TextField(),
        "cents": models.IntegerField(),
        "parent": models.ForeignKey("scratch.Row", models.CASCADE, null=True),
        "doubled": build_generated_field(F("cents") * 2 + Coalesce("parent_id", 0)),
    }
    indexes = [
        models.Index(Lower("code").desc(), "parent", name="by_code", condition=Q(cents__gt=0)),
        models.Index(fields=["-cents", "parent"], name="by_cents"),
    ]
    constraints = [
        models.UniqueConstraint(Lower("code"), "cents", name="unique_code", condition=Q(parent=None)),
        models.CheckConstraint(
            condition=Q(cents__gte=0) | Q(cents__lt=Coalesce("parent_id", 0) - 100), name="valid_cents"
        ),
    ]
    with create_row_model(alias, fields, indexes=indexes, constraints=constraints) as state:
        get_rows(state, alias).create(code="a", cents=5)
        for names in [("code", "label"), ("parent", "owner"), ("cents", "amount")]:
            state = apply_operation(alias, state, migrations.RenameField("Row", *names))
        rows = get_rows(apply_operation(alias, state, ADD_FIELD), alias)
        assert list(rows.values_list("label", "amount", "owner", "doubled")) == [("a", 5, None, 10)]
        for amount in (5, -1):
            with pytest.raises(IntegrityError):
                rows.create(label="A", amount=amount)
        names = connections[alias].introspection.get_constraints(connections[alias].cursor(), "scratch_row")
        assert {"by_code", "by_cents"} <= names.keys()


@pytest.mark.parametrize("alias", ALIASES)
@pytest.mark.parametrize(
    "operation",
    [
        migrations.AddField("Row", "magnitude", build_generated_field(Ln("weight"))),
        migrations.AddIndex("Row", models.Index(Ln("weight"), name="by_magnitude")),
        migrations.AddConstraint("Row", models.CheckConstraint(condition=Q(id__gt=Ln("weight")), name="is_small")),
        migrations.AddField("Row", "inverse", build_generated_field(1.0 / F("weight"))),
        migrations.AddConstraint(
            "Row", models.CheckConstraint(condition=Q(id__gte=1.0 / F("weight")), name="is_large")
        ),
    ],
)
def test_schema_refuses_an_argument_outside_the_domain(databases: None, alias: str, operation: Any) -> None:
    with create_row_model(alias, {"weight": models.FloatField()}) as state:
        get_rows(state, alias).create(weight=0)
        with pytest.raises(DataError):
            apply_operation(alias, state, operation)
        get_rows(state, alias).update(weight=1)
        state = apply_operation(alias, apply_operation(alias, state, operation), ADD_FIELD)
        with pytest.raises(DataError):
            get_rows(state, alias).update(weight=0)


@pytest.mark.parametrize(
    "expression",
    [Ln("cents"), Log(10, "cents"), (F("cents") - 1) ** 0.5, 5 / F("cents"), 5 % F("cents"), Mod(5, "cents")],
)
@pytest.mark.parametrize("is_index", [False, True])
def test_table_with_a_row_outside_the_domain_can_be_rebuilt(
    databases: None, monkeypatch: pytest.MonkeyPatch, expression: Any, is_index: bool
) -> None:
    fields = {"cents": models.IntegerField(db_index=True), "magnitude": build_generated_field(expression)}
    indexes = [models.Index(expression, name="by_magnitude")] if is_index else []
    if is_index:
        fields["magnitude"] = models.FloatField(null=True)
    # As release 0.4.0 has created it.
    monkeypatch.setattr(connections["default"], "checks_domains_in_schema", False)
    with create_row_model("default", fields, indexes=indexes) as state:
        monkeypatch.undo()
        get_rows(state, "default").create(cents=0)
        rows = get_rows(apply_operation("default", state, ADD_FIELD), "default")
        assert rows.values_list("magnitude", "added").get() == (None, 0)


def test_table_with_an_unchecked_zero_divisor_can_get_a_constraint(
    databases: None, monkeypatch: pytest.MonkeyPatch
) -> None:
    constraint = models.CheckConstraint(condition=Q(id__lt=50 / F("cents")), name="is_small")
    monkeypatch.setattr(connections["default"], "checks_domains_in_schema", False)
    with create_row_model("default", {"cents": models.IntegerField()}, constraints=[constraint]) as state:
        monkeypatch.undo()
        get_rows(state, "default").create(cents=0)
        operation = migrations.AddConstraint(
            "Row", models.CheckConstraint(condition=Q(cents__gte=0), name="is_positive")
        )
        rows = get_rows(apply_operation("default", apply_operation("default", state, operation), ADD_FIELD), "default")
        with pytest.raises(IntegrityError, match="is_positive"):
            rows.update(id=-99, cents=-1)
