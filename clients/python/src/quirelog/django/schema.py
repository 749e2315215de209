"""Django's schema editor for SQLite, with what its table rebuilds need here."""

from contextlib import ExitStack
from types import TracebackType
from typing import Any

from django.db import transaction
from django.db.backends.sqlite3 import schema

from .expressions import CONVERSIONS_BY_TYPES, format_decimal_limit


def _find_conversion(old_field: Any, new_field: Any) -> str | None:
    """Returns the template that gives an old value or a default the form that the new column declares."""
    types = old_field.get_internal_type(), new_field.get_internal_type()
    if types[1] == "DecimalField":
        return (
            f"quirelog_decimal({{0}}, 'round', {new_field.decimal_places}, 'below', {format_decimal_limit(new_field)})"
        )
    return CONVERSIONS_BY_TYPES.get(types)


class DatabaseSchemaEditor(schema.DatabaseSchemaEditor):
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

    def _remake_table(self, model: Any, *arguments: Any, **options: Any) -> None:
        # Also in a migration that is not atomic, since no step may end between a parent's DROP and its RENAME.
        with transaction.atomic(self.connection.alias, savepoint=False):
            super()._remake_table(model, *arguments, **options)
            added_field = options.get("create_field")
            field_pairs = [(added_field, added_field)] if added_field else options.get("alter_fields") or []
            for old_field, new_field in field_pairs:
                if template := _find_conversion(old_field, new_field):
                    table, column = self.quote_name(model._meta.db_table), self.quote_name(new_field.column)
                    self.execute(f"UPDATE {table} SET {column} = {template.format(column)}", None)
