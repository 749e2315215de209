"""Compares a value with the one that its reader decodes. Each function describes the first change, starting with its path."""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from enum import Enum
from functools import lru_cache
from typing import Any

import msgspec

from .records import JSON_SCALAR_TYPES, is_model_type, list_field_names, read_fields

_PLAIN_TYPES = JSON_SCALAR_TYPES | {float, list, dict}


@dataclass(frozen=True)
class Comparison:
    """Besides equal values of one class, it accepts a list for a tuple, a float or `Decimal` for an int, and these."""

    accepts_base_types: bool = False
    """A `str`, `int` or `tuple` for an equal instance of a subclass, such as a `StrEnum`, and a named tuple for a tuple."""
    accepts_typed_reader: bool = False
    """Any value for plain JSON that the sender wrote itself, outside a record."""
    is_json_form: Callable[[Any, Any], bool] | None = None
    """Plain JSON for a typed value, if this function of the two confirms it."""
    find_record_change: Callable[[Any], str | None] = lambda value: None
    """Checks the records in a value that either of the last two rules has accepted."""

    def find_change(self, value: Any, decoded: Any, is_in_record: bool = False) -> str | None:
        value_type, decoded_type = type(value), type(decoded)
        if value_type is decoded_type and value_type in JSON_SCALAR_TYPES:
            return _compare_values(value, decoded)
        if not self._are_compatible(value, decoded_type):
            if self.accepts_typed_reader and not is_in_record and value_type in _PLAIN_TYPES:
                return self._find_change_in_plain_value(value, decoded)
            if self.is_json_form and decoded_type in _PLAIN_TYPES | {Decimal} and self.is_json_form(value, decoded):
                return self.find_record_change(value)
            return f" of type {value_type.__qualname__} would come back as {decoded_type.__qualname__}"
        if (children := get_children(value)) is None:
            return _compare_values(value, decoded)
        decoded_children = get_children(decoded) or {}
        if isinstance(value, dict):
            converts_keys = self.is_json_form or (
                self.accepts_typed_reader and not is_in_record and _has_text_keys(value)
            )
            if converts_keys and len(value) == len(decoded) and _has_text_keys(value) != _has_text_keys(decoded):
                decoded_children = dict(zip(value, decoded.values(), strict=True))
        elif not isinstance(value, list | tuple):
            is_in_record = True
            if is_model_type(value_type) and (name := _find_lost_private_attribute(value, decoded)):
                return f" would lose the value of its private attribute {name}"
            if _uses_enum_values(value_type):  # type: ignore[arg-type]
                children = {
                    name: child.value
                    if isinstance(child, Enum) and not isinstance(decoded_children.get(name), Enum)
                    else child
                    for name, child in children.items()
                }
        for key, child in children.items():
            if key not in decoded_children:
                return f" would lose its key {key!r}"
            if child is decoded_children[key]:
                continue
            if change := self.find_change(child, decoded_children[key], is_in_record):
                return f"[{key!r}]{change}"
        if len(decoded_children) > len(children):
            return f" would gain the key {next(key for key in decoded_children if key not in children)!r}"
        return None

    def _find_change_in_plain_value(self, value: Any, decoded: Any) -> str | None:
        """The reader's type may convert plain JSON, but a record in it must arrive as that record."""
        if list_field_names(type(value)) is not None and list_field_names(type(decoded)) is not None:  # type: ignore[arg-type]
            return self.find_change(value, decoded)
        if not isinstance(value, dict | list | tuple) or list_field_names(type(value)) is not None:
            return self.find_record_change(value)
        children, decoded_children = get_children(value) or {}, _get_children_by_json_key(decoded)
        if isinstance(decoded, dict) and len(children) == len(decoded) and children.keys() != decoded.keys():
            decoded_children = dict(zip(children, decoded.values(), strict=True))
        for key, child in children.items():
            if change := self._find_change_in_plain_value(child, decoded_children.get(key)):
                return f"[{key!r}]{change}"
        return None

    def _are_compatible(self, value: Any, decoded_type: type) -> bool:
        value_type = type(value)
        return (
            value_type is decoded_type
            or (value_type in (list, tuple) and decoded_type in (list, tuple))
            or (isinstance(value, dict) and decoded_type is dict)
            or (value_type is int and decoded_type in (float, Decimal))
            or (self.accepts_base_types and decoded_type in (str, int, tuple) and issubclass(value_type, decoded_type))
            or (self.accepts_base_types and value_type is tuple and issubclass(decoded_type, tuple))
            or (value_type in (bytes, bytearray) and decoded_type in (bytes, bytearray))
            or (value_type in (set, frozenset) and decoded_type in (set, frozenset))
            or _get_generic_model(value_type) is _get_generic_model(decoded_type)
        )


def get_children(value: Any) -> dict[Any, Any] | None:
    """Returns the elements or fields of a container by their index, key or name."""
    if isinstance(value, dict):
        return value
    return dict(enumerate(value)) if isinstance(value, list | tuple) else read_fields(value)


def _get_children_by_json_key(value: Any) -> dict[Any, Any]:
    children, value_type = get_children(value) or {}, type(value)
    if isinstance(value, msgspec.Struct):
        return dict(zip(value.__struct_encode_fields__, children.values(), strict=True))
    fields = getattr(value_type, "__pydantic_fields__", {})
    aliases = {name: field.validation_alias for name, field in fields.items()}
    return children | {
        alias: children[name] for name, alias in aliases.items() if type(alias) is str and name in children
    }


def _find_lost_private_attribute(model: Any, decoded: Any) -> str | None:
    """One that a factory or a validator sets belongs to each instance, so only a fallback to a constant is a loss."""
    for name, value in (model.__pydantic_private__ or {}).items():
        if (attribute := type(model).__private_attributes__.get(name)) is None or attribute.default_factory:
            continue
        decoded_value = (decoded.__pydantic_private__ or {}).get(name, attribute.default)
        if _is_default(decoded_value, attribute.default) and not _is_default(value, attribute.default):
            return str(name)
    return None


def _is_default(value: Any, default: Any) -> bool:
    """Each instance has a copy of the default, which equals it only if its class defines `==`."""
    is_comparable = any("__eq__" in vars(base) for base in type(value).__mro__[:-1])
    return value is default or (type(value) is type(default) and (not is_comparable or (value == default) is True))


def _compare_values(value: Any, decoded: Any) -> str | None:
    # `==` is false for times of two zones if one is in the hour that a daylight saving change repeats.
    is_equal = value.isoformat() == decoded.isoformat() if type(value) is datetime else value == decoded
    if is_equal:
        return None
    if repr(value) == repr(decoded):
        return f" of type {type(value).__qualname__} would come back with other contents"
    return f" would come back as {decoded!r} instead of {value!r}"


def _has_text_keys(dictionary: dict[Any, Any]) -> bool:
    return all(type(key) is str for key in dictionary)


def _get_generic_model(value_type: Any) -> Any:
    """Pydantic makes a subclass for `Page[Decimal]`. Returns `Page` for that, and otherwise `value_type`."""
    return (is_model_type(value_type) and value_type.__pydantic_generic_metadata__["origin"]) or value_type


@lru_cache(maxsize=4096)
def _uses_enum_values(record_type: Any) -> bool:
    """Such a model replaces an enum with its value, except in a default."""
    config = record_type.model_config if is_model_type(record_type) else getattr(record_type, "__pydantic_config__", {})
    return bool(config.get("use_enum_values"))
