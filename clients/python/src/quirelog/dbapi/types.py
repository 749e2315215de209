"""The type objects and constructors of PEP 249. SQLite has no type for times, so those are ISO 8601 text."""

import datetime
import re


class TypeObject:
    """Equals the declared type of each column that has its kind of values."""

    def __init__(self, pattern: str) -> None:
        self._pattern = re.compile(pattern, re.IGNORECASE)

    def __eq__(self, other: object) -> bool:
        return other is self or (isinstance(other, str) and self._pattern.search(other) is not None)

    def __hash__(self) -> int:
        return hash(self._pattern)


STRING = TypeObject("CHAR|CLOB|TEXT")
BINARY = TypeObject("BLOB")
NUMBER = TypeObject("INT|REAL|FLOA|DOUB|NUM|DEC")
DATETIME = TypeObject("DATE|TIME")
ROWID = TypeObject("^INTEGER$")

Binary = bytes


def Date(year: int, month: int, day: int) -> str:
    return datetime.date(year, month, day).isoformat()


def Time(hour: int, minute: int, second: int) -> str:
    return datetime.time(hour, minute, second).isoformat()


def Timestamp(year: int, month: int, day: int, hour: int, minute: int, second: int) -> str:
    return f"{Date(year, month, day)} {Time(hour, minute, second)}"


def DateFromTicks(ticks: float) -> str:
    return TimestampFromTicks(ticks).partition(" ")[0]


def TimeFromTicks(ticks: float) -> str:
    return TimestampFromTicks(ticks).partition(" ")[2]


def TimestampFromTicks(ticks: float) -> str:
    """In UTC, as SQLite's own functions are."""
    return Timestamp(*datetime.datetime.fromtimestamp(ticks, datetime.UTC).timetuple()[:6])
