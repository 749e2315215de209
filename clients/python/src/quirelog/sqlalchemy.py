"""SQLAlchemy's dialect for `quirelog://HOST:PORT/SESSION`, and SQLAlchemy inside a step's transaction."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from functools import cache
from typing import Any
from weakref import WeakKeyDictionary

from sqlalchemy import URL, Connection, Engine, NullPool, create_engine, event
from sqlalchemy.dialects.sqlite.base import SQLiteCompiler, SQLiteDialect
from sqlalchemy.engine import Transaction as CoreTransaction
from sqlalchemy.exc import ArgumentError
from sqlalchemy.orm import Session, SessionTransaction, SessionTransactionOrigin
from sqlalchemy.util import asbool

from . import dbapi
from .dbapi.client_connection import FOR_UPDATE_COMMENT
from .transaction import Transaction

DEFAULT_PORT = 7400

_enclosing_transaction: ContextVar[Transaction] = ContextVar("enclosing_transaction")
_rollback_handlers: WeakKeyDictionary[SessionTransaction, list[Callable[[], None]]] = WeakKeyDictionary()
_core_transactions: WeakKeyDictionary[SessionTransaction, CoreTransaction] = WeakKeyDictionary()


class QuirelogCompiler(SQLiteCompiler):
    def for_update_clause(self, select: Any, **options: Any) -> str:
        return f" {FOR_UPDATE_COMMENT}"


class QuirelogDialect(SQLiteDialect):
    driver = "quirelog"
    statement_compiler = QuirelogCompiler
    supports_statement_cache = True
    returns_native_bytes = True

    @classmethod
    def import_dbapi(cls) -> Any:
        return dbapi

    def create_connect_args(self, url: URL) -> tuple[list[Any], dict[str, Any]]:
        """The password is the token."""
        query: dict[str, Any] = dict(url.query)
        scheme = "https" if asbool(query.pop("tls", False)) else "http"
        options = {
            "is_read_only": asbool(query.pop("read_only", False)),
            "foreign_keys": asbool(query.pop("foreign_keys", True)),
            "ca_file": query.pop("ca_file", None),
        }
        if query or not url.host or not url.database:
            raise ArgumentError(
                f"{url} must be quirelog://[:TOKEN@]HOST[:PORT]/SESSION, "
                "with only tls, ca_file, read_only and foreign_keys"
            )
        host = f"[{url.host}]" if ":" in url.host else url.host
        return [f"{scheme}://{host}:{url.port or DEFAULT_PORT}"], {
            "session": url.database,
            "token": url.password,
            **options,
        }

    def get_isolation_level(self, dbapi_connection: Any) -> Any:
        return "SERIALIZABLE"

    def get_isolation_level_values(self, dbapi_connection: Any) -> Any:
        return ["SERIALIZABLE", "AUTOCOMMIT"]

    def set_isolation_level(self, dbapi_connection: Any, level: Any) -> None:
        dbapi_connection.autocommit = level == "AUTOCOMMIT"

    def detect_autocommit_setting(self, dbapi_connection: Any) -> bool:
        return bool(dbapi_connection.autocommit)

    def do_begin(self, dbapi_connection: Any) -> None:
        if isinstance(connection := dbapi_connection.dbapi_connection, dbapi.NestedConnection):
            connection._begin_block()

    def do_ping(self, dbapi_connection: Any) -> bool:
        """A connection holds no socket that could be stale, and a statement would begin a transaction."""
        return True

    def _get_server_version_info(self, connection: Connection) -> tuple[int, ...]:
        return dbapi.sqlite_version_info


@event.listens_for(Session, "after_transaction_create")
def _mark_orm_block(session: Session, block: SessionTransaction) -> None:
    """The ORM's savepoint begins at its first statement, but the block's workflow start or signal may precede that.

    Only `begin` and `begin_nested` count. The ORM also begins by itself, which says nothing about a start that follows.
    """
    if block.origin not in (SessionTransactionOrigin.BEGIN, SessionTransactionOrigin.BEGIN_NESTED):
        return
    for bind in {session.bind, *session.binds.values()}:
        if (
            isinstance(bind, Connection)
            and isinstance(bind.dialect, QuirelogDialect)
            and not (bind.closed or bind.invalidated)
        ):
            connection = bind.connection.dbapi_connection
            if isinstance(connection, dbapi.NestedConnection):
                _rollback_handlers.setdefault(block, []).append(connection._transaction._mark_block())


# It precedes the application's listeners, whose starts follow the rollback.
@event.listens_for(Session, "after_rollback", insert=True)
def _discard_actions_of_orm_block(session: Session) -> None:
    if block := session.get_nested_transaction() or session.get_transaction():
        for discard_actions in _rollback_handlers.pop(block, []):
            discard_actions()


@event.listens_for(Session, "after_begin")
def _note_core_transaction(session: Session, block: SessionTransaction, connection: Connection) -> None:
    core_transaction = connection.get_nested_transaction() or connection.get_transaction()
    if block in _rollback_handlers and core_transaction and isinstance(connection.dialect, QuirelogDialect):
        _core_transactions[block] = core_transaction


@event.listens_for(Session, "after_commit", insert=True)
def _keep_actions_of_orm_block(session: Session) -> None:
    if block := session.get_nested_transaction() or session.get_transaction():
        _rollback_handlers.pop(block, None)


@event.listens_for(Session, "after_transaction_end", insert=True)
def _discard_actions_of_closed_block(session: Session, block: SessionTransaction) -> None:
    """`close` rolls back without `after_rollback`, unless the block has only joined its connection's transaction."""
    handlers, core_transaction = _rollback_handlers.pop(block, []), _core_transactions.pop(block, None)
    if core_transaction and not core_transaction.is_active:
        for discard_actions in handlers:
            discard_actions()


@cache
def _get_nested_engine() -> Engine:
    """All steps share it, and so its cache of compiled statements."""
    return create_engine(
        "quirelog://unused/unused",
        creator=lambda: dbapi.NestedConnection(_enclosing_transaction.get()),
        poolclass=NullPool,
    )


@contextmanager
def open_connection(db: Transaction) -> Iterator[Connection]:
    """Runs SQLAlchemy Core in `db`. Unless the block raises, its changes commit when `db` does."""
    if not isinstance(db, Transaction):
        raise TypeError(f"db must be a Transaction, not {type(db).__name__}; define the step's function with `def`")
    token = _enclosing_transaction.set(db)
    try:
        connection = _get_nested_engine().connect()
    finally:
        _enclosing_transaction.reset(token)
    nested_connection = connection.connection.dbapi_connection
    assert isinstance(nested_connection, dbapi.NestedConnection)
    with connection, nested_connection._discard_actions_on_error():
        yield connection
        connection.commit()


@contextmanager
def open_session(db: Transaction, **options: Any) -> Iterator[Session]:
    """As `open_connection`, for the ORM. `options` are those of `Session`, and objects stay readable after the block."""
    with open_connection(db) as connection, Session(connection, **{"expire_on_commit": False, **options}) as session:
        yield session
        session.commit()
