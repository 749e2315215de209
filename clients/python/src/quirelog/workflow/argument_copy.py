"""Copies the arguments of a step. Its function runs once, several times or not at all, so it must share none with other code."""

import dataclasses
from copy import deepcopy
from functools import lru_cache
from types import NoneType
from typing import Any

from .members import SCALAR_TYPES, is_atomic_type

_COPY_METHOD_NAMES = ("__deepcopy__", "__reduce_ex__", "__reduce__", "__getstate__", "__setstate__", "__new__")


def copy_arguments(arguments: tuple[Any, ...]) -> tuple[Any, ...]:
    """As `deepcopy`, which takes ten times as long for a dataclass of scalars, and copies immutable values too."""
    if SCALAR_TYPES.issuperset(map(type, arguments)):
        return arguments
    copies_by_id: dict[int, Any] = {}
    return tuple([_copy_value(argument, copies_by_id) for argument in arguments])


def _copy_value(value: Any, copies_by_id: dict[int, Any]) -> Any:
    value_type: Any = type(value)
    if value_type in SCALAR_TYPES:
        return value
    if not _is_plain_dataclass(value_type) or not _are_immutable((fields := value.__dict__).values()):
        return deepcopy(value, copies_by_id)
    copy = object.__new__(value_type)
    copy.__dict__.update(fields)
    return copies_by_id.setdefault(id(value), copy)


def _are_immutable(values: Any) -> bool:
    return SCALAR_TYPES.issuperset(map(type, values)) or all(
        value_type is NoneType or is_atomic_type(value_type) for value_type in map(type, values)
    )


@lru_cache(maxsize=4096)
def _is_plain_dataclass(value_type: type) -> bool:
    """Whether an instance is only its `__dict__`, and leaves its copy to `object`."""
    return (
        dataclasses.is_dataclass(value_type)
        and not any("__slots__" in vars(base) for base in value_type.__mro__)
        and all(getattr(value_type, name, None) is getattr(object, name, None) for name in _COPY_METHOD_NAMES)
    )
