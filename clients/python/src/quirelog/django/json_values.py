"""JSON values where they leave an expression: in a result, a column, a comparison, or an object or array.

Django's key transform yields a bare SQL value, so the string "5" and the JSON text 5 look the same, and SQLite takes the
JSON text of a column for a string. In the tagged form a number is a number, a string is a blob, and any other value is its
JSON text. That form loses no type, and sorts as the bare one does.

Invariant: an expression or a comparison is rewritten only if the form of every operand is known, and then all its operands get
the same form. Otherwise it keeps Django's SQL. See journal/bug-django-json-values-lose-their-type.md.
"""

import json
import operator
from collections.abc import Callable
from copy import copy
from functools import partial
from typing import Any

from django.db.models import Case, Expression, ExpressionWrapper, Field, Func, JSONField, Subquery, Value, When, Window
from django.db.models.expressions import Col, ExpressionList, Ref
from django.db.models.fields.json import KeyTransform, compile_json_path
from django.db.models.functions import Cast, Greatest, JSONArray, JSONObject, Least, NullIf
from django.db.models.lookups import IsNull
from django.db.models.sql import Query

from .operations import Fragment, fill_template
from .value_types import (
    JSON,
    SELECTING_CLASSES,
    Conversion,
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
# It reads an operand as `JSONField` does: a text that is no JSON is a string.
_TAGGED_OPERAND_TEMPLATE = (
    "(CASE WHEN typeof({0}) <> 'text' THEN {0} WHEN NOT json_valid({0}) THEN CAST({0} AS BLOB) "
    "ELSE CASE json_type({0}) WHEN 'text' THEN CAST(json_extract({0}, '$') AS BLOB) "
    "WHEN typeof(json_extract({0}, '$')) THEN coalesce(json_extract({0}, '$'), 'null') ELSE JSON_TEXT END END)"
)
_TEXT_TEMPLATE = (
    "CASE typeof({0}) WHEN 'blob' THEN json_quote(CAST({0} AS TEXT)) WHEN 'real' THEN quote({0}) "
    "ELSE CAST({0} AS TEXT) END"
)
_UNQUOTED_TEMPLATE = (
    "CAST(CASE WHEN substr({0}, 1, 1) = '\"' AND json_valid({0}) THEN json_extract({0}, '$') ELSE {0} END AS TEXT)"
)
_LENIENT_TEXT_TEMPLATE = "CASE WHEN NOT json_valid({0}) THEN json_quote({0}) ELSE {0} END"


class _TaggedValue(Expression):
    """The tagged form of a key transform, or of a whole JSON value.

    `keeps_spacing` is for a value that is stored, since Django's lookups compare a column with the text that `json.dumps` writes.
    """

    def __init__(self, expression: Any, keeps_spacing: bool = False) -> None:
        super().__init__(expression.output_field if get_declared_type(expression) is JSON else JSONField())
        self.expression, self.keeps_spacing = expression, keeps_spacing
        self.empty_result_set_value = getattr(expression, "empty_result_set_value", NotImplemented)

    def get_source_expressions(self) -> list[Any]:
        return [self.expression]

    def set_source_expressions(self, expressions: list[Any]) -> None:
        (self.expression,) = expressions

    def as_sql(self, compiler: Any, connection: Any) -> Fragment:
        node = self.expression
        if _is_key_transform(node):
            return fill_template(_TAGGED_TEMPLATE, *_compile_document_and_path(compiler, node))
        template = _TAGGED_OPERAND_TEMPLATE.replace("JSON_TEXT", "{0}" if self.keeps_spacing else "json({0})")
        return _apply_template(compiler, template, node, compiler.compile(node))


class _UnquotedValue(Func):
    """The bare form of a generated column's value, with the column's affinity, whichever form the table holds."""

    def as_sqlite(self, compiler: Any, connection: Any) -> Fragment:
        return fill_template(_UNQUOTED_TEMPLATE, *map(compiler.compile, self.source_expressions))


def _compile_document_and_path(compiler: Any, node: Any) -> tuple[Fragment, Fragment]:
    sql, parameters, keys = node.preprocess_lhs(compiler, compiler.connection)
    return (sql, parameters), ("%s", [compile_json_path(keys)])


def tag_key_transforms(node: Any, *, keeps_spacing: bool = False) -> Any | None:
    """Returns `node` in a form that `decode_tagged_value` reads, or None unless it can yield a key transform's value."""
    return _tag_value(node, keeps_spacing) if _selects_key_transform(node) and _is_taggable(node) else None


def tag_sort_key(node: Any) -> Any:
    """For ORDER BY and GROUP BY. A key transform by itself has only one form, and may have an index."""
    return node if isinstance(node, KeyTransform) else tag_key_transforms(node) or node


def _tag_value(node: Any, keeps_spacing: bool = False) -> Any:
    tag_operand = partial(_tag_value, keeps_spacing=keeps_spacing)
    # The tag goes inside a subquery, which `in` reads as a set of rows.
    if _is_selection(node) and (is_plain_subquery(node) or _selects_key_transform(node)):
        return _replace_selected_operands(node, tag_operand)
    return _TaggedValue(node, keeps_spacing)


def _replace_selected_operands(node: Any, replace_operand: Callable[[Any], Any]) -> Any:
    if isinstance(node, Query):
        query = node.clone()
        query.select = tuple(map(replace_operand, query.select))
        query.annotations.update({name: replace_operand(value) for name, value in query.annotation_select.items()})
        query._annotation_select_cache = None
        query.combined_queries = tuple(map(replace_operand, query.combined_queries))
        return query
    if isinstance(node, Subquery | Window):
        source, *other_sources = node.get_source_expressions()
        result = node.copy()
        result.set_source_expressions([replace_operand(source), *other_sources])
        return result
    return replace_value_operands(node, replace_operand)


def _is_key_transform(node: Any) -> bool:
    return type(node) is KeyTransform and get_declared_type(node) is JSON


def _is_selection(node: Any) -> bool:
    """Whether the operands of `node` can be replaced. `NullIf`, `Greatest`, `Least` and a union compare theirs."""
    if isinstance(node, Greatest | Least | NullIf) or getattr(getattr(node, "query", node), "combinator", None):
        return False
    return isinstance(node, (*SELECTING_CLASSES, ExpressionWrapper, Window)) or is_plain_subquery(node)


def _selects_key_transform(node: Any) -> bool:
    if not _is_selection(node):
        return _is_key_transform(node)
    return any(map(_selects_key_transform, list_value_operands(node))) and get_declared_type(node) is JSON


def _list_leaves(node: Any) -> list[Any]:
    """Returns the expressions whose values `node` can yield unchanged."""
    if isinstance(node, Cast) and get_declared_type(source := node.get_source_expressions()[0]) is JSON:
        return _list_leaves(source)
    is_copy = isinstance(node, (*SELECTING_CLASSES, Conversion, ExpressionWrapper, Ref, Window))
    operands = list_value_operands(node) if is_copy or is_plain_subquery(node) else []
    return [leaf for operand in operands for leaf in _list_leaves(operand)] or [node]


def _has_text_form(node: Any) -> bool:
    return all(isinstance(leaf, Col | Value | Cast | JSONArray | JSONObject) for leaf in _list_leaves(node))


def _is_taggable(node: Any) -> bool:
    """Whether each value of `node` is JSON text, or comes from a key transform that `_tag_value` reaches."""
    if _is_selection(node) and _selects_key_transform(node):
        return all(map(_is_taggable, list_value_operands(node)))
    return _is_key_transform(node) or _has_text_form(node)


def _resolve_generated_key(node: Any) -> Any | None:
    """Returns the expression of a generated JSON column, unless that is JSON text."""
    if not isinstance(node, Col) or not node.target.generated or get_declared_type(node) is not JSON:
        return None
    model = node.target.model
    expression = node.target.expression.resolve_expression(Query(model, alias_cols=node.alias is not None))
    if get_declared_type(expression) is not JSON or _has_text_form(expression):
        return None
    expression = expression.relabeled_clone({model._meta.db_table: node.alias})
    if _is_key_transform(expression):
        return expression
    # An outer join without a match makes the column NULL, but not a default in its expression.
    return Case(When(IsNull(node, False), then=expression), output_field=JSONField())


def _has_generated_key(node: Any) -> bool:
    return any(_resolve_generated_key(leaf) is not None for leaf in _list_leaves(node))


def expand_generated_keys(node: Any) -> Any:
    """Such a column has no known form: a table of release 0.4.0 holds bare values until its next rebuild."""
    if not _has_generated_key(node):
        return node
    if isinstance(node, Col):
        return _resolve_generated_key(node)
    if isinstance(node, Ref | Cast | Conversion):
        return _UnquotedValue(node, output_field=JSONField())
    return _replace_selected_operands(node, expand_generated_keys)


def resolve_generated_sort_key(node: Any) -> Any:
    """Returns the key of a generated column. As JSON text, "Ann Lee" would precede "Ann", and 10 would precede 9."""
    key = _resolve_generated_key(node.source if isinstance(node, Ref) else node)
    return key if key is not None and _is_taggable(key) else node


def resolve_json_member(node: Any) -> Any:
    """Returns `node` without the generated columns and the JSON-to-JSON cast, which hide the form of its values."""
    if isinstance(node, Cast) and all(get_declared_type(part) is JSON for part in (node, *node.source_expressions)):
        return resolve_json_member(*node.source_expressions)
    return expand_generated_keys(node)


def has_json_text(node: Any) -> bool:
    """Whether `compile_json_text` knows the form of each value that `node` can yield. The application's SQL has any."""

    def has_known_form(node: Any) -> bool:
        if operands := list_value_operands(node):
            return all(map(has_known_form, operands))
        return isinstance(node, _TaggedValue) or _has_text_form(node)

    return infer_value_type(node) is JSON and has_known_form(tag_key_transforms(node) or node)


def decode_tagged_value(value: Any, *_: Any) -> Any:
    """Returns the JSON text that `JSONField` parses."""
    if isinstance(value, bytes):
        return json.dumps(value.decode(errors="surrogatepass"))
    return json.dumps(value) if isinstance(value, int | float) else value


def compile_json_text(compiler: Any, node: Any, *, is_lenient: bool = False) -> Fragment:
    """With `is_lenient`, a text that is no JSON is a string, as it is for `JSONField`."""
    if _is_key_transform(node):
        return fill_template("(({0}) -> {1})", *_compile_document_and_path(compiler, node))
    if (tagged_node := tag_key_transforms(node, keeps_spacing=True)) is not None:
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


def convert_comparison(lookup: Any) -> Any | None:
    """Returns `lookup` with all its JSON operands in one form, or None if it keeps Django's SQL."""
    left, right = lookup.lhs, lookup.rhs
    if get_declared_type(left) is not JSON:
        return None
    is_constant = not hasattr(right, "resolve_expression")
    has_several = lookup.lookup_name in ("in", "range")
    is_list = has_several and (is_constant or isinstance(right, ExpressionList))
    elements = right.get_source_expressions() if isinstance(right, ExpressionList) else right if is_list else [right]
    nodes = [left, *(Value(element, left.output_field) if is_constant else element for element in elements)]
    if not elements or any(get_declared_type(node) is not JSON for node in nodes):
        return None
    # Two generated columns can have different forms, and an inequality has to agree with `resolve_generated_sort_key`.
    generated_limit = 1 if lookup.lookup_name in ("exact", "in") else 0
    if all(map(_has_text_form, nodes)) and sum(map(_has_generated_key, nodes)) <= generated_limit:
        return None

    # A key's own lookups convert constants to the bare form. Django selects a field's if it resolves the key later.
    has_field_lookup = type(lookup) is JSONField.get_lookups()[lookup.lookup_name]
    if is_constant and isinstance(left, Ref) and has_field_lookup and all(map(_is_key_transform, _list_leaves(left))):
        return _select_key_lookup(lookup)
    operands = list(map(expand_generated_keys, nodes))
    is_union = has_several and getattr(getattr(right, "query", right), "combinator", None)
    result = copy(lookup)
    if not is_union and all(map(_is_taggable, operands)):
        if not has_field_lookup and all(isinstance(node, KeyTransform | Value) for node in nodes):
            return None
        operands = list(map(_tag_value, operands))
    elif is_constant or all(map(operator.is_, operands, nodes)):
        return None
    if isinstance(left, KeyTransform):
        # A key's own lookups would convert the parameters of the right side.
        result.__class__ = Field.get_lookups()[lookup.lookup_name]
    result.lhs, *right_operands = operands
    if not is_list:
        (result.rhs,) = right_operands
    elif lookup.lookup_name == "in":
        result.rhs = ExpressionList(*right_operands, output_field=JSONField())
    else:
        result.rhs = right_operands
    return result


def _select_key_lookup(lookup: Any) -> Any | None:
    """For the column of an inner query that holds a key's bare values. A key has no `range`, and orders only scalars."""
    if lookup.lookup_name not in ("exact", "in") and type(lookup.rhs) not in (str, int, float):
        return None
    result = copy(lookup)
    result.__class__ = KeyTransform.get_lookups()[lookup.lookup_name]
    return result
