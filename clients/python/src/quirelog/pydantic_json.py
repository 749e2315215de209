"""Gives JSON to Pydantic, which parses every number with a fraction as a float."""

import sys
from collections.abc import Callable, Iterable, Iterator
from typing import Any, TypeAlias

import msgspec

Schema: TypeAlias = dict[str, Any]
"""A node of a core schema of Pydantic."""

# The keys under which a schema has others for the same JSON value.
_INNER_SCHEMA_KEYS = ("schema", "json_schema", "lax_schema")
# In a union with `decimal`, these would take its string, or have always taken the number.
_COMPETING_TYPES = frozenset(["any", "float", "str"])


class DecimalQuoter:
    """Replaces the numbers that a model reads as `Decimal` with strings, which keep their scale. It serves one JSON text."""

    def __init__(self, may_quote: Callable[[], bool]) -> None:
        self._may_quote = may_quote
        # It keeps the float, so that no other gets its id.
        self._texts_by_id: dict[int, tuple[str, float]] = {}
        self._definitions: dict[str, Schema] = {}

    def record_number(self, text: str, number: float) -> None:
        if text[-1] == "0" or "e" in text or "E" in text:
            self._texts_by_id[id(number)] = text, number

    def encode_json(self, schema: Schema, value: Any) -> bytes:
        """A `Decimal` in `value`, which has more digits than a float, becomes a string wherever it is."""
        return msgspec.json.encode(self._quote_numbers([schema], value) if self._texts_by_id else value)

    def _quote_numbers(self, schemas: list[Schema], value: Any) -> Any:
        number = self._texts_by_id.get(id(value))
        if not schemas or not (number or type(value) in (dict, list)):
            return value
        schemas = list(self._resolve_schemas(schemas, value))
        if number:
            type_names = {schema["type"] for schema in schemas}
            is_decimal = "decimal" in type_names and type_names.isdisjoint(_COMPETING_TYPES)
            return number[0] if is_decimal and self._may_quote() else value
        if type(value) is list:
            return [self._quote_numbers(_select_schemas(schemas, index), item) for index, item in enumerate(value)]
        return {key: self._quote_numbers(_select_schemas(schemas, key), item) for key, item in value.items()}

    def _resolve_schemas(self, schemas: Iterable[Schema], value: Any) -> Iterator[Schema]:
        """Follows references, wrappers and unions to the schemas that can read `value` itself."""
        for schema in schemas:
            for definition in (schema, *schema.get("definitions", ())):
                if "ref" in definition:
                    self._definitions[definition["ref"]] = definition
            if schema["type"] == "definition-ref":
                inner_schemas = [self._definitions[schema["schema_ref"]]]
            elif schema["type"] == "tagged-union":
                key, choices = schema["discriminator"], schema["choices"]
                tag = value.get(key) if type(value) is dict and type(key) is str else None
                inner_schemas = [choice for name, choice in choices.items() if name == tag] or list(choices.values())
            elif schema["type"] == "union":
                inner_schemas = [choice[0] if type(choice) is tuple else choice for choice in schema["choices"]]
            else:
                inner_schemas = schema.get("steps", [])[:1] or [
                    schema[key] for key in _INNER_SCHEMA_KEYS if key in schema
                ]
            yield from self._resolve_schemas(inner_schemas, value) if inner_schemas else [schema]


def _select_schemas(schemas: list[Schema], key: str | int) -> list[Schema]:
    """Returns those of the member `key` of an object or an array."""
    selected_schemas: list[Schema] = []
    for schema in schemas:
        if isinstance(key, int):
            items = schema.get("items_schema") or _list_fields(schema.get("arguments_schema", schema))
            if isinstance(items, dict):
                selected_schemas.append(items)
            elif items:
                selected_schemas.append(items[min(key, len(items) - 1)])
        elif "values_schema" in schema:
            selected_schemas.append(schema["values_schema"])
        else:
            for field in _list_fields(schema):
                selected_schemas += _select_field(field, key)
    return selected_schemas


def _list_fields(schema: Schema) -> list[Schema]:
    fields = schema.get("fields") or schema.get("arguments_schema") or []
    named_fields = [{"name": name, **field} for name, field in fields.items()] if isinstance(fields, dict) else fields
    return [{"type": "field", **field} for field in named_fields]


def _select_field(field: Schema, key: str) -> list[Schema]:
    """An alias is a key, a path of keys and indexes, or a list of paths."""
    alias = field.get("validation_alias", [])
    paths = [[alias]] if isinstance(alias, str) else alias if not alias or isinstance(alias[0], list) else [alias]
    schemas = [field["schema"]] if field["name"] == key else []
    for first_key, *other_keys in paths:
        if first_key == key:
            schema = field["schema"]
            for inner_key in reversed(other_keys):
                is_index = isinstance(inner_key, int)
                schema = {
                    "type": "path",
                    **({"items_schema": schema} if is_index else {"fields": {inner_key: {"schema": schema}}}),
                }
            schemas.append(schema)
    return schemas


def convert_to_json_value(value: Any) -> Any:
    """Returns what a model's field of type `Any` makes of `value`, or `value` without Pydantic."""
    core = sys.modules.get("pydantic_core")
    return value if core is None else core.to_jsonable_python(value, round_trip=True, serialize_unknown=True)
