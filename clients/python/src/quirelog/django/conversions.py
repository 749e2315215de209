"""SQL templates that convert a value, `{0}`, to another type, or fail the statement.

SQLite's own casts never fail: they turn '1,234.50' into 1, and 'soon' into a NULL date.
"""

import sys
from typing import Any

from django.db import NotSupportedError

from .cursor import DATA_ERROR_PREFIX, MAX_DIGIT_COUNT
from .value_types import (
    BOOLEAN,
    DATE,
    DECIMAL,
    DURATION,
    FLOAT,
    INTEGER,
    JSON,
    NULL,
    NUMBER_TYPES,
    TEXT,
    TIME,
    TIMESTAMP,
    UUID,
    ValueType,
)

IDENTITY = "{0}"


def build_failure(message: str, *, shows_value: bool = False) -> str:
    """SQLite has RAISE only in triggers, but it reports the text of an invalid JSON path. A schema may use that too."""
    value = " || substr(quote({0}), 1, 100)" if shows_value else ""
    return f"json_extract('null', '{DATA_ERROR_PREFIX}{message}'{value})"


def _build_check(condition: str, result: str, description: str) -> str:
    failure = build_failure(f"the value must be {description}, not ", shows_value=True)
    return f"CASE WHEN {condition} THEN {result} WHEN {{0}} IS NOT NULL THEN {failure} END"


def _build_bound_check(bound: str, null_substitute: str, failure: str) -> str:
    """Clamps the value, and fails at either bound. It has its operand once, so that nested uses grow linearly."""
    clamped = f"ifnull(max(min({{0}}, {bound}), -{bound}), {null_substitute})"
    return f"coalesce(nullif(nullif({clamped}, {bound}), -{bound}), {failure})"


_BOUNDED_INTEGER = _build_bound_check(f"{2**63}.0", "''", build_failure("the integer result exceeds 64 bits"))
CHECK_OVERFLOW = f"nullif({_BOUNDED_INTEGER}, '')"
"""SQLite continues with a float after an integer has overflowed."""

# Every float is a multiple of the least positive one, so a product with that rounds halves to even.
_LEAST_FLOAT = "pow(2, -1074)"
ROUND_FLOAT = f"CAST({CHECK_OVERFLOW.format(f'({{0}}) * {_LEAST_FLOAT} / {_LEAST_FLOAT}')} AS INTEGER)"
_NULL_SUBSTITUTE = f"2e{MAX_DIGIT_COUNT}"
_SHORT_NUMBER = _build_bound_check(
    f"1e{MAX_DIGIT_COUNT}",
    _NULL_SUBSTITUTE,
    build_failure(f"the value must be a number of at most {MAX_DIGIT_COUNT} digits"),
).format("CAST({0} AS NUMERIC)")
ROUND_APPROXIMATE_DECIMAL = f"CAST(nullif(round(CAST(printf('%%.{MAX_DIGIT_COUNT}g', {_SHORT_NUMBER}) AS REAL)), {_NULL_SUBSTITUTE}) AS INTEGER)"

_NUMBER = "CAST({0} AS NUMERIC)"
# The comparison applies the cast's affinity to the text, which converts it only if all of it is a number.
_IS_NUMBER = f"{_NUMBER} = ({{0}}) AND abs({_NUMBER}) <= {sys.float_info.max}"
_IS_SHORT = f"(typeof({{0}}) <> 'text' OR length(trim(replace({{0}}, '.', ''), ' +-0')) <= {MAX_DIGIT_COUNT})"
_DATE = "substr({0}, 1, 10)"
_HEX_DIGITS = "lower(replace({0}, '-', ''))"
# As in PostgreSQL, an hour may have one digit.
_TIMESTAMP = "CASE WHEN substr({0}, 13, 1) = ':' THEN replace({0}, ' ', ' 0') ELSE {0} END"
_TIME = "'2000-01-01 ' || CASE WHEN substr({0}, 2, 1) = ':' THEN '0' ELSE '' END || {0}"
_PARSERS_BY_TYPE = {
    BOOLEAN: (
        "CASE WHEN lower(trim({0})) IN ('1', 't', 'true', 'y', 'yes', 'on') THEN 1 ELSE "
        + _build_check("lower(trim({0})) IN ('0', 'f', 'false', 'n', 'no', 'off')", "0", "a boolean")
        + " END"
    ),
    INTEGER: _build_check("CAST({0} AS INTEGER) = ({0})", "CAST({0} AS INTEGER)", "an integer of 64 bits"),
    DECIMAL: _build_check(f"{_IS_NUMBER} AND {_IS_SHORT}", _NUMBER, f"a number of at most {MAX_DIGIT_COUNT} digits"),
    FLOAT: _build_check(_IS_NUMBER, "CAST({0} AS REAL)", "a finite number"),
    DATE: _build_check(f"date({_DATE}, '+0 days') = {_DATE} AND date({{0}}) >= '0001'", _DATE, "a date"),
    TIMESTAMP: f"quirelog_add_microseconds({_TIMESTAMP}, 0)",
    TIME: _build_check("instr({0}, ':')", f"substr(quirelog_add_microseconds({_TIME}, 0), 12)", "a time"),
    UUID: _build_check(f"length(unhex({_HEX_DIGITS})) = 16", _HEX_DIGITS, "a UUID"),
}
_PORTABLE_TIMESTAMP = _build_check(
    f"date({_DATE}, '+0 days') = {_DATE} AND {_DATE} >= '0001' AND substr({{0}}, 12, 2) < '24' "
    "AND substr({0}, 12) NOT GLOB '*[^0-9:.]*' AND datetime({0}) IS NOT NULL",
    "datetime(substr({0}, 1, 19)) || replace('.' || substr(substr({0}, 21) || '000000', 1, 6), '.000000', '')",
    "a date or a time in ISO 8601 without an offset",
)
_SCHEMA_TEMPLATES = {
    _PARSERS_BY_TYPE[TIMESTAMP]: _PORTABLE_TIMESTAMP,
    _PARSERS_BY_TYPE[TIME]: f"substr({_PORTABLE_TIMESTAMP.format(f'({_TIME})')}, 12)",
}
_TEMPLATES_BY_TYPES: dict[tuple[ValueType | None, ValueType], str] = {
    **{(source, target): parser for source in (None, TEXT, JSON) for target, parser in _PARSERS_BY_TYPE.items()},
    **{(source, target): IDENTITY for source in NUMBER_TYPES for target in (DECIMAL, FLOAT)},
    **{(source, BOOLEAN): "(({0}) <> 0)" for source in (INTEGER, DECIMAL, FLOAT)},
    **{(DURATION, target): IDENTITY for target in (INTEGER, DECIMAL, FLOAT)},
    **{(DECIMAL, target): ROUND_APPROXIMATE_DECIMAL for target in (INTEGER, DURATION)},
    **{(FLOAT, target): ROUND_FLOAT for target in (INTEGER, DURATION)},
    (BOOLEAN, INTEGER): IDENTITY,
    (BOOLEAN, TEXT): "CASE ({0}) WHEN 1 THEN 'true' WHEN 0 THEN 'false' END",
    (INTEGER, DURATION): IDENTITY,
    (None, DURATION): _PARSERS_BY_TYPE[INTEGER],
    (TIMESTAMP, DATE): _DATE,
    (TIMESTAMP, TIME): "substr({0}, 12)",
    (DATE, TIMESTAMP): "({0} || ' 00:00:00')",
}


def get_conversion(source_type: ValueType | None, target_type: ValueType | None, source_field: Any = None) -> str:
    """`source_field` gives the text of a decimal its `decimal_places`."""
    if source_type in (target_type, NULL) or target_type in (None, NULL, JSON):
        return IDENTITY
    assert target_type is not None
    if template := _TEMPLATES_BY_TYPES.get((source_type, target_type)):
        return template
    if target_type is not TEXT:
        raise NotSupportedError(f"a value of type {source_type} cannot be converted to {target_type}")
    if source_type is DECIMAL and (place_count := getattr(source_field, "decimal_places", None)) is not None:
        return f"CASE WHEN {{0}} IS NOT NULL THEN printf('%%.{min(place_count, MAX_DIGIT_COUNT)}f', {{0}}) END"
    return IDENTITY


def get_schema_template(template: str) -> str:
    """Returns the equivalent of a conversion that calls none of the server's functions, which a schema may not."""
    return _SCHEMA_TEMPLATES.get(template, template)


def build_decimal_limit_check(field: Any, *, is_in_schema: bool = False) -> str:
    """Django could not read a row whose value exceeds `max_digits`."""
    exponent = min(field.max_digits - field.decimal_places, sys.float_info.max_10_exp)
    if is_in_schema:
        rounded = f"round({{0}}, {field.decimal_places})"
        return _build_check(f"abs({rounded}) < 1e{exponent}", rounded, f"within max_digits={field.max_digits}")
    return f"quirelog_decimal({{0}}, 'round', {field.decimal_places}, 'below', 1e{exponent})"
