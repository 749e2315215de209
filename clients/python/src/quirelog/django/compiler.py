"""Django's SQL compilers, which it loads by name. They store a value only in the form that its column declares."""

from decimal import ROUND_HALF_UP, Context, Decimal
from typing import Any

from django.db import DataError
from django.db.models import ExpressionWrapper
from django.db.models.sql import compiler

from .expressions import CONVERSIONS_BY_TYPES, StoredDecimal, compile_expression
from .type_names import get_type_name

# Its precision exceeds that of every finite float.
_ROUNDING_CONTEXT = Context(prec=400, rounding=ROUND_HALF_UP)


def convert_for_column(field: Any, value: Any) -> Any:
    """SQLite would store extra decimal places or a time of day, which queries would use and Django would hide."""
    type_name = field.get_internal_type()
    if hasattr(value, "resolve_expression"):
        if type_name == "DecimalField":
            return StoredDecimal(value, field)
        return ExpressionWrapper(value, field) if (get_type_name(value), type_name) in CONVERSIONS_BY_TYPES else value
    if type_name == "DecimalField" and (decimal := field.to_python(value)) is not None:
        rounded = decimal.quantize(Decimal(1).scaleb(-field.decimal_places), context=_ROUNDING_CONTEXT)
        if len(rounded.as_tuple().digits) > field.max_digits:
            raise DataError(f"decimal {rounded} exceeds max_digits={field.max_digits} of {field}")
        return rounded
    return value


class SQLCompiler(compiler.SQLCompiler):
    def compile(self, node: Any) -> Any:
        return compile_expression(node, self) or super().compile(node)


class SQLInsertCompiler(compiler.SQLInsertCompiler, SQLCompiler):
    def prepare_value(self, field: Any, value: Any) -> Any:
        value = super().prepare_value(field, value)
        return convert_for_column(field, value) if isinstance(value, Decimal) or hasattr(value, "as_sql") else value


class SQLUpdateCompiler(compiler.SQLUpdateCompiler, SQLCompiler):
    def as_sql(self) -> Any:
        self.query.values = [
            (field, model, convert_for_column(field, value)) for field, model, value in self.query.values
        ]
        return super().as_sql()


class SQLDeleteCompiler(compiler.SQLDeleteCompiler, SQLCompiler):
    pass


class SQLAggregateCompiler(compiler.SQLAggregateCompiler, SQLCompiler):
    pass
