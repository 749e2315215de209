"""Decodes a type that contains a Pydantic dataclass, for which msgspec has no hook.

Pydantic validates the part of the JSON that belongs to such a class. msgspec converts the rest, and passes on the instances.
"""

import dataclasses
import sys
from collections.abc import Callable, Iterator
from decimal import Decimal
from typing import Any, get_origin

import msgspec
import msgspec.inspect as types

from .pydantic_json import DecimalQuoter, SchemaNode

_BYTES_NODE_TYPES = (types.BytesType, types.ByteArrayType, types.MemoryViewType)
_NUMBER_ENCODER = msgspec.json.Encoder(decimal_format="number")
_CONSTRAINT_NAMES = ("gt", "ge", "lt", "le", "multiple_of", "min_length", "max_length", "pattern", "tz")


def list_type_nodes(root: types.Type) -> Iterator[types.Type]:
    """Returns `root` and the types in it. A Pydantic model is a `CustomType` without any."""
    pending_nodes: list[Any] = [root]
    visited_ids: set[int] = set()
    while pending_nodes:
        node = pending_nodes.pop()
        if isinstance(node, tuple):
            pending_nodes += node
        elif isinstance(node, types.Field):
            pending_nodes.append(node.type)
        elif isinstance(node, types.Type) and id(node) not in visited_ids:
            visited_ids.add(id(node))
            yield node
            pending_nodes += msgspec.structs.astuple(node)


def is_pydantic_dataclass(node: types.Type) -> bool:
    return isinstance(node, types.DataclassType) and hasattr(get_origin(node.cls) or node.cls, "__pydantic_validator__")


class _ClassValidator:
    def __init__(self, root: Any) -> None:
        self._adapter = sys.modules["pydantic"].TypeAdapter(root.cls)
        self._schema = SchemaNode([self._adapter.core_schema])
        nodes = list(list_type_nodes(root))
        self._has_bytes = any(isinstance(node, _BYTES_NODE_TYPES) for node in nodes)
        self.has_non_init_fields = any(_list_non_init_fields(node) for node in nodes)
        self.has_msgspec_constraints = any(
            getattr(node, name, None) is not None for node in nodes for name in _CONSTRAINT_NAMES
        )

    def validate_value(self, root: types.Type, value: Any, quoter: DecimalQuoter) -> Any:
        """msgspec encodes the fields by their names, and not their aliases."""
        value = _prepare_arguments(root, quoter.quote_numbers(self._schema, value))
        if self._has_bytes:
            return self._adapter.validate_python(value, strict=False, by_name=True)
        return self._adapter.validate_json(msgspec.json.encode(value), by_name=True)


class DataclassDecoder:
    def __init__(self, value_type: Any, root: types.Type, check_constraints: Callable[[Any, Any], object]) -> None:
        """`check_constraints` gets a class and an instance, and raises if that violates a `msgspec.Meta`."""
        self._value_type, self._root, self._check_constraints = value_type, root, check_constraints
        self._validators: dict[Any, _ClassValidator] = {}

    def convert_value(self, value: Any, quoter: DecimalQuoter, dec_hook: Callable[[Any, Any], Any]) -> Any:
        """`value` is plain JSON, whose numbers `quoter` has recorded."""

        def validate_part(node: Any, part: Any) -> Any:
            node = _select_union_member(node, part)
            if type(part) is float and isinstance(node, types.DecimalType):
                return Decimal(quoter.get_text(part))
            if isinstance(node, types.RawType):
                return msgspec.Raw(_NUMBER_ENCODER.encode(part))
            if not is_pydantic_dataclass(node):
                return _map_members(node, part, validate_part)
            if (validator := self._validators.get(node.cls)) is None:
                validator = self._validators[node.cls] = _ClassValidator(node)
            instance = validator.validate_value(node, part, quoter)
            if validator.has_non_init_fields:
                # Pydantic cannot pass such a field to `__post_init__`, so msgspec builds the instance of the valid value.
                return _map_members(node, part, validate_part)
            if validator.has_msgspec_constraints:
                self._check_constraints(node.cls, instance)
            return instance

        return msgspec.convert(validate_part(self._root, value), self._value_type, str_keys=True, dec_hook=dec_hook)


def _list_non_init_fields(node: Any) -> list[dataclasses.Field[Any]]:
    """The fields of a Pydantic dataclass that its `__init__` does not take."""
    fields = dataclasses.fields(get_origin(node.cls) or node.cls) if is_pydantic_dataclass(node) else ()
    return [field for field in fields if not field.init]


def _prepare_arguments(node: Any, value: Any) -> Any:
    """Decodes base64, which Pydantic would read as UTF-8, and omits the fields that `__init__` does not take."""
    node = _select_union_member(node, value)
    if type(value) is str and isinstance(node, _BYTES_NODE_TYPES):
        return msgspec.convert(value, bytes)
    if type(value) is dict and is_pydantic_dataclass(node):
        derived_names = {field.name for field in _list_non_init_fields(node)}
        value = {name: member for name, member in value.items() if name not in derived_names}
    return _map_members(node, value, _prepare_arguments)


def _select_union_member(node: Any, value: Any) -> Any:
    """Besides tagged structs, msgspec allows one type for an object, one for an array and one for a string."""
    if isinstance(node, types.Metadata):
        return _select_union_member(node.type, value)
    if not isinstance(node, types.UnionType):
        return node
    members = [_select_union_member(member, value) for member in node.types]
    if type(value) in (dict, list):
        return next((member for member in members if _reads_container(member, value)), None)
    scalar_types = (types.FloatType, types.DecimalType) if type(value) is float else _BYTES_NODE_TYPES
    return next((member for scalar_type in scalar_types for member in members if isinstance(member, scalar_type)), None)


def _reads_container(node: Any, value: Any) -> bool:
    if isinstance(node, types.StructType):
        if node.array_like:
            return type(value) is list and (node.tag is None or value[:1] == [node.tag])
        return type(value) is dict and (node.tag is None or value.get(node.tag_field, node.tag) == node.tag)
    if type(value) is dict:
        return isinstance(node, types.DictType | types.DataclassType | types.TypedDictType)
    return isinstance(node, types.CollectionType | types.TupleType | types.NamedTupleType)


def _map_members(node: Any, value: Any, convert: Callable[[Any, Any], Any]) -> Any:
    """Calls `convert` with the type and the value of each member. It leaves a mismatch for the decoder to report."""
    if type(value) not in (dict, list) or not _reads_container(node, value):
        return value
    if isinstance(node, types.DictType):
        return {key: convert(node.value_type, member) for key, member in value.items()}
    if isinstance(node, types.CollectionType):
        return [convert(node.item_type, member) for member in value]
    if type(value) is dict:
        fields = [field for field in node.fields if field.encode_name in value]
        return value | {field.encode_name: convert(field.type, value[field.encode_name]) for field in fields}
    item_nodes = list(node.item_types) if isinstance(node, types.TupleType) else [field.type for field in node.fields]
    if isinstance(node, types.StructType) and node.tag is not None:
        item_nodes.insert(0, None)
    return [*map(convert, item_nodes, value), *value[len(item_nodes) :]]
