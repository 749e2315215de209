"""Gives a DB-API cursor the placeholders and the Python types that Django expects of `sqlite3`."""

import re
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from decimal import Decimal
from itertools import islice
from typing import Any, Self

from django.utils.dateparse import parse_date, parse_datetime, parse_time

from .. import dbapi

MAX_DIGIT_COUNT = 15
DATA_ERROR_PREFIX = "invalid data: "
"""Starts the message with which an expression fails its statement."""

Parameters = Sequence[Any] | Mapping[str, Any]

_PLACEHOLDER_PATTERN = re.compile(r"%(%|s|\((\w+)\)s)")
_DATA_ERROR_PATTERN = re.compile(f"bad JSON path: '{DATA_ERROR_PREFIX}(.*)'", re.DOTALL)
_PARSERS_BY_COLUMN_TYPE: dict[str, Callable[[Any], Any]] = {
    "bool": lambda value: value == 1,
    "date": parse_date,
    "time": parse_time,
    "datetime": parse_datetime,
    "timestamp": parse_datetime,
}


def adapt_decimal(value: Decimal) -> float:
    """A `decimal` column holds a float, which would lose more digits silently. Text would exceed every number."""
    digits = "".join(map(str, value.as_tuple().digits)).rstrip("0")
    if not value.is_finite() or (digits and (len(digits) > MAX_DIGIT_COUNT or value.adjusted() >= MAX_DIGIT_COUNT)):
        raise dbapi.DataError(f"decimal {value} does not fit the {MAX_DIGIT_COUNT} digits that SQLite can hold")
    return float(value)


def adapt_parameters(parameters: Parameters) -> Parameters:
    if isinstance(parameters, Mapping):
        return dict(zip(parameters, adapt_parameters(list(parameters.values())), strict=True))
    return [adapt_decimal(value) if type(value) is Decimal else value for value in parameters]


def convert_placeholders(sql: str) -> str:
    if "%%" not in sql and "%(" not in sql:
        return sql.replace("%s", "?")
    return _PLACEHOLDER_PATTERN.sub(lambda match: {"%": "%", "s": "?"}.get(match[1]) or f":{match[2]}", sql)


def _parse_value(parse: Callable[[Any], Any], value: Any) -> Any:
    """Django's parsers return None for text in another format, and the next `save` would store that."""
    if value is None:
        return None
    with suppress(TypeError, ValueError):
        if (parsed := parse(value)) is not None:
            return parsed
    raise dbapi.DataError(f"the stored value {value!r} does not have the date or time format of its column")


class CursorAdapter:
    def __init__(self, cursor: dbapi.Cursor) -> None:
        self._cursor = cursor
        self._rows: Iterator[tuple[Any, ...]] = iter(())

    def execute(self, sql: str, parameters: Parameters | None = None) -> Self:
        self._rows = iter(())
        try:
            if parameters is None:
                self._cursor.execute(sql)
            else:
                self._cursor.execute(convert_placeholders(sql), adapt_parameters(parameters))
        except dbapi.OperationalError as error:
            if match := _DATA_ERROR_PATTERN.search(str(error)):
                raise dbapi.DataError(match[1].replace("''", "'")) from error.__cause__
            raise
        if self._cursor.description:
            self._rows = self._parse_rows(self._cursor.description)
        return self

    def executemany(self, sql: str, parameter_sets: Iterable[Parameters]) -> Self:
        self._rows = iter(())
        self._cursor.executemany(convert_placeholders(sql), map(adapt_parameters, parameter_sets))
        return self

    def fetchone(self) -> tuple[Any, ...] | None:
        return next(self._rows, None)

    def fetchmany(self, size: int = 1) -> list[tuple[Any, ...]]:
        return list(islice(self._rows, size))

    def fetchall(self) -> list[tuple[Any, ...]]:
        return list(self._rows)

    def __iter__(self) -> Iterator[tuple[Any, ...]]:
        return self._rows

    def __getattr__(self, name: str) -> Any:
        return getattr(self._cursor, name)

    def _parse_rows(self, description: Sequence[tuple[Any, ...]]) -> Iterator[tuple[Any, ...]]:
        parsers = [_PARSERS_BY_COLUMN_TYPE.get((column[1] or "").lower()) for column in description]
        if not any(parsers):
            return iter(self._cursor)
        return (
            tuple([value if parse is None else _parse_value(parse, value) for parse, value in zip(parsers, row)])
            for row in self._cursor
        )
