"""The SQL of expressions. Each yields the type that `value_types` infers, or fails. See journal/django-value-types.md."""

from copy import copy
from decimal import Decimal
from functools import singledispatch
from typing import Any

from django.core.exceptions import EmptyResultSet, FullResultSet
from django.db import NotSupportedError
from django.db.models import (
    Aggregate,
    Avg,
    Case,
    Expression,
    ExpressionWrapper,
    Func,
    Lookup,
    Subquery,
    Sum,
    Value,
    Window,
)
from django.db.models.expressions import (
    Col,
    CombinedExpression,
    DatabaseDefault,
    ExpressionList,
    OrderBy,
    SQLiteNumericMixin,
)
from django.db.models.functions import (
    Abs,
    ACos,
    ASin,
    Cast,
    Ceil,
    ConcatPair,
    Exp,
    Floor,
    JSONArray,
    JSONObject,
    Left,
    Ln,
    Log,
    Mod,
    Now,
    Power,
    Random,
    Right,
    Round,
    Sqrt,
    Substr,
)
from django.db.models.sql import InsertQuery, UpdateQuery
from django.db.models.sql.where import WhereNode

from .conversions import (
    CHECK_OVERFLOW,
    IDENTITY,
    ROUND_APPROXIMATE_DECIMAL,
    ROUND_FLOAT,
    build_decimal_limit_check,
    build_failure,
    get_conversion,
    get_schema_template,
)
from .json_values import (
    compile_json_text,
    convert_comparison,
    expand_generated_keys,
    has_json_text,
    resolve_generated_sort_key,
    resolve_json_member,
    tag_sort_key,
)
from .operations import Fragment, fill_template
from .subqueries import list_row_set_operands
from .value_types import (
    BOOLEAN,
    DATE,
    DATE_TYPES,
    DECIMAL,
    DURATION,
    FLOAT,
    INTEGER,
    JSON,
    NUMBER_TYPES,
    SELECTING_CLASSES,
    TEXT,
    TIME,
    TIMESTAMP,
    UUID,
    Conversion,
    ValueType,
    apply_declared_type,
    get_declared_type,
    get_field_type,
    infer_arithmetic_type,
    infer_common_type,
    infer_operand_types,
    infer_result_type,
    infer_value_type,
    is_integer_sum,
    is_plain_subquery,
    is_text_literal,
    list_value_operands,
    replace_value_operands,
)

MAX_OPERATOR_COUNT = 16
MICROSECONDS_PER_DAY = 86_400_000_000

_DECIMAL_OPERATORS = ("+", "-", "*", "/", "%%")
_COMPARISON_NAMES = ("exact", "gt", "gte", "lt", "lte", "in", "range")
_ORDERED_TYPES = {*NUMBER_TYPES, *DATE_TYPES, TIME, DURATION}
_MATH_MODULE = Abs.__module__
# SQLite returns NULL or an infinity for an argument outside their domain.
_PARTIAL_FUNCTIONS = (ACos, ASin, Exp, Ln, Log, Power, Sqrt)
# Their SQL is built here, without `Func.as_sql`.
_REWRITTEN_FUNCTIONS = (Cast, Left, Log, Mod, Round, Substr)
_SUBSTRING_TEMPLATES = {
    Left: "substr({0}, 1, CASE WHEN {1} < 0 THEN max(length({0}) + {1}, 0) ELSE {1} END)",
    Right: "substr({0}, 1 + CASE WHEN {1} < 0 THEN -({1}) ELSE max(length({0}) - ({1}), 0) END)",
    Substr: f"substr({{0}}, {{1}}, CASE WHEN {{2}} < 0 THEN {build_failure('a length is negative')} ELSE {{2}} END)",
}


class FinalExpression(ExpressionWrapper):
    """An expression whose `as_sql` is used unchanged."""

    as_sqlite = None

    def __repr__(self) -> str:
        return repr(self.expression)


class StoredValue(FinalExpression):
    """The value of `expression` in the form of the column `output_field`."""

    def as_sql(self, compiler: Any, connection: Any) -> Fragment:
        field, node = self.output_field, self.expression
        column_type = get_field_type(field)
        if column_type is JSON:
            return compile_json_text(compiler, node)
        if column_type is DECIMAL:
            return fill_template(build_decimal_limit_check(field), _compile_cast(Cast(node, field), compiler))
        if infer_value_type(node) is not column_type or _is_copied_value(node):
            return compile_as_type(compiler, node, column_type)
        # A function can return another type than it declares, and an integer can overflow.
        return _convert_once(compiler, get_conversion(None, column_type), compiler.compile(node))


class _JsonMember(FinalExpression):
    """SQLite would take JSON text for a string, and a boolean for a number."""

    def as_sql(self, compiler: Any, connection: Any) -> Fragment:
        try:
            return self._compile_member(compiler, self.expression)
        except (EmptyResultSet, FullResultSet) as error:
            # A condition has no `empty_result_set_value`.
            if isinstance(self.expression, WhereNode):
                return self._compile_member(compiler, Value(isinstance(error, FullResultSet)))
            return self._compile_member(compiler, _fold_argument(compiler, self.expression))

    def _compile_member(self, compiler: Any, node: Any) -> Fragment:
        if infer_value_type(node) is BOOLEAN:
            return fill_template(
                "json(CASE NOT ({0}) WHEN 0 THEN 'true' WHEN 1 THEN 'false' END)", compiler.compile(node)
            )
        return fill_template("json({0})", compile_json_text(compiler, node, is_lenient=True))


class _WindowFunction(FinalExpression):
    """Nothing may come between a function and its OVER, so the `Window` converts the result."""

    def as_sql(self, compiler: Any, connection: Any) -> Fragment:
        return _compile_operation(self.expression, compiler)


def compile_expression(node: Any, compiler: Any) -> Fragment | None:
    """Returns None for a node that needs no change."""
    if isinstance(node, (Col, Value, FinalExpression)) or not isinstance(node, (Expression, Subquery)):
        return None
    result_type = infer_result_type(node)
    value_type = apply_declared_type(node, result_type)
    if result_type is DURATION and value_type in NUMBER_TYPES and _has_undeclared_duration(node):
        return compile_as_type(compiler, _replace_durations(node), value_type)
    try:
        fragment = _compile_operation(node, compiler)
    except (EmptyResultSet, FullResultSet):
        if not isinstance(node, _REWRITTEN_FUNCTIONS):
            raise
        function = node.copy()
        function.set_source_expressions([_fold_argument(compiler, source) for source in node.get_source_expressions()])
        fragment = _compile_operation(function, compiler)
    if is_plain_subquery(node):
        return _convert_rows(_get_result_conversion(node, result_type), fragment)
    return _convert_value(compiler, _get_result_conversion(node, result_type), fragment)


def _fold_argument(compiler: Any, node: Any) -> Any:
    """Returns `node`, or the constant with which `Func.as_sql` replaces it, as for a subquery with an empty `in` list.

    If the exception escapes instead, Django selects 0 for the whole expression, or skips the statement.
    """
    try:
        compiler.compile(node)
    except EmptyResultSet:
        if (value := getattr(node, "empty_result_set_value", NotImplemented)) is NotImplemented:
            raise
        return Value(value)
    except FullResultSet:
        return Value(True)
    return node


def _compile_null_checks(compiler: Any, nodes: list[Any]) -> list[Fragment]:
    """Returns the SQL of the operands whose NULL makes one of `nodes` NULL. Call it after `nodes` have compiled."""
    fragments = []
    for operand in (operand for node in nodes for operand in _list_arithmetic_operands(node)):
        try:
            fragments.append(compiler.compile(operand))
        except (EmptyResultSet, FullResultSet):
            fragments.append(compiler.compile(_fold_argument(compiler, operand)))
    return fragments


def compile_as_type(compiler: Any, node: Any, target_type: ValueType | None) -> Fragment:
    source_type = infer_value_type(node)
    if source_type is DURATION and target_type in NUMBER_TYPES and get_declared_type(node) is not DURATION:
        return compile_as_type(compiler, _replace_durations(node), target_type)
    if target_type is INTEGER and _is_decimal_arithmetic(node):
        return fill_template("CAST({0} AS INTEGER)", _apply_decimal_operator(compiler, node, "round", Value(0)))
    if (source_type, target_type) == (FLOAT, INTEGER) and not _reads_float(node):
        template = ROUND_APPROXIMATE_DECIMAL
    else:
        template = get_conversion(source_type, target_type, node.output_field if isinstance(node, Col | Cast) else None)
    fragment = compiler.compile(node)
    if is_plain_subquery(node):
        return _convert_rows(template, fragment)
    # A parser compares its operand with itself, and a function such as `random` would differ.
    is_parsed_function = source_type in (None, TEXT) and not isinstance(node, Col | Value)
    if is_parsed_function and isinstance(compiler.query, InsertQuery | UpdateQuery):
        return _convert_once(compiler, template, fragment)
    return _convert_value(compiler, template, fragment)


def _is_in_schema(compiler: Any) -> bool:
    """A default, a generated column, an index and a constraint may not call the server's functions."""
    return not compiler.query.alias_cols


def _checks_domains(compiler: Any) -> bool:
    return not _is_in_schema(compiler) or bool(compiler.connection.checks_domains_in_schema)


def _convert_value(compiler: Any, template: str, fragment: Fragment) -> Fragment:
    return fill_template(get_schema_template(template) if _is_in_schema(compiler) else template, fragment)


def _convert_once(compiler: Any, template: str, fragment: Fragment) -> Fragment:
    """Evaluates `fragment` once for each row that is written. SQLite caches a subquery unless it reads that row."""
    if template == IDENTITY:
        return fragment
    query, row_column = compiler.query, "NULL"
    if isinstance(query, UpdateQuery):
        options = query.get_meta().concrete_model._meta
        row_column, _ = compiler.compile(Col(options.db_table, options.local_concrete_fields[0]))
    return fill_template(
        f"(SELECT {template.format('value')} FROM (SELECT {{0}} AS value, {{1}}))", fragment, (row_column, [])
    )


def _get_result_conversion(node: Any, result_type: ValueType | None) -> str:
    value_type = apply_declared_type(node, result_type)
    if isinstance(node, Avg) and result_type is DURATION:
        return ROUND_FLOAT if value_type not in (DECIMAL, FLOAT) else IDENTITY
    if value_type is not DECIMAL or not _has_numeric_cast(node):
        return IDENTITY if result_type is None else get_conversion(result_type, value_type)
    if result_type in NUMBER_TYPES or type(node).__module__ == _MATH_MODULE:
        # As in Django's SQLite backend, so that the expression matches an existing index.
        return "(CAST({0} AS NUMERIC))"
    return get_conversion(result_type, value_type)


def _has_numeric_cast(node: Any) -> bool:
    return getattr(type(node), "as_sqlite", None) is SQLiteNumericMixin.as_sqlite


def _convert_rows(template: str, query: Fragment) -> Fragment:
    """Evaluates `query` once, however often `template` has its value, and keeps all rows for `IN`."""
    if template == IDENTITY:
        return query
    return fill_template(
        f"(WITH unconverted(value) AS {{0}} SELECT {template.format('value')} FROM unconverted)", query
    )


def _is_copied_value(node: Any) -> bool:
    if isinstance(node, (*SELECTING_CLASSES, DatabaseDefault)):
        return all(map(_is_copied_value, list_value_operands(node)))
    return isinstance(node, Col | Value)


def _reads_float(node: Any) -> bool:
    """PostgreSQL takes a float literal as a decimal, and rounds only the halves of other floats to even."""
    if operands := list_value_operands(node):
        return any(map(_reads_float, operands))
    return not isinstance(node, Value) and infer_value_type(node) is FLOAT


def _has_undeclared_duration(node: Any) -> bool:
    return any(get_declared_type(operand) is not DURATION for operand in list_value_operands(node))


def _replace_durations(node: Any) -> Any:
    """Returns `node` on numbers of microseconds. As a duration, `F("term") / 3.6e9` would be rounded to 2 for 1.5."""

    def replace_operand(operand: Any) -> Any:
        if infer_value_type(operand) is not DURATION:
            return operand
        return Conversion(operand, DECIMAL) if get_declared_type(operand) is DURATION else _replace_durations(operand)

    if isinstance(node, Window):
        window = node.copy()
        window.source_expression = _replace_durations(node.source_expression)
        return window
    if isinstance(node, CombinedExpression) and DURATION not in infer_operand_types(node.lhs, node.rhs):
        return Conversion(ExpressionWrapper(node, Conversion(node, DURATION).output_field), DECIMAL)
    if isinstance(node, CombinedExpression):
        return CombinedExpression(replace_operand(node.lhs), node.connector, replace_operand(node.rhs))
    if not isinstance(node, Case | Func | ExpressionWrapper):
        raise NotSupportedError(f"set the output_field of {node!r}, whose duration is used as a number")
    return replace_value_operands(node, replace_operand)


def _convert_operands(node: Any, value_type: ValueType | None) -> Any:
    return replace_value_operands(node, lambda operand: Conversion(operand, value_type)) if value_type else node


def _compile_with_django(node: Any, compiler: Any, **options: Any) -> Fragment:
    """Omits Django's cast of a decimal result, which takes the numeric prefix of any text."""
    if isinstance(node, Aggregate) and node.filter is not None:
        # An aggregate calls the `as_sql` of its filter directly, and a `WhereNode` uses the compiler.
        node = node.copy()
        node.filter = WhereNode([node.filter])
    compile_node = node.as_sql if _has_numeric_cast(node) else getattr(node, "as_sqlite", node.as_sql)
    fragment: Fragment = compile_node(compiler, compiler.connection, **options)
    return fragment


@singledispatch
def _compile_operation(node: Any, compiler: Any) -> Fragment:
    """The SQL yields the type of `infer_result_type`."""
    if isinstance(node, (*SELECTING_CLASSES, Abs, Ceil, Floor)):
        node = _convert_operands(node, infer_result_type(node))
    elif type(node).__module__ == _MATH_MODULE:
        return _compile_math_function(node, compiler)
    return _compile_with_django(node, compiler)


def _compile_math_function(node: Any, compiler: Any) -> Fragment:
    function, operands = node.copy(), [Conversion(operand, FLOAT) for operand in node.get_source_expressions()]
    function.set_source_expressions(operands)
    if isinstance(node, Log) and _checks_domains(compiler):
        # SQLite's LOG is also NULL for a base below 1.
        result = fill_template("(LN({1}) / LN({0}))", *map(compiler.compile, operands))
    else:
        result = _compile_with_django(function, compiler)
    return _check_domain(compiler, node, node.function, result) if isinstance(node, _PARTIAL_FUNCTIONS) else result


def _check_domain(compiler: Any, node: Any, function_name: str, result: Fragment) -> Fragment:
    """Fails if `result` is infinite, or NULL although no operand of `node` is."""
    if not _checks_domains(compiler):
        return result
    operands = _compile_null_checks(compiler, [node])
    conditions = " AND ".join(f"({{{index + 1}}}) IS NOT NULL" for index in range(len(operands)))
    failure = build_failure(f"an argument of {function_name} is outside its domain")
    return fill_template(
        f"coalesce(nullif(nullif({{0}}, 9e999), -9e999), CASE WHEN {conditions} THEN {failure} END)", result, *operands
    )


@_compile_operation.register(Conversion)
def _compile_conversion(node: Any, compiler: Any) -> Fragment:
    try:
        return compile_as_type(compiler, node.expression, node.value_type)
    except FullResultSet:
        # The enclosing function would substitute an unconverted constant.
        return compile_as_type(compiler, Value(True), node.value_type)


@_compile_operation.register(Mod)
def _compile_remainder(node: Any, compiler: Any) -> Fragment:
    left, right = node.source_expressions
    return _compile_operation(CombinedExpression(left, "%%", right), compiler)


@_compile_operation.register(CombinedExpression)
def _compile_arithmetic(node: Any, compiler: Any) -> Fragment:
    left_type, right_type = infer_operand_types(node.lhs, node.rhs)
    operator, result_type = node.connector, infer_arithmetic_type(left_type, node.connector, right_type)
    if result_type is DECIMAL and operator in _DECIMAL_OPERATORS:
        return _apply_decimal_operator(compiler, node.lhs, operator, node.rhs)
    left, right = compile_as_type(compiler, node.lhs, left_type), compile_as_type(compiler, node.rhs, right_type)
    if operator in ("/", "%%"):
        right = _check_divisor(compiler, node.rhs, right, [node.lhs])
    if result_type in (*DATE_TYPES, TIME):
        is_offset_first = left_type in (DURATION, INTEGER)
        return _add_offset(result_type, operator, *((right, left) if is_offset_first else (left, right)))
    if left_type in (*DATE_TYPES, TIME):
        field_name = "TimeField" if left_type is TIME else "DateTimeField"
        difference: Fragment = compiler.connection.ops.subtract_temporals(field_name, left, right)
        return difference
    is_integral = {left_type, right_type} <= {BOOLEAN, INTEGER, DURATION}
    # A decimal column, or `Coalesce` of a float and 0, can yield one of SQLite's integers.
    if result_type is DURATION and (operator == "/" or not is_integral):
        return fill_template(ROUND_FLOAT, fill_template(f"(CAST({{0}} AS REAL) {operator} {{1}})", left, right))
    templates = {"#": "(({0} | {1}) - ({0} & {1}))", "^": "POWER({0},{1})"}
    if not is_integral:
        templates |= {"/": "(CAST({0} AS REAL) / {1})", "%%": "MOD({0}, {1})"}
    result = fill_template(templates.get(operator, f"({{0}} {operator} {{1}})"), left, right)
    if operator == "^":
        return _check_domain(compiler, node, "POWER", result)
    return fill_template(CHECK_OVERFLOW, result) if is_integral and operator == "*" else result


def _list_arithmetic_operands(node: Any) -> list[Any]:
    """`node` is NULL if one of these is."""
    if isinstance(node, CombinedExpression | Round) or type(node) in (ExpressionWrapper, *_PARTIAL_FUNCTIONS):
        return [operand for source in node.get_source_expressions() for operand in _list_arithmetic_operands(source)]
    return [node]


def _check_divisor(compiler: Any, node: Any, divisor: Fragment, dividend_parts: list[Any]) -> Fragment:
    """SQLite's quotient would be NULL, which an update would store."""
    if not _checks_domains(compiler) or (isinstance(node, Value) and node.value and not is_text_literal(node)):
        return divisor
    # A copy of the dividend itself would double the SQL with each division.
    operands = _compile_null_checks(compiler, dividend_parts)
    conditions = " AND ".join(f"({{{index + 1}}}) IS NOT NULL" for index in range(len(operands)))
    failure = f"CASE WHEN {conditions} THEN {build_failure('division by zero')} END"
    # So would a copy of the divisor. Inside the check, '' represents NULL.
    return fill_template(f"nullif(coalesce(nullif(ifnull({{0}}, ''), 0), {failure}), '')", divisor, *operands)


def _add_offset(result_type: ValueType, operator: str, base: Fragment, offset: Fragment) -> Fragment:
    templates = {
        TIMESTAMP: f"quirelog_add_microseconds({{0}}, {operator}({{1}}))",
        DATE: f"substr(quirelog_add_microseconds({{0}}, {operator}({{1}}) * {MICROSECONDS_PER_DAY}), 1, 10)",
        TIME: f"substr(quirelog_add_microseconds('2000-01-01 ' || {{0}}, {operator}({{1}}) %% {MICROSECONDS_PER_DAY}), 12)",
    }
    return fill_template(templates[result_type], base, offset)


def _is_decimal_arithmetic(node: Any) -> bool:
    is_operator = isinstance(node, CombinedExpression) and node.connector in _DECIMAL_OPERATORS
    return is_operator and infer_result_type(node) is DECIMAL


def _has_rounded_quotient(node: Any) -> bool:
    """A constant divisor such as 100 or 8 only moves the decimal point, or multiplies."""
    if isinstance(node, CombinedExpression) and node.connector == "/" and infer_result_type(node) is DECIMAL:
        divisor = node.rhs.value if isinstance(node.rhs, Value) else None
        if not (isinstance(divisor, int | Decimal) and divisor and 10**64 % divisor.as_integer_ratio()[0] == 0):
            return True
    operands = [] if isinstance(node, Round) else list_value_operands(node)
    return isinstance(node, Avg) or any(map(_has_rounded_quotient, operands))


def _declares_decimal(node: Any) -> bool:
    """False for what only PostgreSQL's rules make a decimal, such as a rounded integer or a quotient of durations."""
    if isinstance(node, CombinedExpression | Conversion):
        return any(map(_declares_decimal, node.get_source_expressions()))
    return get_declared_type(node) is DECIMAL


def _apply_float_operator(compiler: Any, left: Any, operator: str, right: Any) -> Fragment:
    first, second = compile_as_type(compiler, left, DECIMAL), compile_as_type(compiler, right, DECIMAL)
    if operator in ("/", "%%"):
        second = _check_divisor(compiler, right, second, [left])
    templates = {"round": "round({0}, {1})", "%%": "MOD({0}, {1})"}
    return fill_template(templates.get(operator, f"(CAST({{0}} AS REAL) {operator} {{1}})"), first, second)


def _apply_decimal_operator(compiler: Any, left: Any, operator: str, right: Any) -> Fragment:
    """Takes the operators of `left` into the same call, where intermediate results may have any number of digits."""
    if _is_in_schema(compiler) and not (_declares_decimal(left) or _declares_decimal(right)):
        return _apply_float_operator(compiler, left, operator, right)
    steps = [(operator, right)]
    if operator in ("+", "-", "*") and (_has_rounded_quotient(left) or _has_rounded_quotient(right)):
        # The result is no more exact than the quotient, and a division rounds it likewise.
        steps.append(("/", Value(1)))
    while len(steps) < MAX_OPERATOR_COUNT:
        if type(left) is ExpressionWrapper and infer_value_type(left) in NUMBER_TYPES:
            is_duration = infer_result_type(left) is DURATION
            left = (_replace_durations(left) if is_duration else left).expression
        elif _is_decimal_arithmetic(left):
            steps.insert(0, (left.connector, left.rhs))
            left = left.lhs
        elif infer_value_type(left) is DURATION and get_declared_type(left) is not DURATION and len(steps) == 1:
            left = _replace_durations(left)
        else:
            break
    arguments = compile_as_type(compiler, left, DECIMAL)
    for index, (name, node) in enumerate(steps):
        operand = compile_as_type(compiler, node, DECIMAL)
        if name in ("/", "%%"):
            operand = _check_divisor(compiler, node, operand, [left, *(part for _, part in steps[:index])])
        arguments = fill_template(f"{{0}}, '{name}', {{1}}", arguments, operand)
    # The CAST gives the result an affinity, so that it compares as a number with a parameter's text.
    return fill_template("CAST(quirelog_decimal({0}) AS NUMERIC)", arguments)


@_compile_operation.register(Sum | Avg)
def _compile_aggregate(node: Any, compiler: Any) -> Fragment:
    result_type = infer_result_type(node)
    if result_type is not DECIMAL:
        return _compile_with_django(node, compiler)
    sum_function = "quirelog_decimal_rounded_sum" if _has_rounded_quotient(node) else "quirelog_decimal_sum"
    function = sum_function if isinstance(node, Sum) else "quirelog_decimal_avg"
    return _compile_with_django(_convert_operands(node, DECIMAL), compiler, function=function)


@_compile_operation.register(Round)
def _compile_round(node: Any, compiler: Any) -> Fragment:
    number, precision = node.source_expressions
    if infer_result_type(node) is FLOAT:
        return _compile_with_django(node, compiler)
    if _is_in_schema(compiler) and not _declares_decimal(node):
        return _compile_with_django(_convert_operands(node, DECIMAL), compiler)
    return _apply_decimal_operator(compiler, number, "round", precision)


@_compile_operation.register(Cast)
def _compile_cast(node: Any, compiler: Any) -> Fragment:
    (source,) = node.get_source_expressions()
    target_type = get_declared_type(node)
    if target_type is DECIMAL and node.output_field.decimal_places is not None:
        return _apply_decimal_operator(compiler, source, "round", Value(node.output_field.decimal_places))
    if target_type is None:
        return _compile_with_django(node, compiler)
    fragment = compile_as_type(compiler, source, target_type)
    if target_type is INTEGER and is_integer_sum(source):
        # The cast would clamp the float of an overflow.
        fragment = fill_template(CHECK_OVERFLOW, fragment)
    if target_type in (*DATE_TYPES, TIME):
        return fragment
    return fill_template(f"CAST({{0}} AS {node.output_field.cast_db_type(compiler.connection)})", fragment)


@_compile_operation.register(ConcatPair)
def _compile_concatenation(node: Any, compiler: Any) -> Fragment:
    pair = node.copy()
    pair.set_source_expressions([Conversion(operand, TEXT) for operand in node.get_source_expressions()])
    return _compile_with_django(pair, compiler)


@_compile_operation.register(Left | Substr)
def _compile_substring(node: Any, compiler: Any) -> Fragment:
    """For a negative length, SQLite returns the characters before the position."""
    sources = node.get_source_expressions()
    length = sources[-1] if isinstance(node, Left) or len(sources) == 3 else Value(1)
    is_positive = isinstance(length, Value) and isinstance(length.value, int) and length.value > 0
    if is_positive or type(node) not in _SUBSTRING_TEMPLATES:
        return _compile_with_django(node, compiler)
    return fill_template(_SUBSTRING_TEMPLATES[type(node)], *map(compiler.compile, sources))


@_compile_operation.register(JSONObject | JSONArray)
def _compile_json_container(node: Any, compiler: Any) -> Fragment:
    container = node.copy()
    container.set_source_expressions(
        [
            _JsonMember(member, None) if infer_value_type(member) is BOOLEAN or has_json_text(member) else member
            for member in map(resolve_json_member, node.get_source_expressions())
        ]
    )
    return _compile_with_django(container, compiler)


@_compile_operation.register(OrderBy)
def _compile_order(node: Any, compiler: Any) -> Fragment:
    order = node.copy()
    # An index keeps its column, and a union can sort only by its result columns.
    keeps_column = _is_in_schema(compiler) or compiler.query.combinator
    order.expression = tag_sort_key(node.expression if keeps_column else resolve_generated_sort_key(node.expression))
    return _compile_with_django(order, compiler)


@_compile_operation.register(Random)
def _compile_random(node: Any, compiler: Any) -> Fragment:
    return f"((random() & {2**53 - 1}) / {2**53}.0)", []


@_compile_operation.register(Now)
def _compile_now(node: Any, compiler: Any) -> Fragment:
    """Timestamps compare as text, and a parameter has six decimal places or none."""
    return "replace(strftime('%%Y-%%m-%%d %%H:%%M:%%f000', 'now'), '.000000', '')", []


@_compile_operation.register(Window)
def _compile_window(node: Any, compiler: Any) -> Fragment:
    window, function = node.copy(), node.source_expression
    result_type = infer_result_type(function)
    if result_type is DURATION and infer_value_type(function) in NUMBER_TYPES:
        function = _replace_durations(function)
        result_type = infer_result_type(function)
    window.source_expression = _WindowFunction(function, None)
    return fill_template(_get_result_conversion(function, result_type), window.as_sql(compiler, compiler.connection))


def _infer_literal_type(operands: list[Any]) -> ValueType | None:
    """Returns the type of the text literals among `operands`. A numeric column's affinity converts them by itself."""
    common_type = infer_common_type(operands)
    if common_type in (BOOLEAN, UUID):
        return common_type
    return common_type if common_type in NUMBER_TYPES and not isinstance(operands[0], Col) else None


@_compile_operation.register(Lookup)
def _compile_lookup(node: Any, compiler: Any) -> Fragment:
    """Gives the operands one type. As text, a date is less than its own midnight, and greater than every number."""
    if node.lookup_name == "icontains":
        # The JSON text of a generated column escapes non-ASCII characters.
        node = copy(node)
        node.lhs = expand_generated_keys(node.lhs)
    if node.lookup_name not in _COMPARISON_NAMES:
        return _compile_with_django(node, compiler)
    if (json_lookup := convert_comparison(node)) is not None:
        compiler.row_set_operands = list_row_set_operands(json_lookup) or compiler.row_set_operands
        return _compile_with_django(json_lookup, compiler)
    if not hasattr(node.rhs, "resolve_expression"):
        return _compile_with_django(node, compiler)
    if node.lookup_name == "in" and isinstance(node.rhs, ExpressionList):
        first_element, *other_elements = node.rhs.get_source_expressions()
        if is_plain_subquery(first_element) and not other_elements:
            # That means the same in SQL, and Django would compile a copy, which `row_set_operands` lacks.
            node = copy(node)
            node.rhs = first_element
    is_list = isinstance(node.rhs, ExpressionList)
    operands = [node.lhs, *(node.rhs.get_source_expressions() if is_list else [node.rhs])]
    ordered_types = _ORDERED_TYPES.intersection(map(infer_value_type, operands))
    if ordered_types <= {*NUMBER_TYPES, DURATION}:
        common_type = DECIMAL if DURATION in ordered_types and len(ordered_types) > 1 else None
    elif (common_type := infer_common_type(operands)) is None and len(ordered_types) > 1:
        raise NotSupportedError(f"cannot compare values of the types {' and '.join(sorted(ordered_types))}")
    is_converted = [infer_value_type(operand) is not common_type for operand in operands]
    if common_type is None and any(map(is_text_literal, operands)):
        common_type, is_converted = _infer_literal_type(operands), list(map(is_text_literal, operands))
    if common_type is not None:
        node = copy(node)
        left, *right = [
            Conversion(operand, common_type) if needs_conversion else operand
            for operand, needs_conversion in zip(operands, is_converted, strict=True)
        ]
        node.lhs, node.rhs = left, ExpressionList(*right) if is_list else right[0]
    return _compile_with_django(node, compiler)
