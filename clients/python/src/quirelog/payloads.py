"""The JSON form of a workflow's inputs, outputs, signals and step results.

msgspec converts the types. Pydantic is optional, so its models are recognized without importing it.
"""

import dataclasses
import math
import sys
from datetime import datetime
from decimal import Decimal
from functools import lru_cache
from typing import Any

import msgspec

_SCALAR_TYPES = frozenset([type(None), bool, int, str])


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


def _get_children(value: Any) -> dict[Any, Any] | None:
    """Returns the elements or fields of a container by their index, key or name."""
    if isinstance(value, dict):
        return value
    if isinstance(value, list | tuple):
        return dict(enumerate(value))
    if dataclasses.is_dataclass(value):
        return {field.name: getattr(value, field.name) for field in dataclasses.fields(value)}
    if isinstance(value, msgspec.Struct):
        return msgspec.structs.asdict(value)
    return dict(value) if is_model_type(type(value)) else None


def _check_finite(value: Any) -> None:
    if type(value) in _SCALAR_TYPES:
        return
    if isinstance(value, float):
        if not math.isfinite(value):
            raise ValueError(f"{value!r} is not finite, so it has no JSON form")
    else:
        for child in value if isinstance(value, set | frozenset) else (_get_children(value) or {}).values():
            _check_finite(child)


def encode_payload(value: Any) -> bytes:
    """Integers and decimals keep all their digits. Raises `PayloadError`."""
    try:
        text = _encoder.encode(value)
        # The encoder writes a float that is not finite as null.
        if b"null" in text:
            _check_finite(value)
    except (TypeError, ValueError, RecursionError, msgspec.EncodeError) as error:
        raise PayloadError(str(error)) from error
    return text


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
