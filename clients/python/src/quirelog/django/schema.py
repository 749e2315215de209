"""Django's schema editor for SQLite, with what its table rebuilds need here."""

from typing import Any

from django.db import transaction
from django.db.backends.sqlite3 import schema

from .expressions import CONVERSIONS_BY_TYPES


def _find_conversion(old_field: Any, new_field: Any) -> str | None:
    """Returns the template that gives an old value the form that the new column declares."""
    types = old_field.get_internal_type(), new_field.get_internal_type()
    if types == ("FloatField", "DecimalField") or (
        types == ("DecimalField", "DecimalField") and new_field.decimal_places < old_field.decimal_places
    ):
        return f"quirelog_decimal({{0}}, 'round', {new_field.decimal_places})"
    return CONVERSIONS_BY_TYPES.get(types)


class DatabaseSchemaEditor(schema.DatabaseSchemaEditor):
    def _remake_table(self, model: Any, *arguments: Any, **options: Any) -> None:
        # Also in a migration that is not atomic, since no step may end between a parent's DROP and its RENAME.
        with transaction.atomic(self.connection.alias, savepoint=False):
            super()._remake_table(model, *arguments, **options)
            for old_field, new_field in options.get("alter_fields") or []:
                if template := _find_conversion(old_field, new_field):
                    table, column = self.quote_name(model._meta.db_table), self.quote_name(new_field.column)
                    self.execute(f"UPDATE {table} SET {column} = {template.format(column)}", None)
