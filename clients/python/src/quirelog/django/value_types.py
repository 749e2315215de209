"""The type of the values that an expression's SQL yields, by PostgreSQL's rules. None is an unknown type.

Django's `output_field` is not enough: it is absent for mixed operands, and a declared one converts nothing.
"""

from collections.abc import Callable, Iterable
from enum import StrEnum
from typing import Any

from django.core.exceptions import FieldError
from django.db import NotSupportedError, models
from django.db.models import functions
from django.db.models.expressions import Col, CombinedExpression, DatabaseDefault, Ref
from django.db.models.sql import Query


class ValueType(StrEnum):
    NULL = "NULL"
    BOOLEAN = "boolean"
    INTEGER = "integer"
    DECIMAL = "decimal"
    FLOAT = "float"
    DURATION = "duration"
    DATE = "date"
    TIMESTAMP = "timestamp"
    TIME = "time"
    TEXT = "text"
    JSON = "JSON"
    UUID = "UUID"


NULL, BOOLEAN, INTEGER, DECIMAL, FLOAT, DURATION, DATE, TIMESTAMP, TIME, TEXT, JSON, UUID = ValueType

NUMBER_TYPES = (BOOLEAN, INTEGER, DECIMAL, FLOAT)
"""In the order of promotion."""
DATE_TYPES = (DATE, TIMESTAMP)

_TYPES_BY_FIELD_NAME = {
    "BooleanField": BOOLEAN,
    "DecimalField": DECIMAL,
    "FloatField": FLOAT,
    "DurationField": DURATION,
    "DateField": DATE,
    "DateTimeField": TIMESTAMP,
    "TimeField": TIME,
    "JSONField": JSON,
    "UUIDField": UUID,
    **dict.fromkeys(["CharField", "TextField", "SlugField", "FileField", "FilePathField"], TEXT),
}
_TEMPORAL_RESULT_TYPES: dict[tuple[ValueType | None, str, ValueType | None], ValueType] = {
    **{(left, "-", right): DURATION for left in DATE_TYPES for right in DATE_TYPES},
    **{(left, operator, DURATION): TIMESTAMP for left in DATE_TYPES for operator in "+-"},
    **{(left, operator, DURATION): left for left in (TIME, DURATION) for operator in "+-"},
    **{(DURATION, operator, right): DURATION for operator in "*/" for right in NUMBER_TYPES},
    **{(DATE, operator, INTEGER): DATE for operator in "+-"},
    (TIME, "-", TIME): DURATION,
    (DURATION, "/", DURATION): DECIMAL,
    (DURATION, "%%", DURATION): DURATION,
}
_ARITHMETIC_OPERATORS = ("+", "-", "*", "/", "%%")

SELECTING_CLASSES = (
    *(models.Case, models.Max, models.Min, functions.Coalesce, functions.Greatest, functions.Least, functions.NullIf),
    *(functions.FirstValue, functions.Lag, functions.LastValue, functions.Lead, functions.NthValue),
)
"""The value of each of these is that of one of its operands."""


class Conversion(models.Expression):
    """The value of the resolved `expression` as `value_type`."""

    def __init__(self, expression: Any, value_type: ValueType) -> None:
        super().__init__()
        self.expression, self.value_type = expression, value_type
        self.empty_result_set_value = getattr(expression, "empty_result_set_value", NotImplemented)

    def get_source_expressions(self) -> list[Any]:
        return [self.expression]

    def set_source_expressions(self, expressions: list[Any]) -> None:
        (self.expression,) = expressions

    def _resolve_output_field(self) -> Any:
        names = (name for name, value_type in _TYPES_BY_FIELD_NAME.items() if value_type is self.value_type)
        return getattr(models, next(names, "IntegerField"))()


def get_field_type(field: Any) -> ValueType | None:
    while getattr(field, "is_relation", False):
        field = field.target_field
    name = field.get_internal_type()
    return INTEGER if name.endswith(("IntegerField", "AutoField")) else _TYPES_BY_FIELD_NAME.get(name)


def get_declared_type(node: Any) -> ValueType | None:
    try:
        return get_field_type(node.output_field)
    except (AttributeError, FieldError):
        return None


def infer_value_type(node: Any) -> ValueType | None:
    return apply_declared_type(node, infer_result_type(node))


def apply_declared_type(node: Any, result_type: ValueType | None) -> ValueType | None:
    """Returns the type to which the result of `node` is converted, so that Django can read it as `output_field`."""
    declared_type = get_declared_type(node)
    if result_type in (None, NULL):
        return declared_type or result_type
    if declared_type in (None, BOOLEAN, TEXT, JSON, UUID) or {result_type, declared_type} <= {*NUMBER_TYPES}:
        return result_type
    return declared_type


def infer_result_type(node: Any) -> ValueType | None:
    """Returns the type that the operation of `node` yields, whatever `node` declares."""
    if isinstance(node, Conversion):
        return node.value_type
    if isinstance(node, models.Value):
        return NULL if node.value is None else get_declared_type(node)
    if isinstance(node, CombinedExpression):
        left_type, right_type = infer_operand_types(node.lhs, node.rhs)
        return infer_arithmetic_type(left_type, node.connector, right_type)
    if isinstance(node, functions.Mod):
        left_type, right_type = infer_operand_types(*node.source_expressions)
        return infer_arithmetic_type(left_type, "%%", right_type)
    if isinstance(node, functions.Cast):
        return get_declared_type(node)
    operands = list_value_operands(node)
    if isinstance(node, SELECTING_CLASSES):
        return infer_common_type(operands) or get_declared_type(node)
    if isinstance(node, Query):
        return infer_common_type(operands)
    if not operands:
        return None
    operand_type = infer_value_type(operands[0])
    if isinstance(node, functions.Round):
        return FLOAT if operand_type is FLOAT else DECIMAL
    if isinstance(node, models.Sum | models.Avg | functions.Abs | functions.Ceil | functions.Floor):
        if operand_type in (BOOLEAN, INTEGER):
            return FLOAT if isinstance(node, models.Avg) else INTEGER
        is_duration = operand_type is DURATION and not isinstance(node, functions.Ceil | functions.Floor)
        return operand_type if is_duration or operand_type is FLOAT else DECIMAL
    return operand_type


def is_integer_sum(node: Any) -> bool:
    """Whether `node` adds or subtracts integers or durations, which SQLite turns into a float if they overflow."""

    def has_sum(node: Any) -> bool:
        is_sum = isinstance(node, CombinedExpression) and node.connector in "+-"
        return is_sum or any(map(has_sum, list_value_operands(node)))

    return has_sum(node) and infer_result_type(node) in (INTEGER, DURATION)


def reads_only_integers(node: Any) -> bool:
    """False if an operand may be a float, whatever it declares."""
    if operands := list_value_operands(node):
        return all(map(reads_only_integers, operands))
    return isinstance(node, Col | models.Value | models.Count) and infer_value_type(node) in (INTEGER, NULL)


def is_text_literal(node: Any) -> bool:
    return isinstance(node, models.Value) and get_declared_type(node) is TEXT


def infer_operand_types(left: Any, right: Any) -> tuple[ValueType | None, ValueType | None]:
    """A text literal beside a number, and a NULL, take the type of the other operand."""

    def adapt_type(node: Any, own_type: ValueType | None, other_type: ValueType | None) -> ValueType | None:
        if own_type is NULL:
            return DURATION if other_type in (*DATE_TYPES, TIME) else other_type
        return other_type if is_text_literal(node) and other_type in NUMBER_TYPES else own_type

    left_type, right_type = infer_value_type(left), infer_value_type(right)
    return adapt_type(left, left_type, right_type), adapt_type(right, right_type, left_type)


def infer_arithmetic_type(left_type: ValueType | None, operator: str, right_type: ValueType | None) -> ValueType:
    if left_type in NUMBER_TYPES and right_type in NUMBER_TYPES:
        number_type = max(left_type, right_type, INTEGER, key=NUMBER_TYPES.index)
        if operator == "^":
            return FLOAT if number_type is INTEGER else number_type
        if operator in _ARITHMETIC_OPERATORS or number_type is INTEGER:
            return number_type
    if result_type := _TEMPORAL_RESULT_TYPES.get((left_type, operator, right_type)):
        return result_type
    if operator in "+*" and (result_type := _TEMPORAL_RESULT_TYPES.get((right_type, operator, left_type))):
        return result_type
    raise NotSupportedError(
        f"operator {operator.replace('%%', '%')} is not defined for {left_type or 'an unknown type'} and "
        f"{right_type or 'an unknown type'}; use Cast, or set the output_field of a Func or RawSQL"
    )


def promote_types(value_types: Iterable[ValueType | None]) -> ValueType | None:
    """Returns the type that can hold the values of all `value_types`, if there is one."""
    distinct_types = set(value_types) - {NULL}
    if len(distinct_types) <= 1:
        return distinct_types.pop() if distinct_types else NULL
    for family in (NUMBER_TYPES, DATE_TYPES):
        if distinct_types <= {*family}:
            return max(distinct_types, key=family.index)
    return None


def infer_common_type(nodes: list[Any]) -> ValueType | None:
    """A text literal takes the type of the others."""
    common_type = promote_types(infer_value_type(node) for node in nodes if not is_text_literal(node))
    return TEXT if common_type is NULL and any(map(is_text_literal, nodes)) else common_type


def is_plain_subquery(node: Any) -> bool:
    if not isinstance(node, models.Subquery):
        return isinstance(node, Query)
    return bool(node.extra.get("template", node.template) == models.Subquery.template)


def list_value_operands(node: Any) -> list[Any]:
    """Returns the operands that determine the type of `node`: none if the backend does not know its operation."""
    if isinstance(node, Query):
        selected = [*node.select, *node.annotation_select.values()]
        parts = [part for part in node.combined_queries if part.has_select_fields]
        return [*selected, *parts] if len(selected) == 1 else []
    if is_plain_subquery(node) or isinstance(node, Ref | DatabaseDefault | Conversion):
        return list(node.get_source_expressions())
    if isinstance(node, models.Window):
        return [node.source_expression]
    if isinstance(node, models.Case):
        return [*(case.result for case in node.cases), node.default]
    sources = node.get_source_expressions() if isinstance(node, models.Expression) else []
    return [sources[index] for index in _list_operand_indexes(node, len(sources))]


def replace_value_operands(node: Any, replace_operand: Callable[[Any], Any]) -> Any:
    """Returns a copy of `node`, which is a `Case`, an operator, a function or an `ExpressionWrapper`."""
    result = node.copy()
    if isinstance(node, models.Case):
        result.cases = [case.copy() for case in node.cases]
        for case in result.cases:
            case.result = replace_operand(case.result)
        result.default = replace_operand(node.default)
        return result
    sources = list(node.get_source_expressions())
    for index in _list_operand_indexes(node, len(sources)):
        sources[index] = replace_operand(sources[index])
    result.set_source_expressions(sources)
    return result


def _list_operand_indexes(node: Any, source_count: int) -> range:
    """Omits filters, offsets and precisions."""
    if isinstance(node, functions.Lag | functions.Lead):
        return range(0, source_count, 2)
    if isinstance(node, models.Max | models.Min | models.Sum | models.Avg | functions.NthValue | functions.Round):
        return range(1)
    if isinstance(node, (*SELECTING_CLASSES, CombinedExpression, functions.Abs, functions.Ceil, functions.Floor)):
        return range(source_count)
    return range(1 if type(node) is models.ExpressionWrapper else 0)
