"""The JSON form of a workflow's inputs, outputs, signals and step results. msgspec converts the types.

A value is stored or sent only if its reader would decode an equal one. Where the reader's type is unknown or plain JSON,
each record in the value must come back equal as its own class.
"""

from collections.abc import Callable
from decimal import Decimal
from functools import lru_cache, partial
from typing import Any

import msgspec
import msgspec.inspect

from .pydantic_dataclasses import DataclassDecoder, is_pydantic_dataclass, list_type_nodes
from .pydantic_json import DecimalQuoter, SchemaNode, convert_to_json_value
from .records import COLLECTION_TYPES, JSON_SCALAR_TYPES, complete_records, is_model_type, list_field_names
from .round_trip import Comparison, get_children


class PayloadError(TypeError, ValueError):
    """A value has no JSON form or would come back as another, or JSON text does not have the expected type."""


def parse_real(text: str) -> float | Decimal:
    """Returns a float unless that would change the number."""
    real, exact = float(text), Decimal(text)
    return real if Decimal(repr(real)) == exact else exact


def _encode_model(value: Any) -> msgspec.Raw:
    if not is_model_type(type(value)):
        raise TypeError(f"a value of type {type(value).__qualname__} has no JSON form")
    return msgspec.Raw(value.model_dump_json(by_alias=True, round_trip=True))


def _decode_model(quoter: DecimalQuoter, model_type: Any, value: Any) -> Any:
    if not is_model_type(model_type):
        raise TypeError(f"{format_type(model_type)} has no JSON form")
    return model_type.model_validate_json(quoter.encode_json(_get_schema_node(model_type), value))


@lru_cache(maxsize=4096)
def _get_schema_node(model_type: Any) -> SchemaNode:
    if not model_type.__pydantic_complete__:
        model_type.model_rebuild()
    return SchemaNode([model_type.__pydantic_core_schema__])


def _parse_recorded_real(quoter: DecimalQuoter, text: str) -> float | Decimal:
    if isinstance(number := parse_real(text), float):
        quoter.record_number(text, number)
    return number


_encoder = msgspec.json.Encoder(enc_hook=_encode_model, decimal_format="number")


def format_type(value_type: Any) -> str:
    return value_type.__qualname__ if isinstance(value_type, type) else repr(value_type)


def encode_unchecked(value: Any, record_types: set[type] | None = None) -> bytes:
    """Integers and decimals keep all their digits. It adds the classes of its records to `record_types`."""
    try:
        complete_records((value,), set() if record_types is None else record_types)
        return _encoder.encode(value)
    except (TypeError, ValueError, RecursionError, msgspec.EncodeError) as error:
        raise PayloadError(str(error)) from error


def encode_payload(value: Any) -> bytes:
    """For a reader whose type is unknown. Raises `PayloadError`."""
    record_types: set[type] = set()
    text = encode_unchecked(value, record_types)
    if record_types and (change := _find_record_change(value)):
        raise PayloadError(f"value{change}")
    return text


def _find_record_change(value: Any) -> str | None:
    """Decodes each outermost record in `value` as its own class."""
    value_type: Any = type(value)
    if value_type in JSON_SCALAR_TYPES:
        return None
    if list_field_names(value_type) is not None and (codec := _find_codec(value_type)):
        try:
            return _OUTPUT_COMPARISON.find_change(value, codec.convert(value))
        except Exception as error:  # noqa: BLE001 - a validator can raise any
            # The JSON of any other record has all its fields, and a reader that declares its class gets the error.
            if is_model_type(value_type):
                return f" would not come back: {error}"
    children = dict(enumerate(value)) if isinstance(value, COLLECTION_TYPES) else get_children(value)
    for key, child in (children or {}).items():
        if change := _find_record_change(child):
            return f"[{key!r}]{change}"
    return None


def _is_json_form(value: Any, decoded: Any) -> bool:
    try:
        return bool(decoded == get_codec(Any).convert(value) or decoded == convert_to_json_value(value))
    except ValueError:
        return False


_PLAIN_RESULT_COMPARISON = Comparison()
_RESULT_COMPARISON = Comparison(accepts_base_types=True)
_INPUT_COMPARISON = Comparison(True, accepts_typed_reader=True, find_record_change=_find_record_change)
_OUTPUT_COMPARISON = Comparison(True, True, is_json_form=_is_json_form, find_record_change=_find_record_change)


def _check_constraints(record_type: Any, record: Any) -> None:
    get_codec(record_type).decode(encode_unchecked(record), uses_current_rules=lambda: False)


class PayloadCodec:
    """Converts the values of one type. Methods raise `PayloadError`."""

    def __init__(self, value_type: Any) -> None:
        self._value_type = value_type
        try:
            self._decoder = msgspec.json.Decoder(value_type, float_hook=parse_real)
            root = msgspec.inspect.type_info(value_type)
        except (TypeError, NameError) as error:
            raise PayloadError(f"{format_type(value_type)} has no JSON form: {error}") from error
        nodes = list(list_type_nodes(root))
        dataclass_nodes = [node for node in nodes if isinstance(node, msgspec.inspect.DataclassType)]
        self._has_defaults = any(not field.required for node in dataclass_nodes for field in node.fields)
        has_pydantic_dataclass = any(map(is_pydantic_dataclass, dataclass_nodes))
        self._dataclass_decoder = (
            DataclassDecoder(value_type, root, _check_constraints) if has_pydantic_dataclass else None
        )
        custom_types = [node.cls for node in nodes if isinstance(node, msgspec.inspect.CustomType)]
        self._has_custom_type = bool(custom_types)
        self.has_declared_type = value_type is not Any and all(map(is_model_type, custom_types))
        """False for `Any`, and for a type that contains one that cannot be decoded, such as `object` or a protocol."""

    def decode(self, text: str | bytes, uses_current_rules: Callable[[], bool] = lambda: True) -> Any:
        """It calls `uses_current_rules` only where release 0.4.0 would decode another value, and returns that one for False."""
        try:
            if self._dataclass_decoder and uses_current_rules():
                quoter = DecimalQuoter(lambda: True)
                json_value = msgspec.json.Decoder(float_hook=partial(_parse_recorded_real, quoter)).decode(text)
                value = self._dataclass_decoder.convert_value(json_value, quoter, partial(_decode_model, quoter))
            elif self._has_custom_type:
                quoter = DecimalQuoter(uses_current_rules)
                value = msgspec.json.Decoder(
                    self._value_type,
                    dec_hook=partial(_decode_model, quoter),
                    float_hook=partial(_parse_recorded_real, quoter),
                ).decode(text)
            else:
                value = self._decoder.decode(text)
            if self._has_defaults:
                complete_records((value,), set())
            return value
        except (ValueError, msgspec.DecodeError, RecursionError) as error:
            raise PayloadError(f"it is not a valid {format_type(self._value_type)}: {error}") from error

    def convert(self, value: Any) -> Any:
        """Decodes the JSON form of `value`."""
        return self.decode(encode_unchecked(value))

    def encode_result(self, value: Any) -> bytes:
        """For a step's function, whose caller gets this codec's type."""
        if self._value_type is not Any:
            return self._encode_checked(value, _RESULT_COMPARISON, "result{}")
        message = "result{}; declare its type in the function's return annotation or with `result_type`"
        return self._encode_checked(value, _PLAIN_RESULT_COMPARISON, message)

    def encode_input(self, value: Any) -> bytes:
        """For a workflow whose parameter has this codec's type. Plain JSON in `value` may stand for that type."""
        if not self.has_declared_type:
            return encode_payload(value)
        return self._encode_checked(value, _INPUT_COMPARISON, "value{}")

    def encode_output(self, value: Any) -> bytes:
        """As `encode_input`, but clients read its JSON too, so a part whose type is `Any` may have any JSON form."""
        if not self.has_declared_type:
            return encode_payload(value)
        text = encode_unchecked(value)
        try:
            decoded = self.decode(text)
        except PayloadError:
            # A caller that uses the annotation gets this error, and no other value. Clients still read the JSON.
            change = _find_record_change(value)
        else:
            change = _OUTPUT_COMPARISON.find_change(value, decoded)
        if change:
            raise PayloadError(f"value{change}")
        return text

    def _encode_checked(self, value: Any, comparison: Comparison, message_format: str) -> bytes:
        text = encode_unchecked(value)
        if change := comparison.find_change(value, self.decode(text)):
            raise PayloadError(message_format.format(change))
        return text


@lru_cache(maxsize=4096)
def get_codec(value_type: Any) -> PayloadCodec:
    return PayloadCodec(value_type)


@lru_cache(maxsize=4096)
def _find_codec(record_type: type) -> PayloadCodec | None:
    """Returns None for a class that no reader can declare, such as one with a union of two dataclasses."""
    try:
        codec = get_codec(record_type)
    except (PayloadError, NotImplementedError):
        return None
    return codec if codec.has_declared_type else None
