"""Django's SQLite backend on the DB-API driver. Django loads a backend from the module with this name."""

from collections.abc import Iterator
from contextlib import contextmanager
from functools import cache
from typing import Any

from django.core.exceptions import ImproperlyConfigured
from django.db import DatabaseError, OperationalError, ProgrammingError
from django.db.backends.base.client import BaseDatabaseClient
from django.db.backends.sqlite3 import base, features

from .. import dbapi
from ..client import Client
from .binding import bind_objects_to_sessions
from .creation import TEST_PREFIX_SETTING, DatabaseCreation
from .cursor import CursorAdapter
from .operations import DatabaseOperations
from .renames import follow_renames_in_states
from .schema import DatabaseSchemaEditor
from .scope import get_scope_session_id

bind_objects_to_sessions()
follow_renames_in_states()


class NoSessionError(ProgrammingError, OperationalError, ImproperlyConfigured):
    """`makemigrations` continues without a database after the second of these, and `runserver` after the third."""


class DatabaseFeatures(features.DatabaseFeatures):
    """The base class derives several of these from the version of the local SQLite."""

    can_alter_table_drop_column = True
    can_clone_databases = False
    can_return_columns_from_insert = True
    supports_json_field = True
    test_db_allows_multiple_connections = True


class DatabaseClient(BaseDatabaseClient):
    def runshell(self, parameters: list[str]) -> None:
        raise dbapi.NotSupportedError("dbshell is not supported; use the command `quirelog sql SESSION`")


@cache
def _get_shared_client(urls: tuple[str, ...], options: tuple[tuple[str, Any], ...]) -> Client:
    """Django opens a connection for each request, and a client is thread-safe and keeps its sockets and routes."""
    return Client(urls, **dict(options))


class DatabaseWrapper(base.DatabaseWrapper):
    display_name = "Quirelog"
    Database = dbapi
    SchemaEditorClass = DatabaseSchemaEditor
    client_class = DatabaseClient
    creation_class = DatabaseCreation
    features_class = DatabaseFeatures
    ops_class = DatabaseOperations
    checks_domains_in_schema = True
    """False during the rebuild of a table that has had an argument outside a function's domain since release 0.4.0."""

    def get_connection_params(self) -> dict[str, Any]:
        options = dict(self.settings_dict["OPTIONS"])
        if not options.get("urls"):
            raise ImproperlyConfigured(
                f'DATABASES["{self.alias}"]["OPTIONS"] needs "urls", such as "http://127.0.0.1:7400"'
            )
        return options

    def get_client(self) -> Client:
        options = self.get_connection_params()
        urls = options.pop("urls")
        options.pop("is_read_only", None)
        return _get_shared_client((urls,) if isinstance(urls, str) else tuple(urls), tuple(sorted(options.items())))

    def get_session_id(self) -> str:
        if session_id := get_scope_session_id():
            return f"{self.settings_dict.get(TEST_PREFIX_SETTING, '')}{session_id}"
        if not self.settings_dict["NAME"]:
            raise NoSessionError(f'no session is selected: call use_session, or set DATABASES["{self.alias}"]["NAME"]')
        return str(self.settings_dict["NAME"])

    def get_new_connection(self, conn_params: dict[str, Any]) -> dbapi.ClientConnection:
        is_read_only = conn_params.get("is_read_only", False)
        return dbapi.ClientConnection(
            self.get_client(), self.get_session_id, is_read_only=is_read_only, owns_client=False
        )

    def create_cursor(self, name: str | None = None) -> CursorAdapter:
        return CursorAdapter(self.connection.cursor())

    def is_in_memory_db(self) -> bool:
        return False

    def disable_constraint_checking(self) -> bool:
        self.ensure_connection()
        self.connection.set_foreign_keys(False)
        return True

    def enable_constraint_checking(self) -> None:
        self.ensure_connection()
        self.connection.set_foreign_keys(True)

    def _savepoint_allowed(self) -> bool:
        return not self.get_autocommit()

    def _savepoint_rollback(self, sid: str) -> None:
        with self._defer_transaction_failure():
            super()._savepoint_rollback(sid)

    def _savepoint_commit(self, sid: str) -> None:
        with self._defer_transaction_failure():
            super()._savepoint_commit(sid)

    @contextmanager
    def _defer_transaction_failure(self) -> Iterator[None]:
        """The next statement or the commit raises it. Raised here, it makes the outer `atomic` roll back silently."""
        try:
            yield
        except DatabaseError:
            if not self.connection.has_failed_transaction:
                raise

    def _set_autocommit(self, autocommit: bool) -> None:
        with self.wrap_database_errors:
            self.connection.autocommit = autocommit

    def _start_transaction_under_autocommit(self) -> None:
        self._set_autocommit(False)
