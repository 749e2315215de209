"""Gives JSON to Pydantic, which parses every number with a fraction as a float.

A number keeps its scale only as a string. It is quoted only where no code of the application, and no other type of a
union, can see that string.
"""

import sys
from collections.abc import Callable, Iterable, Iterator
from functools import cached_property
from typing import Any, TypeAlias

import msgspec

Schema: TypeAlias = dict[str, Any]
"""A node of a core schema of Pydantic."""

_ANY_SCHEMA: Schema = {"type": "any"}
# The types that pass their input unchanged to the schema under this key.
_INNER_KEYS_BY_TYPE = {
    **dict.fromkeys(["definitions", "model", "dataclass", "default", "nullable", "custom-error"], "schema"),
    "function-after": "schema",
    "json-or-python": "json_schema",
    "lax-or-strict": "lax_schema",
    "call": "arguments_schema",
}
_FIELD_LIST_TYPES = frozenset(["model-fields", "dataclass-args", "typed-dict", "arguments", "named-tuple"])
_CONTAINER_TYPES = _FIELD_LIST_TYPES | {"list", "set", "frozenset", "tuple", "deque", "dict"}
# In a union with `decimal`, these leave both the number and its string to it.
_QUOTABLE_TYPES = _CONTAINER_TYPES | {"decimal", "int", "bool", "none"}
_SCALAR_TYPES = frozenset(["decimal", "int", "bool", "none", "float", "str", "literal", "enum", "date", "datetime"])


class SchemaNode:
    """The schemas that can read the JSON value at one path. Each node is built once, so a value costs one lookup."""

    def __init__(
        self, schemas: Iterable[Schema], definitions: dict[str, Schema] | None = None, tag: Any = None
    ) -> None:
        self._definitions = {} if definitions is None else definitions
        self._schemas = list(schemas)
        self._tags: list[tuple[str, Any]] = []
        self._leaves = list(self._resolve_schemas(self._schemas, tag))
        self._nodes_by_tag: dict[Any, SchemaNode] = {}
        self._children: dict[str | int | None, SchemaNode] = {}
        type_names = {schema["type"] for schema in self._leaves}
        self.is_decimal = "decimal" in type_names and type_names <= _QUOTABLE_TYPES
        self.has_members = not type_names.isdisjoint(_CONTAINER_TYPES)

    def select_variant(self, value: dict[str, Any]) -> "SchemaNode":
        """Narrows a tagged union to the choice that `value` names."""
        for tag in self._tags:
            if value.get(tag[0]) == tag[1]:
                if tag not in self._nodes_by_tag:
                    self._nodes_by_tag[tag] = SchemaNode(self._schemas, self._definitions, tag)
                return self._nodes_by_tag[tag]
        return self

    def get_child(self, key: str | int) -> "SchemaNode":
        """Returns the node of the member `key` of an object or an array."""
        if (child := self._children.get(key)) is None:
            cache_key = key if key in self._declared_keys else None if isinstance(key, str) else -1
            if (child := self._children.get(cache_key)) is None:
                schemas = [member for schema in self._leaves for member in _select_members(schema, key)]
                child = self._children[cache_key] = SchemaNode(schemas, self._definitions)
        return child

    @cached_property
    def _declared_keys(self) -> set[str | int]:
        """All other keys of an object have the same schemas, and so have all other indexes."""
        keys: set[str | int] = set()
        for schema in self._leaves:
            fields = _list_fields(schema)
            keys.update(path[0] for field in fields for path in _list_paths(field))
            keys.update(range(len(schema["items_schema"] if schema["type"] == "tuple" else fields)))
        return keys

    def _resolve_schemas(self, schemas: Iterable[Schema], tag: Any) -> Iterator[Schema]:
        """Follows references, wrappers and unions. It stops at a validator or an `__init__` that gets the input."""
        for schema in schemas:
            for definition in (schema, *schema.get("definitions", ())):
                if "ref" in definition:
                    self._definitions[definition["ref"]] = definition
            schema_type = schema["type"]
            if schema_type == "definition-ref":
                inner_schemas = [self._definitions.get(schema["schema_ref"], _ANY_SCHEMA)]
            elif schema_type == "tagged-union" and not callable(key := schema["discriminator"]):
                choices = schema["choices"]
                keys = [key] if isinstance(key, str) else [path[0] for path in key if isinstance(path, list)]
                self._tags += [(key, name) for key in keys for name in choices]
                is_selected = tag is not None and tag[0] in keys and tag[1] in choices
                inner_schemas = [choices[tag[1]]] if is_selected else list(choices.values())
            elif schema_type == "union":
                inner_schemas = [choice[0] if type(choice) is tuple else choice for choice in schema["choices"]]
            elif schema_type in _INNER_KEYS_BY_TYPE and not schema.get("custom_init"):
                inner_schemas = [schema[_INNER_KEYS_BY_TYPE[schema_type]]]
            else:
                inner_schemas = schema.get("steps", [])[:1]
            yield from self._resolve_schemas(inner_schemas, tag) if inner_schemas else [schema]


class DecimalQuoter:
    """Replaces the numbers that a model reads as `Decimal` with strings, which keep their scale. It serves one JSON text."""

    def __init__(self, may_quote: Callable[[], bool]) -> None:
        self._may_quote = may_quote
        # It keeps the float, so that no other gets its id.
        self._texts_by_id: dict[int, tuple[str, float]] = {}

    def record_number(self, text: str, number: float) -> None:
        if text[-1] == "0" or "e" in text or "E" in text:
            self._texts_by_id[id(number)] = text, number

    def get_text(self, number: float) -> str:
        return self._texts_by_id[id(number)][0] if id(number) in self._texts_by_id else repr(number)

    def encode_json(self, node: SchemaNode, value: Any) -> bytes:
        """A `Decimal` in `value`, which has more digits than a float, becomes a string wherever it is."""
        return msgspec.json.encode(self.quote_numbers(node, value))

    def quote_numbers(self, node: SchemaNode, value: Any) -> Any:
        if type(value) is float:
            is_quoted = node.is_decimal and id(value) in self._texts_by_id and self._may_quote()
            return self.get_text(value) if is_quoted else value
        if type(value) not in (dict, list) or not node.has_members or not self._texts_by_id:
            return value
        is_object, copy = type(value) is dict, value.copy()
        node = node.select_variant(value) if is_object else node
        for key, member in value.items() if is_object else enumerate(value):
            if type(member) in (float, dict, list):
                copy[key] = self.quote_numbers(node.get_child(key), member)
        return copy


def _select_members(schema: Schema, key: str | int) -> list[Schema]:
    """Returns the schemas with which `schema` reads its member `key`."""
    schema_type, fields = schema["type"], _list_fields(schema)
    if schema_type not in _CONTAINER_TYPES:
        return [] if schema_type in _SCALAR_TYPES else [_ANY_SCHEMA]
    if isinstance(key, int):
        items = schema.get("items_schema", [field["schema"] for field in fields])
        return [items] if isinstance(items, dict) else items[min(key, len(items) - 1) :][:1]
    if schema_type == "dict":
        return [schema.get("values_schema", _ANY_SCHEMA)]
    paths = [(field, path[1:]) for field in fields for path in _list_paths(field) if path[0] == key]
    return [_wrap_schema(field["schema"], inner_keys) for field, inner_keys in paths]


def _wrap_schema(schema: Schema, keys: list[str | int]) -> Schema:
    """Returns a schema that has `schema` at the path `keys`."""
    for key in reversed(keys):
        if isinstance(key, int):
            schema = {"type": "list", "items_schema": schema}
        else:
            schema = {"type": "typed-dict", "fields": {key: {"schema": schema}}}
    return schema


def _list_fields(schema: Schema) -> list[Schema]:
    if schema["type"] not in _FIELD_LIST_TYPES:
        return []
    fields = schema.get("fields") or schema.get("arguments_schema") or []
    return [{"name": name, **field} for name, field in fields.items()] if isinstance(fields, dict) else fields


def _list_paths(field: Schema) -> list[list[str | int]]:
    """An alias is a key, a path of keys and indexes, or a list of paths."""
    alias = field.get("validation_alias", [])
    paths = [[alias]] if isinstance(alias, str) else alias if not alias or isinstance(alias[0], list) else [alias]
    return [[field["name"]], *paths]


def convert_to_json_value(value: Any) -> Any:
    """Returns what a model's field of type `Any` makes of `value`, or `value` without Pydantic."""
    core = sys.modules.get("pydantic_core")
    return value if core is None else core.to_jsonable_python(value, round_trip=True, serialize_unknown=True)
