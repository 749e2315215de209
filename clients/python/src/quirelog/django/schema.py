"""Django's schema editor for SQLite, with what its table rebuilds need here."""

from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from copy import copy
from decimal import Decimal
from types import TracebackType
from typing import Any

from django.db import DataError, transaction
from django.db.backends.sqlite3 import schema
from django.db.models import Value

from .compiler import convert_for_column
from .conversions import build_decimal_limit_check, get_conversion
from .expressions import FinalExpression, compile_as_type
from .json_values import compile_json_text
from .operations import Fragment, fill_template
from .renames import list_new_names, rename_in_definition
from .value_types import DECIMAL, JSON, NULL, get_field_type, infer_value_type


class _SchemaValue(FinalExpression):
    """As `StoredValue`, for a default or a generated column, which cannot call the server's decimal functions."""

    def as_sql(self, compiler: Any, connection: Any) -> Fragment:
        field, node = self.output_field, self.expression
        # Django sets this in all other queries of a schema, but not in that of a default.
        compiler.query.alias_cols = False
        if get_field_type(field) is JSON:
            return compile_json_text(compiler, node)
        fragment = compile_as_type(compiler, node, get_field_type(field))
        if get_field_type(field) is DECIMAL and None not in (field.max_digits, field.decimal_places):
            return fill_template(build_decimal_limit_check(field, is_in_schema=True), fragment)
        return fragment


def _build_converted_column(old_field: Any, new_field: Any, column: str) -> str:
    """Returns the SQL that gives the values of `column` the form of `new_field`."""
    new_type = get_field_type(new_field)
    sql = get_conversion(get_field_type(old_field), new_type, old_field).format(column)
    is_limited = new_type is DECIMAL and not new_field.is_relation
    return build_decimal_limit_check(new_field).format(sql) if is_limited else sql


@contextmanager
def _use_new_names(model: Any, alter_fields: Any) -> Iterator[None]:
    """The base class builds the new table from the old model's definitions."""
    options = model._meta
    new_names: dict[str, str] = {}
    for old_field, new_field in alter_fields or []:
        if old_field.name != new_field.name:
            new_names |= list_new_names(old_field, old_field.name, new_field.name)
    generated_fields = [field for field in options.local_concrete_fields if field.generated]
    old_definitions = options.indexes, options.constraints, [field.expression for field in generated_fields]
    if new_names:
        options.indexes = [rename_in_definition(index, new_names) for index in options.indexes]
        options.constraints = [rename_in_definition(constraint, new_names) for constraint in options.constraints]
        for field in generated_fields:
            field.expression = rename_in_definition(field, new_names).expression
    try:
        yield
    finally:
        options.indexes, options.constraints, expressions = old_definitions
        for field, expression in zip(generated_fields, expressions, strict=True):
            field.expression = expression


class DatabaseSchemaEditor(schema.DatabaseSchemaEditor):
    deferred_sql: list[Any]
    _copy_source: tuple[str, str] | None = None
    """During a rebuild: the old table's name, and the query of its converted rows."""
    _new_constraint: Any = None
    """During `add_constraint`, whose model has it already."""

    def __exit__(
        self, error_type: type[BaseException] | None, error: BaseException | None, traceback: TracebackType | None
    ) -> None:
        """If its check or a deferred statement fails, the base class leaves its block open and foreign keys off."""
        cleanup = ExitStack()
        cleanup.callback(self.connection.enable_constraint_checking)
        if self.atomic_migration:
            cleanup.push(self.atomic)
        if error_type is not None:
            cleanup.__exit__(error_type, error, traceback)
            return
        with cleanup:
            self.connection.check_constraints()
            for sql in self.deferred_sql:
                self.execute(sql, None)

    def effective_default(self, field: Any) -> Any:
        default = super().effective_default(field)
        return convert_for_column(field, default) if isinstance(default, Decimal) else default

    def db_default_sql(self, field: Any) -> Any:
        default, converted = field._db_default_expression, copy(field)
        if isinstance(default, Value) and get_field_type(field) is DECIMAL:
            converted._db_default_expression = Value(convert_for_column(field, default.value), field)
        elif not isinstance(default, Value) or infer_value_type(default) not in (get_field_type(field), NULL):
            converted._db_default_expression = _SchemaValue(default, field)
        return super().db_default_sql(converted)

    def _column_generated_sql(self, field: Any) -> Any:
        converted = copy(field)
        converted.expression = _SchemaValue(field.expression, field.output_field)
        return super()._column_generated_sql(converted)

    def execute(self, sql: Any, params: Any = ()) -> None:
        """The copy of a rebuild converts the values, before the new column's affinity and constraints see them."""
        if self._copy_source and isinstance(sql, str) and sql.startswith("INSERT INTO "):
            (table, query), self._copy_source = self._copy_source, None
            assert sql.endswith(f" FROM {table}"), sql
            sql = f"{sql.removesuffix(table)}({query})"
        super().execute(sql, params)

    def _remake_table(
        self, model: Any, create_field: Any = None, delete_field: Any = None, alter_fields: Any = None
    ) -> None:
        """A table that already has a row which fails the checks of domains and divisors stays without them."""
        deferred_sql = list(self.deferred_sql)
        try:
            self._rebuild_table(model, create_field, delete_field, alter_fields)
        except DataError:
            self.deferred_sql = deferred_sql
            if self._can_rebuild_unchanged(model):
                raise
            self.connection.checks_domains_in_schema = False
            try:
                self._rebuild_table(model, create_field, delete_field, alter_fields)
            finally:
                self.connection.checks_domains_in_schema = True

    def _can_rebuild_unchanged(self, model: Any) -> bool:
        """Tries it and rolls it back. If it succeeds, an error of the real rebuild comes from the migration's own change."""
        options, deferred_sql, self.deferred_sql = model._meta, self.deferred_sql, []
        constraints = options.constraints
        options.constraints = [constraint for constraint in constraints if constraint != self._new_constraint]
        try:
            with transaction.atomic(self.connection.alias):
                self._rebuild_table(model, None, None, None)
                transaction.set_rollback(True, self.connection.alias)
        except DataError:
            return False
        finally:
            options.constraints, self.deferred_sql = constraints, deferred_sql
        return True

    def add_constraint(self, model: Any, constraint: Any) -> None:
        self._new_constraint = constraint
        try:
            super().add_constraint(model, constraint)
        finally:
            self._new_constraint = None

    def _rebuild_table(self, model: Any, create_field: Any, delete_field: Any, alter_fields: Any) -> None:
        columns = {field.column: self.quote_name(field.column) for field in model._meta.local_concrete_fields}
        for old_field, new_field in alter_fields or []:
            if not new_field.generated:
                columns[old_field.column] = _build_converted_column(
                    old_field, new_field, self.quote_name(old_field.column)
                )
        table = self.quote_name(model._meta.db_table)
        selected = [f"{sql} AS {self.quote_name(name)}" for name, sql in columns.items()]
        if any(sql != self.quote_name(name) for name, sql in columns.items()):
            self._copy_source = table, f"SELECT {', '.join(selected)} FROM {table}"
        # Also in a migration that is not atomic, since no step may end between a parent's DROP and its RENAME.
        try:
            with transaction.atomic(self.connection.alias), _use_new_names(model, alter_fields):
                super()._remake_table(model, create_field, delete_field, alter_fields)
        finally:
            self._copy_source = None
