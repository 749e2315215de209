"""The fields of records: dataclasses, attrs classes, msgspec structs and Pydantic models.

Pydantic is optional, so its classes are recognized without importing it.
"""

import dataclasses
import math
import sys
from collections.abc import Collection
from functools import lru_cache
from typing import Any

import msgspec

JSON_SCALAR_TYPES = frozenset([type(None), bool, int, str])
"""Without `float`, not all of whose values have a JSON form."""

COLLECTION_TYPES = (list, tuple, set, frozenset)


def is_model_type(value_type: object) -> bool:
    # The metaclass of a model is never `type`, and `issubclass` is slow for an abstract base class.
    if type(value_type) is type:
        return False
    pydantic = sys.modules.get("pydantic")
    return pydantic is not None and isinstance(value_type, type) and issubclass(value_type, pydantic.BaseModel)


@lru_cache(maxsize=4096)
def list_field_names(value_type: type) -> tuple[str, ...] | None:
    """Returns None unless `value_type` is the class of a record."""
    if dataclasses.is_dataclass(value_type):
        return tuple(field.name for field in dataclasses.fields(value_type))
    if issubclass(value_type, msgspec.Struct):
        return value_type.__struct_fields__
    if is_model_type(value_type):
        return tuple(value_type.model_fields)  # type: ignore[attr-defined]
    attributes = getattr(value_type, "__attrs_attrs__", None)
    return None if attributes is None else tuple(attribute.name for attribute in attributes)


def read_fields(value: Any) -> dict[str, Any] | None:
    """Returns None unless `value` is a record."""
    if (field_names := list_field_names(type(value))) is None:  # type: ignore[arg-type]
        return None
    fields = {name: getattr(value, name, msgspec.UNSET) for name in field_names}
    return fields | (value.__pydantic_extra__ or {}) if is_model_type(type(value)) else fields


def complete_records(values: Collection[Any], record_types: set[type]) -> None:
    """Stores every field of the records in `values` in its instance, and adds their classes to `record_types`.

    msgspec leaves the default of a dataclass's field in the class, and encodes only the instance's `__dict__`.
    It also writes a float that is not finite as null, so that raises `ValueError` here.
    """
    if JSON_SCALAR_TYPES.issuperset(map(type, values)):
        return
    for value in values:
        value_type: Any = type(value)
        if value_type in JSON_SCALAR_TYPES:
            continue
        if isinstance(value, float):
            if not math.isfinite(value):
                raise ValueError(f"{value!r} is not finite, so it has no JSON form")
        elif isinstance(value, dict):
            complete_records(value.values(), record_types)
        elif isinstance(value, COLLECTION_TYPES):
            complete_records(value, record_types)
        elif (field_names := list_field_names(value_type)) is not None:
            record_types.add(value_type)
            fields = getattr(value, "__dict__", {})
            if tuple(fields) != field_names or is_model_type(value_type):
                fields = read_fields(value) or {}
                _store_defaults(value, fields)
            complete_records(fields.values(), record_types)


def _store_defaults(record: Any, fields: dict[str, Any]) -> None:
    if (attributes := getattr(record, "__dict__", None)) is None or is_model_type(type(record)):
        return
    for name, value in fields.items():
        # The class of a Pydantic dataclass has the `FieldInfo` of a field, and not its default.
        if getattr(type(record), name, None) is value and type(value).__module__ != "pydantic.fields":
            attributes.setdefault(name, value)
