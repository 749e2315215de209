"""The expressions whose SQL differs from that of Django's SQLite backend. See journal/python-drivers.md.

Each function returns None for an expression that needs no change.
"""

import sys
from copy import copy
from functools import singledispatch
from typing import Any

from django.db import NotSupportedError
from django.db.models import (
    Avg,
    Case,
    DateField,
    DateTimeField,
    ExpressionWrapper,
    Lookup,
    Max,
    Min,
    Subquery,
    Sum,
    Value,
    When,
    Window,
)
from django.db.models.expressions import CombinedExpression, DurationExpression, ExpressionList, TemporalSubtraction
from django.db.models.functions import (
    Cast,
    Coalesce,
    FirstValue,
    Greatest,
    Lag,
    LastValue,
    Lead,
    Least,
    Mod,
    Now,
    NthValue,
    NullIf,
    Random,
    Round,
)

from .operations import Fragment, fill_template
from .type_names import DATE_TYPES, FRACTIONAL_TYPES, INTEGER_TYPE_SUFFIXES, get_type_name

MAX_OPERATOR_COUNT = 16
MICROSECONDS_PER_DAY = 86_400_000_000

_DECIMAL_OPERATORS = frozenset(["+", "-", "*", "/", "%%"])
CONVERSIONS_BY_TYPES: dict[tuple[str | None, str | None], str] = {
    ("DateTimeField", "DateField"): "substr({0}, 1, 10)",
    ("DateTimeField", "TimeField"): "substr({0}, 12)",
    ("DateField", "DateTimeField"): "({0} || ' 00:00:00')",
}


def _join_fragments(template: str, *fragments: Fragment) -> Fragment:
    return template.format(*[sql for sql, _ in fragments]), [value for _, values in fragments for value in values]


def _is_decimal_arithmetic(node: Any) -> bool:
    if not isinstance(node, CombinedExpression) or isinstance(node, DurationExpression):
        return False
    type_names = {get_type_name(node.lhs), get_type_name(node.rhs)}
    return node.connector in _DECIMAL_OPERATORS and "DecimalField" in type_names and "FloatField" not in type_names


def _apply_decimal_operator(compiler: Any, left: Any, operator: str, right: Any) -> Fragment:
    """Takes the operators of `left` into the same call, where intermediate results may have any number of digits."""
    operators, operands = [operator], [right]
    while len(operators) < MAX_OPERATOR_COUNT and _is_decimal_arithmetic(left):
        operators.insert(0, left.connector)
        operands.insert(0, left.rhs)
        left = left.lhs
    steps = "".join(f", '{name}', CAST({{}} AS NUMERIC)" for name in operators)
    # The outer CAST gives the result an affinity, so that it compares as a number with a parameter's text.
    template = f"CAST(quirelog_decimal(CAST({{}} AS NUMERIC){steps}) AS NUMERIC)"
    return _join_fragments(template, *map(compiler.compile, [left, *operands]))


@singledispatch
def compile_expression(node: Any, compiler: Any) -> Fragment | None:
    return None


@compile_expression.register(CombinedExpression)
def _compile_arithmetic(node: Any, compiler: Any) -> Fragment | None:
    type_names = {get_type_name(node.lhs), get_type_name(node.rhs)}
    if isinstance(node, TemporalSubtraction):
        return None
    if node.connector == "#":
        return _compile_xor(compiler.compile(node.lhs), compiler.compile(node.rhs))
    if node.connector == "-" and type_names <= DATE_TYPES:
        operands = compiler.compile(node.lhs), compiler.compile(node.rhs)
        difference: Fragment = compiler.connection.ops.subtract_temporals("DateTimeField", *operands)
        return difference
    if _is_decimal_arithmetic(node):
        return _apply_decimal_operator(compiler, node.lhs, node.connector, node.rhs)
    return None


def _compile_xor(left: Fragment, right: Fragment) -> Fragment:
    return _join_fragments("(({} | {}) - ({} & {}))", left, right, left, right)


@compile_expression.register(DurationExpression)
def _compile_duration_arithmetic(node: Any, compiler: Any) -> Fragment:
    """Exactly one operand is a duration, which is a number of microseconds."""
    is_duration_first = get_type_name(node.lhs) == "DurationField"
    duration, other = (node.lhs, node.rhs) if is_duration_first else (node.rhs, node.lhs)
    operator, other_type = node.connector, get_type_name(other) or "an unknown type"
    operands = compiler.compile(other), compiler.compile(duration)
    if operator == "+" or (operator == "-" and not is_duration_first):
        if other_type in DATE_TYPES:
            timestamp = _join_fragments(f"quirelog_add_microseconds({{}}, {operator}({{}}))", *operands)
            return fill_template(CONVERSIONS_BY_TYPES.get(("DateTimeField", get_type_name(node)), "{0}"), timestamp)
        if other_type == "TimeField":
            offset = f"{operator}({{}}) %% {MICROSECONDS_PER_DAY}"
            return _join_fragments(f"substr(quirelog_add_microseconds('2000-01-01 ' || {{}}, {offset}), 12)", *operands)
    is_number = other_type.endswith(INTEGER_TYPE_SUFFIXES + FRACTIONAL_TYPES)
    if is_number and operator == "*" and not other_type.endswith(FRACTIONAL_TYPES):
        return _join_fragments("({} * {})", *operands)
    if is_number and (operator == "*" or (operator == "/" and is_duration_first)):
        return _join_fragments(f"CAST(round({{}} {operator} CAST({{}} AS REAL)) AS INTEGER)", *reversed(operands))
    raise NotSupportedError(f"operator {operator} cannot combine a duration with {other_type} in this order")


@compile_expression.register(Sum)
@compile_expression.register(Avg)
def _compile_aggregate(node: Any, compiler: Any) -> Fragment | None:
    if get_type_name(node.get_source_expressions()[0]) != "DecimalField":
        return None
    function = "quirelog_decimal_sum" if isinstance(node, Sum) else "quirelog_decimal_avg"
    fragment: Fragment = node.as_sqlite(compiler, compiler.connection, function=function)
    return fragment


@compile_expression.register(Round)
@compile_expression.register(Mod)
def _compile_decimal_function(node: Any, compiler: Any) -> Fragment | None:
    if get_type_name(node) != "DecimalField":
        return None
    left, right = node.get_source_expressions()
    return _apply_decimal_operator(compiler, left, "round" if isinstance(node, Round) else "%%", right)


@compile_expression.register(Cast)
def _compile_cast(node: Any, compiler: Any) -> Fragment | None:
    """SQLite's own casts ignore decimal places, and round times to milliseconds."""
    (source,) = node.get_source_expressions()
    source_type, target_type = get_type_name(source), get_type_name(node)
    if target_type == "DecimalField" and node.output_field.decimal_places is not None:
        return _apply_decimal_operator(compiler, source, "round", Value(node.output_field.decimal_places))
    if template := CONVERSIONS_BY_TYPES.get((source_type, target_type)):
        return fill_template(template, compiler.compile(source))
    if source_type == target_type and target_type in {*DATE_TYPES, "TimeField"}:
        return fill_template("{0}", compiler.compile(source))
    if target_type == "DateTimeField":
        return fill_template("quirelog_add_microseconds({0}, 0)", compiler.compile(source))
    if target_type == "TimeField":
        return fill_template("substr(quirelog_add_microseconds('2000-01-01 ' || {0}, 0), 12)", compiler.compile(source))
    return None


class StoredDecimal(Cast):
    """It also fails beyond the field's `max_digits`, since Django could not read such a row."""


def format_decimal_limit(field: Any) -> str:
    """Returns SQL for the least magnitude that `field` cannot hold."""
    return f"1e{min(field.max_digits - field.decimal_places, sys.float_info.max_10_exp)}"


@compile_expression.register(StoredDecimal)
def _compile_stored_decimal(node: Any, compiler: Any) -> Fragment:
    rounded = compiler.compile(Cast(*node.get_source_expressions(), node.output_field))
    return fill_template(f"quirelog_decimal({{0}}, 'below', {format_decimal_limit(node.output_field)})", rounded)


@compile_expression.register(Random)
def _compile_random(node: Any, compiler: Any) -> Fragment:
    return f"((random() & {2**53 - 1}) / {2**53}.0)", []


@compile_expression.register(ExpressionWrapper)
def _compile_wrapper(node: Any, compiler: Any) -> Fragment | None:
    template = CONVERSIONS_BY_TYPES.get((get_type_name(node.expression), get_type_name(node)))
    return fill_template(template, compiler.compile(node.expression)) if template else None


@compile_expression.register(Now)
def _compile_now(node: Any, compiler: Any) -> Fragment:
    """Timestamps compare as text, and a parameter has six decimal places or none."""
    return "replace(strftime('%%Y-%%m-%%d %%H:%%M:%%f000', 'now'), '.000000', '')", []


@compile_expression.register(Case | Coalesce | Greatest | Least | Max | Min | NullIf)
@compile_expression.register(FirstValue | Lag | LastValue | Lead | NthValue)
def _compile_operand_selection(node: Any, compiler: Any) -> Fragment | None:
    """The value is that of an operand, so each date or timestamp among those must have the node's type."""
    if (type_name := get_type_name(node)) not in DATE_TYPES:
        return None
    converted = _convert_operands(node, DateField() if type_name == "DateField" else DateTimeField())
    fragment: Fragment = getattr(converted, "as_sqlite", converted.as_sql)(compiler, compiler.connection)
    return fragment


def _convert_operands(node: Any, field: Any) -> Any:
    def convert_operand(operand: Any) -> Any:
        if isinstance(operand, When):
            return _convert_operands(operand, field)
        needs_conversion = {get_type_name(operand), field.get_internal_type()} == DATE_TYPES
        return ExpressionWrapper(operand, field) if needs_conversion else operand

    converted = node.copy()
    converted.set_source_expressions(list(map(convert_operand, node.get_source_expressions())))
    return converted


@compile_expression.register(Window)
def _compile_window(node: Any, compiler: Any) -> Fragment | None:
    template = CONVERSIONS_BY_TYPES.get((get_type_name(node.source_expression), get_type_name(node)))
    return fill_template(template, node.as_sql(compiler, compiler.connection)) if template else None


@compile_expression.register(Subquery)
def _compile_subquery(node: Any, compiler: Any) -> Fragment | None:
    """It converts each row, since the operand of `IN` has several."""
    if not (template := CONVERSIONS_BY_TYPES.get((get_type_name(node.query), get_type_name(node)))):
        return None
    query = f"(WITH unconverted(value) AS {{0}} SELECT {template.format('value')} FROM unconverted)"
    return fill_template(query, node.as_sql(compiler, compiler.connection))


@compile_expression.register(Lookup)
def _compile_lookup(node: Any, compiler: Any) -> Fragment | None:
    """As text, a date is less than its own midnight. So a date that is compared with a timestamp becomes one."""
    if not hasattr(node.rhs, "resolve_expression"):
        return None
    is_list = isinstance(node.rhs, ExpressionList)
    operands = [node.lhs, *(node.rhs.get_source_expressions() if is_list else [node.rhs])]
    if set(map(get_type_name, operands)) != DATE_TYPES or (node.lookup_name == "in" and not is_list):
        return None
    left, *right = [ExpressionWrapper(operand, DateTimeField()) for operand in operands]
    lookup = copy(node)
    lookup.lhs, lookup.rhs = left, ExpressionList(*right) if is_list else right[0]
    fragment: Fragment = compiler.compile(lookup)
    return fragment
