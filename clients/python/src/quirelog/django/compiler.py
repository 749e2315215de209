"""Django's SQL compilers, which it loads by name. They store a value only in the form that its column declares."""

from collections.abc import Sequence
from contextlib import suppress
from decimal import ROUND_HALF_UP, Context, Decimal
from typing import Any

from django.core.exceptions import EmptyResultSet, FullResultSet
from django.db import DataError
from django.db.models import Q, QuerySet, Subquery, Value
from django.db.models.expressions import Col, ColPairs, RawSQL, Ref
from django.db.models.sql import Query, compiler
from django.db.transaction import TransactionManagementError

from ..dbapi.client_connection import FOR_UPDATE_COMMENT
from .binding import check_query_session
from .expressions import StoredValue, compile_as_type, compile_expression
from .json_values import decode_tagged_value, tag_key_transforms, tag_sort_key
from .subqueries import check_single_row, has_application_sql, list_row_set_operands
from .value_types import (
    DATE_TYPES,
    JSON,
    TIMESTAMP,
    ValueType,
    get_declared_type,
    get_field_type,
    infer_value_type,
    is_integer_sum,
    is_plain_subquery,
    reads_only_integers,
)

# Its precision exceeds that of every finite float.
_ROUNDING_CONTEXT = Context(prec=400, rounding=ROUND_HALF_UP)


def convert_for_column(field: Any, value: Any) -> Any:
    """SQLite would store extra decimal places or a time of day, which queries would use and Django would hide."""
    if isinstance(value, Value) and get_field_type(field) is JSON:
        # The field itself tells JSON's null from SQL's.
        return value
    if hasattr(value, "resolve_expression"):
        needs_check = get_field_type(field) is not None and not isinstance(value, StoredValue | ColPairs)
        return StoredValue(value, field) if needs_check else value
    if field.get_internal_type() == "DecimalField" and (decimal := field.to_python(value)) is not None:
        rounded = decimal.quantize(Decimal(1).scaleb(-field.decimal_places), context=_ROUNDING_CONTEXT)
        if len(rounded.as_tuple().digits) > field.max_digits:
            raise DataError(f"decimal {rounded} exceeds max_digits={field.max_digits} of {field}")
        return rounded
    return value


def _has_subquery(node: Any) -> bool:
    if isinstance(node, Query | QuerySet | Subquery | RawSQL):
        return True
    if isinstance(node, Q):
        return any(_has_subquery(child[1] if isinstance(child, tuple) else child) for child in node.children)
    return hasattr(node, "get_source_expressions") and any(map(_has_subquery, node.get_source_expressions()))


def _refuse_overflow(value: Any, node: Any, _: Any) -> Any:
    """A check in the SQL of each sum would keep it from matching an index."""
    # A later operator can bring the float back into range. Release 0.4.0 could store fractions in an integer column.
    if isinstance(value, float) and (abs(value) >= 2**63 or (value.is_integer() and reads_only_integers(node))):
        raise DataError("the integer result exceeds 64 bits")
    return value


class SQLCompiler(compiler.SQLCompiler):
    timestamp_indexes: frozenset[int] = frozenset()
    """The columns in which the parts of a union, an intersection or a difference have both dates and timestamps."""
    row_set_operands: Sequence[Any] = ()
    """The operands of which an enclosing expression uses every row."""
    is_in_application_sql = False
    """Whether the application defines the SQL of an enclosing expression."""

    is_executed = False
    """Whether Django reads the result. Otherwise the SQL may become part of another statement."""

    def __init__(self, query: Any, connection: Any, *arguments: Any, **options: Any) -> None:
        check_query_session(query, connection)
        super().__init__(query, connection, *arguments, **options)

    def compile(self, node: Any) -> Any:
        outer_operands, was_in_application_sql = self.row_set_operands, self.is_in_application_sql
        self.row_set_operands = list_row_set_operands(node) or outer_operands
        self.is_in_application_sql = is_unchecked = was_in_application_sql or has_application_sql(node)
        try:
            fragment = compile_expression(node, self) or super().compile(node)
        finally:
            self.row_set_operands, self.is_in_application_sql = outer_operands, was_in_application_sql
        if is_plain_subquery(node) and not is_unchecked and not any(node is operand for operand in outer_operands):
            return check_single_row(node, fragment)
        return fragment

    def as_sql(self, *arguments: Any, **options: Any) -> Any:
        sql, parameters = super().as_sql(*arguments, **options)
        if not self.query.select_for_update:
            return sql, parameters
        if self.connection.get_autocommit():
            raise TransactionManagementError("select_for_update cannot be used outside of a transaction.")
        return f"{sql} {FOR_UPDATE_COMMENT}", parameters

    def execute_sql(self, *arguments: Any, **options: Any) -> Any:
        self.is_executed = True
        return super().execute_sql(*arguments, **options)

    def get_converters(self, expressions: Any) -> Any:
        converters = super().get_converters(expressions)
        for index, node in enumerate(expressions):
            if node is None or isinstance(node, Col | ColPairs):
                continue
            is_json = get_declared_type(node) is JSON
            if is_json or is_integer_sum(node):
                functions, _ = converters.get(index, ([], node))
                converters[index] = [decode_tagged_value if is_json else _refuse_overflow, *functions], node
        return converters

    def get_select(self, with_col_aliases: bool = False) -> Any:
        columns, *details = super().get_select(with_col_aliases)
        for index, (node, _, alias) in enumerate(columns if self.is_executed else ()):
            if (tagged_node := tag_key_transforms(node)) is not None:
                with suppress(EmptyResultSet):
                    columns[index] = node, self.compile(tagged_node), alias
        for index in self.timestamp_indexes:
            node, _, alias = columns[index]
            # For an empty subquery Django has selected NULL. The exception would remove this part from the union.
            with suppress(EmptyResultSet):
                columns[index] = node, compile_as_type(self, node, TIMESTAMP), alias
        return columns, *details

    def collapse_group_by(self, expressions: Any, having: Any) -> Any:
        def tag_group_key(node: Any) -> Any:
            # Only the result of an executed query is tagged already.
            source = node.source if isinstance(node, Ref) and not self.is_executed else node
            return node if (tagged_node := tag_sort_key(source)) is source else tagged_node

        return list(map(tag_group_key, super().collapse_group_by(expressions, having)))

    def get_combinator_sql(self, combinator: str, all: bool) -> Any:
        columns = zip(*self._list_part_types(self.query), strict=False)
        self.timestamp_indexes |= {index for index, types in enumerate(columns) if {*DATE_TYPES} <= {*types}}
        return super().get_combinator_sql(combinator, all)

    def _get_combinator_part_sql(self, compiler: Any) -> Any:
        compiler.timestamp_indexes = self.timestamp_indexes
        return super()._get_combinator_part_sql(compiler)

    def _list_part_types(self, query: Any) -> list[list[ValueType | None]]:
        """Returns the types of the columns of each SELECT in `query`."""
        if query.combinator:
            return [types for part in query.combined_queries for types in self._list_part_types(part)]
        query = query.clone()
        if query.selected is None and self.query.selected is not None:
            query.set_values(self.query.selected)
        columns, *_ = query.get_compiler(connection=self.connection).get_select()
        return [[infer_value_type(node) for node, _, _ in columns]]


class SQLInsertCompiler(compiler.SQLInsertCompiler, SQLCompiler):
    def prepare_value(self, field: Any, value: Any) -> Any:
        value = super().prepare_value(field, value)
        return convert_for_column(field, value) if isinstance(value, Decimal) or hasattr(value, "as_sql") else value


class SQLUpdateCompiler(compiler.SQLUpdateCompiler, SQLCompiler):
    def as_sql(self) -> Any:
        self.query.values = [
            (field, model, convert_for_column(field, value)) for field, model, value in self.query.values
        ]
        sql, parameters = super().as_sql()
        if any(_has_subquery(value) for _, _, value in self.query.values):
            # Without FROM, SQLite writes each row before it computes the next, whose subquery then reads the new value.
            condition = ""
            with suppress(FullResultSet):
                condition = f" WHERE {self.compile(self.query.where)[0]}"
            assert sql.endswith(condition), sql
            sql = f"{sql.removesuffix(condition)} FROM (SELECT 1){condition}"
        return sql, parameters


class SQLDeleteCompiler(compiler.SQLDeleteCompiler, SQLCompiler):
    pass


class SQLAggregateCompiler(compiler.SQLAggregateCompiler, SQLCompiler):
    pass
