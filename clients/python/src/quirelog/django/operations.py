"""SQL for dates and times. Django's SQLite backend computes these in Python functions, which a server cannot call."""

import re
from collections.abc import Mapping, Sequence
from typing import Any

from django.conf import settings
from django.db.backends.sqlite3 import operations

from .cursor import adapt_parameters

Fragment = tuple[str, Sequence[Any]]
"""SQL and its parameters."""

# SQLite's date functions round to milliseconds, which can carry into the next day, so none gets a fraction.
_DATE = "substr({0}, 1, 10)"
_WEEKDAY = f"strftime('%%w', {_DATE})"
_MONTH = "CAST(substr({0}, 6, 2) AS INTEGER)"
_DATE_TRUNCATIONS = {
    "year": "(substr({0}, 1, 4) || '-01-01')",
    "quarter": f"(substr({{0}}, 1, 5) || substr('010101040404070707101010', 2 * {_MONTH} - 1, 2) || '-01')",
    "month": "(substr({0}, 1, 7) || '-01')",
    "week": f"date({_DATE}, '-6 days', 'weekday 1')",
    "day": _DATE,
}
_TIME_TRUNCATIONS = {
    "hour": "(substr({0}, 1, 2) || ':00:00')",
    "minute": "(substr({0}, 1, 5) || ':00')",
    "second": "substr({0}, 1, 8)",
}
_TIMESTAMP_TRUNCATIONS = {
    **{name: f"({template} || ' 00:00:00')" for name, template in _DATE_TRUNCATIONS.items()},
    "hour": "(substr({0}, 1, 13) || ':00:00')",
    "minute": "(substr({0}, 1, 16) || ':00')",
    "second": "substr({0}, 1, 19)",
}
_TIME_FIELDS = {"hour": "substr({0}, 1, 2)", "minute": "substr({0}, 4, 2)", "second": "substr({0}, 7, 2)"}
_TIMESTAMP_FIELDS = {
    "year": "substr({0}, 1, 4)",
    "iso_year": f"strftime('%%G', {_DATE})",
    "quarter": f"({_MONTH} + 2) / 3",
    "month": "substr({0}, 6, 2)",
    "week": f"strftime('%%V', {_DATE})",
    "week_day": f"{_WEEKDAY} + 1",
    "iso_week_day": f"({_WEEKDAY} + 6) %% 7 + 1",
    "day": "substr({0}, 9, 2)",
    "hour": "substr({0}, 12, 2)",
    "minute": "substr({0}, 15, 2)",
    "second": "substr({0}, 18, 2)",
}
# A time has no space, so this is the time of day of both a time and a timestamp.
_TIME_OF_DAY = "substr({0}, instr({0}, ' ') + 1)"
_MICROSECONDS = "(unixepoch(substr({0}, 1, LENGTH)) * 1000000 + substr(substr({0}, LENGTH + 2) || '000000', 1, 6))"
_FIELD_PATTERN = re.compile(r"\{(\d+)\}")


def fill_template(template: str, *fragments: Fragment) -> Fragment:
    """Replaces each `{0}`, `{1}` and so on with that fragment."""
    parameters = [value for index in _FIELD_PATTERN.findall(template) for value in fragments[int(index)][1]]
    return template.format(*[sql for sql, _ in fragments]), parameters


def _get_template(templates: Mapping[str, str], lookup_type: str) -> str:
    if lookup_type.lower() not in templates:
        raise ValueError(f"lookup_type must be one of {', '.join(templates)}, not {lookup_type!r}")
    return templates[lookup_type.lower()]


def _extract_field(templates: Mapping[str, str], lookup_type: str, fragment: Fragment) -> Fragment:
    return fill_template(f"CAST({_get_template(templates, lookup_type)} AS INTEGER)", fragment)


class DatabaseOperations(operations.DatabaseOperations):
    compiler_module = "quirelog.django.compiler"

    def date_extract_sql(self, lookup_type: str, sql: str, params: Sequence[Any]) -> Fragment:
        return _extract_field(_TIMESTAMP_FIELDS, lookup_type, (sql, params))

    def time_extract_sql(self, lookup_type: str, sql: str, params: Sequence[Any]) -> Fragment:
        return _extract_field(_TIME_FIELDS, lookup_type, (sql, params))

    def datetime_extract_sql(self, lookup_type: str, sql: str, params: Sequence[Any], tzname: str | None) -> Fragment:
        return _extract_field(_TIMESTAMP_FIELDS, lookup_type, self._convert_to_zone(sql, params, tzname))

    def date_trunc_sql(self, lookup_type: str, sql: str, params: Sequence[Any], tzname: str | None = None) -> Fragment:
        return fill_template(_get_template(_DATE_TRUNCATIONS, lookup_type), self._convert_to_zone(sql, params, tzname))

    def time_trunc_sql(self, lookup_type: str, sql: str, params: Sequence[Any], tzname: str | None = None) -> Fragment:
        time = self.datetime_cast_time_sql(sql, params, tzname)
        return fill_template(_get_template(_TIME_TRUNCATIONS, lookup_type), time)

    def datetime_trunc_sql(self, lookup_type: str, sql: str, params: Sequence[Any], tzname: str | None) -> Fragment:
        template = _get_template(_TIMESTAMP_TRUNCATIONS, lookup_type)
        return fill_template(template, self._convert_to_zone(sql, params, tzname))

    def datetime_cast_date_sql(self, sql: str, params: Sequence[Any], tzname: str | None) -> Fragment:
        return fill_template(_DATE, self._convert_to_zone(sql, params, tzname))

    def datetime_cast_time_sql(self, sql: str, params: Sequence[Any], tzname: str | None) -> Fragment:
        return fill_template(_TIME_OF_DAY, self._convert_to_zone(sql, params, tzname))

    def subtract_temporals(self, internal_type: str, lhs: Fragment, rhs: Fragment) -> Fragment:
        template = _MICROSECONDS.replace("LENGTH", "8" if internal_type == "TimeField" else "19")
        left, right = fill_template(template, lhs), fill_template(template, rhs)
        return f"({left[0]} - {right[0]})", [*left[1], *right[1]]

    def convert_datefield_value(self, value: Any, expression: Any, connection: Any) -> Any:
        """As in PostgreSQL, a union of dates and timestamps has timestamps. The base class would return None."""
        day = super().convert_datefield_value(value, expression, connection)
        return day or self.convert_datetimefield_value(value, expression, connection)

    def last_executed_query(self, cursor: Any, sql: str, params: Any) -> str:
        """The base class quotes the values with a query, which would be a round trip in each transaction."""
        if not params:
            return sql
        quote = self.connection.SchemaEditorClass(self.connection).quote_value
        try:
            values = adapt_parameters(params)
            if isinstance(values, Mapping):
                return sql % {name: quote(value) for name, value in values.items()}
            return sql % tuple(map(quote, values))
        except (self.connection.Database.DataError, ValueError):
            # Django also logs a statement whose parameters were refused, and that error must not be replaced.
            return sql

    def _references_graph(self, table_name: str) -> list[str]:
        """Returns the tables that a cascading flush of `table_name` empties. The base class needs REGEXP."""
        with self.connection.cursor() as cursor:
            cursor.execute(
                """WITH flushed(name) AS (SELECT %s UNION SELECT child.name
                FROM flushed, sqlite_master AS child, pragma_foreign_key_list(child.name) AS foreign_key
                WHERE foreign_key."table" = flushed.name COLLATE NOCASE) SELECT name FROM flushed""",
                [table_name],
            )
            return [name for (name,) in cursor.fetchall()]

    def _convert_to_zone(self, sql: str, params: Sequence[Any], tzname: str | None) -> Fragment:
        if not (tzname and settings.USE_TZ) or self.connection.timezone_name == tzname:
            return sql, params
        # Python's name for a fixed offset is "UTC+05:30".
        zones = [name.removeprefix("UTC") or name for name in (self.connection.timezone_name, tzname)]
        return f"quirelog_convert_time_zone({sql}, %s, %s)", [*params, *zones]
