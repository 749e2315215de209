"""Random rows of `Invoice`, and random expressions on them that PostgreSQL can type."""

import random
from collections.abc import Callable
from datetime import UTC, date, datetime, timedelta
from decimal import Decimal
from typing import Any

from books.models import Invoice
from django.db import models
from django.db.models import Case, Exists, ExpressionWrapper, F, OuterRef, Q, Subquery, Value, When, lookups
from django.db.models.functions import Abs, Cast, Coalesce, Greatest, Least, NullIf, Round, TruncDate

FIELDS_BY_TYPE = {
    "integer": models.BigIntegerField(),
    "decimal": models.DecimalField(max_digits=15, decimal_places=2),
    "float": models.FloatField(),
    "duration": models.DurationField(),
    "date": models.DateField(),
    "timestamp": models.DateTimeField(),
    "time": models.TimeField(),
}
COLUMNS_BY_TYPE = {
    "integer": ["cents", "quantity"],
    "decimal": ["amount", "rate"],
    "float": ["weight"],
    "duration": ["term"],
    "date": ["issued_on", "paid_on"],
    "timestamp": ["posted_at"],
    "time": ["opens_at"],
}
FAMILIES = [("integer", "decimal", "float"), ("date", "timestamp"), ("duration",), ("time",)]
"""The types that PostgreSQL compares and assigns, in the order of promotion."""

# No quotient of fractions is an operand, since its last digits differ, and a comparison or a cast would magnify that.
_SIGNATURES_BY_TYPE = {
    "integer": [f"integer {operator} integer" for operator in "+-*/%"],
    "decimal": [
        f"{left} {operator} {right}"
        for left, right in [("decimal", "decimal"), ("decimal", "integer"), ("integer", "decimal")]
        for operator in "+-*%"
    ],
    "float": ["float + float", "float - integer", "integer * float", "float * float"],
    "duration": [
        *("duration + duration", "duration - duration", "duration * factor", "factor * duration"),
        *("timestamp - timestamp", "timestamp - date", "date - timestamp", "time - time"),
    ],
    "date": ["date + days", "date - days", "days + date"],
    "timestamp": ["date + duration", "duration + date", "timestamp - duration", "duration + timestamp"],
    "time": ["time + duration", "time - duration"],
}
_OPERATORS: dict[str, Callable[[Any, Any], Any]] = {
    "+": lambda left, right: left + right,
    "-": lambda left, right: left - right,
    "*": lambda left, right: left * right,
    "/": lambda left, right: left / right,
    "%": lambda left, right: left % right,
}
_LOOKUPS = [lookups.Exact, lookups.GreaterThan, lookups.GreaterThanOrEqual, lookups.LessThan, lookups.LessThanOrEqual]


class ExpressionGenerator:
    """Values repeat and lie on halves and midnights, so that comparisons and roundings meet their boundaries."""

    def __init__(self, seed: int) -> None:
        self.random = random.Random(seed)

    def generate_value(self, type_name: str) -> Any:
        choose, randint = self.random.choice, self.random.randint
        day = date(2028, 2, 26) + timedelta(randint(0, 5))
        offset = timedelta(seconds=choose([0, 0, 5400, randint(0, 86_399)]), microseconds=choose([0, 0, 0, 999_996]))
        timestamp = datetime(day.year, day.month, day.day, tzinfo=UTC) + offset
        return {
            "integer": choose([randint(-3, 9), randint(-2000, 2000)]),
            "decimal": Decimal(choose([50 * randint(-9, 9), randint(-9999, 9999)])).scaleb(-2),
            "float": randint(-40, 40) / 4,
            "duration": timedelta(randint(-2, 3)) + offset,
            "date": day,
            "timestamp": timestamp,
            "time": timestamp.time(),
        }[type_name]

    def generate_row(self) -> dict[str, Any]:
        row = {"is_paid": self.random.random() < 0.5}
        for type_name, columns in COLUMNS_BY_TYPE.items():
            row |= {column: self.generate_value(type_name) for column in columns if self.random.random() < 0.9}
        return row

    def choose_type(self) -> str:
        return self.random.choice([*FIELDS_BY_TYPE, "integer", "decimal", "timestamp"])

    def choose_related_type(self, type_name: str) -> str:
        return self.random.choice(next(family for family in FAMILIES if type_name in family))

    def generate_expression(self, type_name: str, depth: int) -> Any:
        if type_name == "days":
            return self.random.choice([F("quantity"), Value(self.random.randint(-40, 40))])
        if type_name == "factor":
            return self.random.choice([F("quantity") % 7, F("weight"), Value(3), Value(Decimal("1.5")), Value(0.25)])
        if depth == 0:
            # A float literal is a decimal in PostgreSQL.
            if self.random.random() < 0.3 and type_name != "float":
                return Value(self.generate_value(type_name))
            return F(self.random.choice(COLUMNS_BY_TYPE[type_name]))
        generators = [self._generate_arithmetic] * 4 + [self._generate_selection, self._generate_function]
        return self.random.choice(generators)(type_name, self.random.randrange(depth), depth - 1)

    def generate_quotient(self) -> tuple[Any, str]:
        """Returns an expression whose last digits may differ, and its type."""
        type_name = self.random.choice(["decimal", "float", "duration"])
        divisor_type = "integer" if type_name == "duration" else self.random.choice(["integer", "decimal", type_name])
        return self.generate_expression(type_name, 1) / self._generate_divisor(divisor_type, 0), type_name

    def generate_chain(self, type_name: str, operator: str, length: int) -> Any:
        """Applies `operator` `length` times, as a loop over rates does. The factors keep the result in range."""
        expression = F(COLUMNS_BY_TYPE[type_name][0])
        for _ in range(length):
            sign = Case(When(is_paid=True, then=Value(-1)), default=Value(1))
            expression = _OPERATORS[operator](
                expression, self.random.choice([sign, sign, Value(2 if operator == "*" else -1)])
            )
            if operator == "*" and self.random.random() < 0.3:
                expression = Coalesce(expression, F(COLUMNS_BY_TYPE[type_name][0]))
        return declare_type(expression, type_name)

    def generate_condition(self, depth: int) -> Any:
        left_type = self.choose_type()
        right_type = self.choose_related_type(left_type)
        if {left_type, right_type} == {"decimal", "float"}:
            right_type = left_type
        left, right = self.generate_typed(left_type, depth), self.generate_typed(right_type, depth)
        form = self.random.randrange(8)
        if form == 0:
            return lookups.In(left, Invoice.objects.annotate(value=right).order_by("pk").values("value")[:4].query)
        if form == 1:
            return lookups.In(left, Subquery(Invoice.objects.annotate(value=right).values("value")))
        if form == 2:
            column = self.random.choice(COLUMNS_BY_TYPE[left_type])
            return Exists(Invoice.objects.annotate(value=right).filter(value=OuterRef(column)))
        if form == 3:
            column = self.random.choice(COLUMNS_BY_TYPE[left_type])
            bounds = [right, self.generate_typed(left_type, 0)]
            return Q(**{f"{column}__{self.random.choice(['in', 'range'])}": bounds})
        return self.random.choice(_LOOKUPS)(left, right)

    def generate_typed(self, type_name: str, depth: int) -> Any:
        """Django needs an `output_field` for what it selects or compares."""
        return declare_type(self.generate_expression(type_name, depth), type_name)

    def _generate_divisor(self, type_name: str, depth: int) -> Any:
        divisor = self.generate_expression(type_name, depth)
        return divisor if self.random.random() < 0.2 else NullIf(divisor, 0)

    def _generate_arithmetic(self, type_name: str, right_depth: int, left_depth: int) -> Any:
        left_type, operator, right_type = self.random.choice(_SIGNATURES_BY_TYPE[type_name]).split()
        generate_right = self._generate_divisor if operator in "/%" else self.generate_expression
        left, right = self.generate_expression(left_type, left_depth), generate_right(right_type, right_depth)
        if "date" in (left_type, right_type) and type_name == "duration":
            # Django takes some timestamps for dates, and then assumes that their difference is a number of days.
            left, right = declare_type(left, left_type), declare_type(right, right_type)
        return _OPERATORS[operator](left, right)

    def _generate_selection(self, type_name: str, right_depth: int, left_depth: int) -> Any:
        lower_type = {"decimal": "integer", "float": "integer", "timestamp": "date"}.get(type_name, type_name)
        other_type = self.random.choice([type_name, lower_type])
        operands = [self.generate_expression(type_name, left_depth), self.generate_expression(other_type, right_depth)]
        self.random.shuffle(operands)
        form = self.random.randrange(3)
        if form == 0:
            return Coalesce(*operands)
        if form == 1:
            case = When(self.generate_condition(right_depth), then=operands[0])
            return Case(case, default=operands[1], output_field=get_output_field(type_name))
        # With a NULL operand, Django documents that these differ between databases.
        operands = [Coalesce(operand, Value(self.generate_value(lower_type))) for operand in operands]
        return self.random.choice([Greatest, Least])(*operands)

    def _generate_function(self, type_name: str, _: int, depth: int) -> Any:
        form, field = self.random.randrange(4), FIELDS_BY_TYPE[type_name]
        if form == 0:
            rows = Invoice.objects.filter(pk=OuterRef("pk")).annotate(value=self.generate_typed(type_name, depth))
            return Subquery(rows.values("value"))
        if form == 1 and type_name in FAMILIES[0]:
            return Abs(self.generate_expression(type_name, depth))
        if form == 2 and type_name == "decimal":
            return Round(self.generate_typed(type_name, depth), self.random.randint(0, 3))
        if form == 2 and type_name == "date":
            return TruncDate(self.generate_typed("timestamp", depth), tzinfo=UTC)
        source_type = {"time": "timestamp", "float": "integer"}.get(type_name) or self.choose_related_type(type_name)
        return Cast(self.generate_expression(source_type, depth), field)


def get_output_field(type_name: str) -> Any:
    return models.DecimalField() if type_name == "decimal" else FIELDS_BY_TYPE[type_name]


def declare_type(expression: Any, type_name: str) -> Any:
    return ExpressionWrapper(expression, get_output_field(type_name))
