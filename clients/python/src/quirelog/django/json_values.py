"""JSON values where they leave an expression: in a result, a column, a comparison, or an object or array.

Django's key transform yields a bare SQL value, so the string "5" and the JSON text 5 look the same, and SQLite takes the
JSON text of a column for a string. In the tagged form a number is a number, a string is a blob, and any other value is its
JSON text. That form loses no type, and sorts as the bare one does. See journal/bug-django-json-values-lose-their-type.md.
"""

import json
from typing import Any

from django.db.models import Expression, ExpressionWrapper, JSONField, Subquery, Value, Window
from django.db.models.expressions import Col, ExpressionList
from django.db.models.fields.json import KeyTransform, compile_json_path
from django.db.models.functions import Cast, Greatest, JSONArray, JSONObject, Least, NullIf
from django.db.models.sql import Query

from .operations import Fragment, fill_template
from .value_types import (
    JSON,
    SELECTING_CLASSES,
    get_declared_type,
    infer_value_type,
    is_plain_subquery,
    list_value_operands,
    replace_value_operands,
)

# An integer beyond 64 bits stays JSON text, since SQLite would extract a float.
_TAGGED_TEMPLATE = (
    "(CASE json_type({0}, {1}) WHEN 'text' THEN CAST(json_extract({0}, {1}) AS BLOB) "
    "WHEN typeof(json_extract({0}, {1})) THEN coalesce(json_extract({0}, {1}), 'null') ELSE ({0}) -> {1} END)"
)
_TEXT_TEMPLATE = (
    "CASE typeof({0}) WHEN 'blob' THEN json_quote(CAST({0} AS TEXT)) WHEN 'real' THEN quote({0}) "
    "ELSE CAST({0} AS TEXT) END"
)
_LENIENT_TEXT_TEMPLATE = "CASE WHEN NOT json_valid({0}) THEN json_quote({0}) ELSE {0} END"


class _TaggedValue(Expression):
    """The tagged form of a key transform, or of a whole JSON value."""

    def __init__(self, expression: Any) -> None:
        super().__init__(expression.output_field)
        self.expression = expression

    def get_source_expressions(self) -> list[Any]:
        return [self.expression]

    def set_source_expressions(self, expressions: list[Any]) -> None:
        (self.expression,) = expressions

    def as_sql(self, compiler: Any, connection: Any) -> Fragment:
        return fill_template(_TAGGED_TEMPLATE, *_compile_document_and_path(compiler, self.expression))


def _compile_document_and_path(compiler: Any, node: Any) -> tuple[Fragment, Fragment]:
    if not isinstance(node, KeyTransform):
        return compiler.compile(node), ("'$'", [])
    sql, parameters, keys = node.preprocess_lhs(compiler, compiler.connection)
    return (sql, parameters), ("%s", [compile_json_path(keys)])


def tag_key_transforms(node: Any) -> Any | None:
    """Returns `node` in a form that `decode_tagged_value` reads, or None unless it can yield a key transform's value."""
    if isinstance(node, Col | Value) or not _selects_key_transform(node):
        return None
    if isinstance(node, KeyTransform):
        return _TaggedValue(node)
    if isinstance(node, Query):
        query = node.clone()
        query.select = tuple(map(_tag_operand, query.select))
        query.annotations.update({name: _tag_operand(value) for name, value in query.annotation_select.items()})
        query._annotation_select_cache = None
        return query
    if isinstance(node, Subquery | Window):
        source, *other_sources = node.get_source_expressions()
        result = node.copy()
        result.set_source_expressions([_tag_operand(source), *other_sources])
        return result
    return replace_value_operands(node, _tag_operand)


def _tag_operand(node: Any) -> Any:
    return tag_key_transforms(node) or node


def _selects_key_transform(node: Any) -> bool:
    """It does not look into a comparison of several operands, whose result the tags would change."""
    if isinstance(node, KeyTransform):
        return type(node) is KeyTransform and get_declared_type(node) is JSON
    is_selection = isinstance(node, (*SELECTING_CLASSES, ExpressionWrapper, Window)) or is_plain_subquery(node)
    if not is_selection or isinstance(node, Greatest | Least | NullIf) or getattr(node, "combinator", None):
        return False
    return any(map(_selects_key_transform, list_value_operands(node))) and get_declared_type(node) is JSON


def has_json_text(node: Any) -> bool:
    """Whether `compile_json_text` knows the form of each value that `node` can yield. The application's SQL has any."""

    def has_known_form(node: Any) -> bool:
        if operands := list_value_operands(node):
            return all(map(has_known_form, operands))
        return isinstance(node, Col | Value | Cast | JSONArray | JSONObject | _TaggedValue)

    return infer_value_type(node) is JSON and has_known_form(_tag_operand(node))


def decode_tagged_value(value: Any, *_: Any) -> Any:
    """Returns the JSON text that `JSONField` parses."""
    if isinstance(value, bytes):
        return json.dumps(value.decode(errors="surrogatepass"))
    return json.dumps(value) if isinstance(value, int | float) else value


def compile_json_text(compiler: Any, node: Any, *, is_lenient: bool = False) -> Fragment:
    """With `is_lenient`, a text that is no JSON is a string, as it is for `JSONField`."""
    if isinstance(node, KeyTransform) and _selects_key_transform(node):
        return fill_template("(({0}) -> {1})", *_compile_document_and_path(compiler, node))
    if (tagged_node := tag_key_transforms(node)) is not None:
        fragment = _apply_template(compiler, _TEXT_TEMPLATE, tagged_node, compiler.compile(tagged_node))
    else:
        fragment = compiler.compile(node)
    if is_lenient and list_value_operands(node):
        return _apply_template(compiler, _LENIENT_TEXT_TEMPLATE, node, fragment)
    return fragment


def _apply_template(compiler: Any, template: str, node: Any, fragment: Fragment) -> Fragment:
    """Evaluates `fragment` once, unless it is in a schema or has a function that cannot move into a subquery."""
    if not compiler.query.alias_cols or node.contains_aggregate or getattr(node, "contains_over_clause", False):
        return fill_template(template, fragment)
    return fill_template(f"(SELECT {template.format('value')} FROM (SELECT {{0}} AS value))", fragment)


def tag_comparison_operands(lookup: Any) -> tuple[Any, Any] | None:
    """For a lookup that compares constants with a key transform inside another expression, whose lookups do not apply."""
    if isinstance(lookup.lhs, KeyTransform) or (left := tag_key_transforms(lookup.lhs)) is None:
        return None
    has_several = lookup.lookup_name in ("in", "range")
    if isinstance(lookup.rhs, Value) and get_declared_type(lookup.rhs) is JSON and not has_several:
        return left, _TaggedValue(lookup.rhs)
    if hasattr(lookup.rhs, "resolve_expression") or (has_several and not lookup.rhs):
        return None
    constants = [
        _TaggedValue(Value(value, left.output_field)) for value in (lookup.rhs if has_several else [lookup.rhs])
    ]
    if lookup.lookup_name == "in":
        return left, ExpressionList(*constants, output_field=JSONField())
    return left, constants if has_several else constants[0]
