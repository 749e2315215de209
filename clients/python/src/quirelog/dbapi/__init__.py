"""A PEP 249 driver for one session."""

from collections.abc import Sequence
from typing import Any

from ..client import Client
from .client_connection import ClientConnection
from .connection import Connection, NestedConnection
from .cursor import Cursor
from .errors import (
    DatabaseError,
    DataError,
    Error,
    IntegrityError,
    InterfaceError,
    InternalError,
    NotSupportedError,
    OperationalError,
    ProgrammingError,
    Warning,
)
from .types import (
    BINARY,
    DATETIME,
    NUMBER,
    ROWID,
    STRING,
    Binary,
    Date,
    DateFromTicks,
    Time,
    TimeFromTicks,
    Timestamp,
    TimestampFromTicks,
)

__all__ = [
    "BINARY",
    "DATETIME",
    "NUMBER",
    "ROWID",
    "STRING",
    "Binary",
    "ClientConnection",
    "Connection",
    "Cursor",
    "DataError",
    "DatabaseError",
    "Date",
    "DateFromTicks",
    "Error",
    "IntegrityError",
    "InterfaceError",
    "InternalError",
    "NestedConnection",
    "NotSupportedError",
    "OperationalError",
    "ProgrammingError",
    "Time",
    "TimeFromTicks",
    "Timestamp",
    "TimestampFromTicks",
    "Warning",
    "connect",
]

apilevel = "2.0"
threadsafety = 1
paramstyle = "qmark"
sqlite_version_info = (3, 55, 0)
"""A lower bound for the server's."""


def connect(
    urls: str | Sequence[str],
    *,
    session: str,
    is_read_only: bool = False,
    autocommit: bool = False,
    foreign_keys: bool = True,
    **options: Any,
) -> ClientConnection:
    """Sends nothing. `options` are those of `Client`. A read-only connection's transactions take no lock."""
    connection = ClientConnection(Client(urls, **options), lambda: session, is_read_only=is_read_only, owns_client=True)
    connection.autocommit = autocommit
    connection.set_foreign_keys(foreign_keys)
    return connection
