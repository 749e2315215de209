"""The type of an expression's values, also where Django infers none, as for `Coalesce("amount", 0)`."""

from typing import Any

from django.core.exceptions import FieldError
from django.db import models
from django.db.models.expressions import CombinedExpression, _resolve_combined_type
from django.db.models.sql import Query

DATE_TYPES = frozenset(["DateField", "DateTimeField"])
INTEGER_TYPE_SUFFIXES = ("IntegerField", "AutoField")
FRACTIONAL_TYPES = ("FloatField", "DecimalField")
"""The first one that an expression's operands have is the expression's type."""


def get_type_name(expression: Any) -> str | None:
    try:
        return str(expression.output_field.get_internal_type())
    except AttributeError:
        return None
    except FieldError:
        return _promote_operand_types(expression)


def _promote_operand_types(expression: Any) -> str | None:
    """As PostgreSQL, it promotes an integer to a decimal, a decimal to a float, and a date to a timestamp."""
    type_names = [get_type_name(operand) for operand in _get_value_operands(expression)]
    if isinstance(expression, CombinedExpression):
        field_classes = [getattr(models, name or "", type(None)) for name in type_names]
        if field_class := _resolve_combined_type(expression.connector, *field_classes):
            return str(field_class.__name__)
        type_names = [name for name in type_names if name not in DATE_TYPES]
    known_names = {name for name in type_names if name}
    if len(known_names) == 1:
        return known_names.pop()
    if known_names == DATE_TYPES:
        return "DateTimeField"
    if known_names and all(name.endswith(INTEGER_TYPE_SUFFIXES + FRACTIONAL_TYPES) for name in known_names):
        return next((name for name in FRACTIONAL_TYPES if name in known_names), "IntegerField")
    return None


def _get_value_operands(expression: Any) -> list[Any]:
    """Omits filters and orderings."""
    if isinstance(expression, Query):
        return list(expression.annotation_select.values())
    operands: list[Any] = expression.get_source_expressions()
    return operands[:1] if isinstance(expression, models.Aggregate | models.Window) else operands
