"""The exceptions of PEP 249. The `__cause__` of one that the server has reported is its `QuirelogError`."""

from ..messages import QuirelogError

SQLITE_CONSTRAINT = 19
SQLITE_MISMATCH = 20


class Warning(Exception):
    pass


class Error(Exception):
    pass


class InterfaceError(Error):
    pass


class DatabaseError(Error):
    pass


class DataError(DatabaseError):
    pass


class OperationalError(DatabaseError):
    pass


class IntegrityError(DatabaseError):
    pass


class InternalError(DatabaseError):
    pass


class ProgrammingError(DatabaseError):
    pass


class NotSupportedError(DatabaseError):
    pass


_ERROR_TYPES_BY_CODE: dict[str, type[DatabaseError]] = {
    "invalid_request": ProgrammingError,
    "limit_exceeded": DataError,
    "corrupt_data": InternalError,
    "internal_error": InternalError,
}


def convert_error(error: QuirelogError) -> DatabaseError:
    """SQLite's errors get the classes that `sqlite3` gives them."""
    if error.outcome == "unknown":
        return OperationalError(f"the transaction may have committed: {error}")
    if (error.sqlite_code or 0) & 0xFF in (SQLITE_CONSTRAINT, SQLITE_MISMATCH):
        return IntegrityError(str(error))
    return _ERROR_TYPES_BY_CODE.get(error.code, OperationalError)(str(error))
