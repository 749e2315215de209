"""A cursor of PEP 249. It holds all rows of its last statement."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from datetime import date, datetime
from itertools import islice
from typing import Any, Self

from ..values import Parameters, Result, SqlValue, Statement
from .errors import InterfaceError, ProgrammingError

Row = tuple[SqlValue, ...]

MAX_BATCH_STATEMENT_COUNT = 1_000
# Escapes can multiply it by six, and a request may have 16 MiB.
MAX_BATCH_CHARACTER_COUNT = 1 << 20


_ADAPTERS_BY_TYPE: dict[type, Callable[[Any], SqlValue]] = {
    date: str,
    datetime: str,
    bytearray: bytes,
    memoryview: bytes,
}


def _copy_parameters(parameters: Parameters) -> Parameters:
    """Converts the types that `sqlite3` also accepts. The encoder refuses what is neither a mapping nor a sequence."""
    if isinstance(parameters, list | tuple):
        return [adapt(value) if (adapt := _ADAPTERS_BY_TYPE.get(type(value))) else value for value in parameters]
    if isinstance(parameters, Mapping):
        return dict(zip(parameters, _copy_parameters(list(parameters.values())), strict=True))
    if isinstance(parameters, Sequence) and not isinstance(parameters, str | bytes | bytearray | memoryview):
        return _copy_parameters(list(parameters))
    return parameters


def _split_into_batches(sql: str, parameter_sets: Iterable[Parameters]) -> Iterator[list[Statement]]:
    batch: list[Statement] = []
    batch_character_count = 0
    for parameters in parameter_sets:
        # A generator may change one object and yield it again.
        values = _copy_parameters(parameters)
        items = values.values() if isinstance(values, dict) else values
        character_count = len(sql) + sum(len(value) for value in items if isinstance(value, str | bytes))
        is_full = batch_character_count + character_count > MAX_BATCH_CHARACTER_COUNT
        if batch and (is_full or len(batch) == MAX_BATCH_STATEMENT_COUNT):
            yield batch
            batch, batch_character_count = [], 0
        batch.append((sql, values))
        batch_character_count += character_count
    if batch:
        yield batch


class Cursor:
    def __init__(self, execute_batch: Callable[[list[Statement]], list[Result]]) -> None:
        self._execute_batch = execute_batch
        self._is_closed = False
        self._rows: Iterator[Row] = iter(())
        self.arraysize = 1
        self.description: list[tuple[str, str | None, None, None, None, None, None]] | None = None
        self.rowcount = -1
        self.lastrowid: int | None = None

    def execute(self, sql: str, parameters: Parameters = ()) -> Self:
        self._reset()
        (result,) = self._execute_batch([(sql, _copy_parameters(parameters))])
        if result.columns:
            columns = zip(result.columns, result.column_types or [None] * len(result.columns), strict=True)
            self.description = [(name, type_name, None, None, None, None, None) for name, type_name in columns]
        self._rows = iter(result.rows)
        self.rowcount = len(result.rows) if result.columns else result.changes
        self.lastrowid = result.last_insert_rowid
        return self

    def executemany(self, sql: str, parameter_sets: Iterable[Parameters]) -> Self:
        """Sends many statements in each round trip, and discards their rows."""
        self._reset()
        batches = map(self._execute_batch, _split_into_batches(sql, parameter_sets))
        self.rowcount = sum(result.changes for results in batches for result in results)
        return self

    def fetchone(self) -> Row | None:
        return next(iter(self), None)

    def fetchmany(self, size: int | None = None) -> list[Row]:
        return list(islice(self, self.arraysize if size is None else size))

    def fetchall(self) -> list[Row]:
        return list(self)

    def close(self) -> None:
        self._rows, self.description, self._is_closed = iter(()), None, True

    def setinputsizes(self, sizes: object) -> None:
        """PEP 249 lets it do nothing."""

    def setoutputsize(self, size: int, column: int | None = None) -> None:
        """PEP 249 lets it do nothing."""

    def __iter__(self) -> Iterator[Row]:
        if self.description is None:
            raise ProgrammingError("the cursor is closed, or its last statement has no result set")
        return self._rows

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def _reset(self) -> None:
        if self._is_closed:
            raise InterfaceError("the cursor is closed")
        self._rows, self.description, self.rowcount = iter(()), None, -1
