"""The JSON form of a workflow's inputs, outputs, signals and step results.

msgspec converts the types. Pydantic is optional, so its models are recognized without importing it.
"""

import dataclasses
import math
import sys
from collections.abc import Collection
from datetime import datetime
from decimal import Decimal
from functools import lru_cache
from typing import Any

import msgspec

_SCALAR_TYPES = frozenset([type(None), bool, int, str])
_COLLECTION_TYPES = (list, tuple, set, frozenset)


class PayloadError(TypeError, ValueError):
    """A value has no JSON form, or JSON text does not have the expected type."""


def parse_real(text: str) -> float | Decimal:
    """Returns a float unless that would change the number."""
    real, exact = float(text), Decimal(text)
    return real if Decimal(repr(real)) == exact else exact


def is_model_type(value_type: object) -> bool:
    pydantic = sys.modules.get("pydantic")
    return pydantic is not None and isinstance(value_type, type) and issubclass(value_type, pydantic.BaseModel)


def _encode_model(value: Any) -> msgspec.Raw:
    if not is_model_type(type(value)):
        raise TypeError(f"a value of type {type(value).__qualname__} has no JSON form")
    return msgspec.Raw(value.model_dump_json(by_alias=True, round_trip=True))


def _decode_model(model_type: Any, value: Any) -> Any:
    if not is_model_type(model_type):
        raise TypeError(f"{format_type(model_type)} has no JSON form")
    # Pydantic parses a JSON number as a float, so one with more digits reaches it as a string.
    return model_type.model_validate_json(msgspec.json.encode(value))


_encoder = msgspec.json.Encoder(enc_hook=_encode_model, decimal_format="number")


def format_type(value_type: Any) -> str:
    return value_type.__qualname__ if isinstance(value_type, type) else repr(value_type)


@lru_cache(maxsize=4096)
def list_field_names(value_type: type) -> tuple[str, ...] | None:
    """Returns None unless it is a record: a dataclass, an attrs class, a msgspec struct or a Pydantic model."""
    if dataclasses.is_dataclass(value_type):
        return tuple(field.name for field in dataclasses.fields(value_type))
    if issubclass(value_type, msgspec.Struct):
        return value_type.__struct_fields__
    if is_model_type(value_type):
        return tuple(value_type.model_fields)  # type: ignore[attr-defined]
    attributes = getattr(value_type, "__attrs_attrs__", None)
    return None if attributes is None else tuple(attribute.name for attribute in attributes)


def _get_children(value: Any) -> dict[Any, Any] | None:
    """Returns the elements or fields of a container by their index, key or name."""
    if isinstance(value, dict):
        return value
    if isinstance(value, list | tuple):
        return dict(enumerate(value))
    if (field_names := list_field_names(type(value))) is None:  # type: ignore[arg-type]
        return None
    if is_model_type(type(value)):
        return {name: getattr(value, name) for name in field_names} | (value.__pydantic_extra__ or {})
    return {name: getattr(value, name, msgspec.UNSET) for name in field_names}


def _complete_records(values: Collection[Any], record_types: set[type]) -> None:
    """Stores every field of the records in `values` in its instance, and adds their classes to `record_types`.

    msgspec leaves the default of a dataclass's field in the class, and encodes only the instance's `__dict__`.
    It also writes a float that is not finite as null, so that raises `ValueError` here.
    """
    if _SCALAR_TYPES.issuperset(map(type, values)):
        return
    for value in values:
        value_type: Any = type(value)
        if value_type in _SCALAR_TYPES:
            continue
        if isinstance(value, float):
            if not math.isfinite(value):
                raise ValueError(f"{value!r} is not finite, so it has no JSON form")
        elif isinstance(value, dict):
            _complete_records(value.values(), record_types)
        elif isinstance(value, _COLLECTION_TYPES):
            _complete_records(value, record_types)
        elif (fields := _get_children(value)) is not None:
            record_types.add(value_type)
            attributes = getattr(value, "__dict__", fields)
            if not fields.keys() <= attributes.keys() and not is_model_type(value_type):
                for name in fields:
                    if name not in attributes and getattr(value_type, name, None) is fields[name]:
                        attributes[name] = fields[name]
            _complete_records(fields.values(), record_types)


def list_record_types(values: Collection[Any]) -> set[type]:
    record_types: set[type] = set()
    _complete_records(values, record_types)
    return record_types


def encode_payload(value: Any) -> bytes:
    """Integers and decimals keep all their digits. Raises `PayloadError`."""
    try:
        _complete_records((value,), set())
        return _encoder.encode(value)
    except (TypeError, ValueError, RecursionError, msgspec.EncodeError) as error:
        raise PayloadError(str(error)) from error


def _find_change(value: Any, decoded: Any) -> str | None:
    """Describes the first part of `value` that `decoded` does not preserve, starting with its path."""
    value_type, decoded_type = type(value), type(decoded)
    is_compatible = (
        value_type is decoded_type
        or (value_type in (list, tuple) and decoded_type in (list, tuple))
        or (isinstance(value, dict) and decoded_type is dict)
        or (value_type is int and decoded_type in (float, Decimal))
    )
    if not is_compatible:
        return f" of type {value_type.__qualname__} would come back as {decoded_type.__qualname__}"
    children = None if value_type in _SCALAR_TYPES else _get_children(value)
    if children is None:
        # `==` is false for times of two zones if one is in the hour that a daylight saving change repeats.
        is_equal = value.isoformat() == decoded.isoformat() if value_type is datetime else value == decoded
        return None if is_equal else f" would come back as {decoded!r} instead of {value!r}"
    decoded_children = _get_children(decoded) or {}
    for key, child in children.items():
        if key not in decoded_children:
            return f" would lose its key {key!r}"
        if change := _find_change(child, decoded_children[key]):
            return f"[{key!r}]{change}"
    return None


class PayloadCodec:
    """Converts the values of one type. Methods raise `PayloadError`."""

    def __init__(self, value_type: Any) -> None:
        self._value_type = value_type
        try:
            self._decode = msgspec.json.Decoder(value_type, dec_hook=_decode_model, float_hook=parse_real).decode
        except (TypeError, NameError) as error:
            raise PayloadError(f"{format_type(value_type)} has no JSON form: {error}") from error

    def decode(self, text: str | bytes) -> Any:
        try:
            return self._decode(text)
        except (msgspec.DecodeError, RecursionError) as error:
            raise PayloadError(f"it is not a valid {format_type(self._value_type)}: {error}") from error

    def convert(self, value: Any) -> Any:
        """Decodes the JSON form of `value`."""
        return self.decode(encode_payload(value))

    def encode_checked(self, value: Any) -> bytes:
        """Refuses a value that `decode` would return as another. Lists and tuples count as the same."""
        text = encode_payload(value)
        decoded = self.decode(text)
        if type(value) in _SCALAR_TYPES and type(decoded) is type(value) and decoded == value:
            return text
        if change := _find_change(value, decoded):
            raise PayloadError(
                f"result{change}; declare its type in the function's return annotation or with `result_type`"
            )
        return text


@lru_cache(maxsize=4096)
def get_codec(value_type: Any) -> PayloadCodec:
    return PayloadCodec(value_type)
