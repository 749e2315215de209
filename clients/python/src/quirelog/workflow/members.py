"""What a value of a workflow contains. Both the hash of a step's values and the check for changes follow it."""

import dataclasses
import sys
from collections import deque
from collections.abc import Callable, Iterable
from contextlib import suppress
from datetime import date, time, timedelta
from decimal import Decimal
from enum import Enum
from fractions import Fraction
from functools import lru_cache, partial
from pathlib import PurePath
from types import (
    BuiltinMethodType,
    CellType,
    FunctionType,
    GetSetDescriptorType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
)
from typing import Any, TypeAlias
from uuid import UUID

import msgspec

from ..payloads import is_model_type

Members: TypeAlias = list[tuple[Any, Any]]
"""Pairs of a name or a key, and a value. The name of an element is None."""

SCALAR_TYPES = frozenset([type(None), bool, int, float, str, bytes])
_ATOMIC_TYPES = (str, int, float, complex, bytes, Decimal, Fraction, date, time, timedelta, UUID, Enum, PurePath, range)

# Their objects are channels to the outside world or to the event loop, and hold no data of the workflow.
_OPAQUE_PACKAGES = frozenset(["asyncio", "_asyncio", "logging", "quirelog", "threading"])
_UNBOUND = object()


class RefusedValueError(Exception):
    """Its message continues "the function uses"."""


class OuterValues:
    """The cells and objects that exist outside the runs of `workflow_functions`.

    They are reached through variables and attributes. The elements of a collection are not among them, so a replay
    still detects that workflow code has selected another element.
    """

    def __init__(self, workflow_functions: Iterable[Callable[..., Any]]) -> None:
        self._values_by_id: dict[int, object] = {}
        pending_values: list[object] = list(workflow_functions)
        while pending_values:
            value = pending_values.pop()
            if id(value) in self._values_by_id:
                continue
            self._values_by_id[id(value)] = value
            if type(value) is FunctionType:
                pending_values += value.__closure__ or ()
                if id(value.__globals__) not in self._values_by_id:
                    self._values_by_id[id(value.__globals__)] = value.__globals__
                    pending_values += _list_globals(value.__globals__)
            elif type(value) is CellType:
                pending_values.append(_read_cell(value))
            elif type(value) is partial:
                pending_values += value.func, *value.args, *value.keywords.values()
            elif type(type(value)).__hash__ is not None:
                pending_values += _list_stored_attributes(value)

    def __contains__(self, value: object) -> bool:
        return id(value) in self._values_by_id or (type(value) is FunctionType and _is_global_function(value))


def _list_globals(namespace: dict[str, Any]) -> list[object]:
    """The standard library's globals are not services of the application, and can refer to runs in progress."""
    package = str(namespace.get("__name__")).partition(".")[0]
    return [] if package in sys.stdlib_module_names or package in _OPAQUE_PACKAGES else list(namespace.values())


def _list_stored_attributes(value: object) -> list[object]:
    """It calls no property and no `__getattr__`, which would initialize a lazy proxy."""
    attributes: list[object] = []
    for descriptor in _list_storage_descriptors(type(value)):  # type: ignore[arg-type]
        with suppress(AttributeError, TypeError):
            stored_value = descriptor.__get__(value)
            if descriptor.__name__ != "__dict__":
                attributes.append(stored_value)
            elif issubclass(type(value), ModuleType):
                attributes += _list_globals(stored_value)
            else:
                attributes += stored_value.values()
    return attributes


@lru_cache(maxsize=4096)
def _list_storage_descriptors(value_type: type) -> list[Any]:
    """Returns the descriptors of the slots and the `__dict__` of an instance of `value_type`."""
    if str(value_type.__module__).partition(".")[0] in _OPAQUE_PACKAGES:
        return []
    return [
        attribute
        for base in value_type.__mro__
        for name, attribute in vars(base).items()
        if type(attribute) is MemberDescriptorType or (name == "__dict__" and type(attribute) is GetSetDescriptorType)
    ]


def _is_global_function(function: FunctionType) -> bool:
    # A decorator's wrapper is a local function, which has the name of the one that it wraps.
    return (
        "<locals>" not in function.__code__.co_qualname
        or getattr(sys.modules.get(function.__module__), function.__name__, None) is function
    )


@lru_cache(maxsize=4096)
def is_atomic_type(value_type: type) -> bool:
    """Whether its values are immutable, and `str` shows all of one."""
    return issubclass(value_type, _ATOMIC_TYPES)


def list_members(value: Any, outer_values: OuterValues | None, includes_instances: bool) -> Members:
    """Without `includes_instances`, the only objects with members are containers, records and functions."""
    if outer_values is not None and value in outer_values:
        return []
    members = _select_reader(type(value), includes_instances)(value)  # type: ignore[arg-type]
    if outer_values is not None and type(value) is FunctionType:
        return [
            (name, member) for name, member in members if type(member) is not CellType or member not in outer_values
        ]
    return members


@lru_cache(maxsize=4096)
def _select_reader(value_type: type, includes_instances: bool) -> Callable[[Any], Members]:
    package = str(value_type.__module__).partition(".")[0]
    if value_type in _READERS_BY_TYPE:
        return _READERS_BY_TYPE[value_type]
    if issubclass(value_type, dict):
        return lambda value: list(value.items())
    if issubclass(value_type, list | tuple | set | frozenset | deque):
        return lambda value: [(None, element) for element in list(value)]
    if dataclasses.is_dataclass(value_type):
        return partial(_read_attributes, [field.name for field in dataclasses.fields(value_type)])
    if issubclass(value_type, msgspec.Struct):
        return partial(_read_attributes, value_type.__struct_fields__)
    if is_model_type(value_type):
        return list
    if package in ("builtins", "itertools") and (hasattr(value_type, "__next__") or hasattr(value_type, "__anext__")):
        return _refuse_iterator
    if (
        not includes_instances
        or package in _OPAQUE_PACKAGES
        or issubclass(value_type, (*_ATOMIC_TYPES, type, ModuleType))
    ):
        return lambda value: []
    slot_names = [
        name
        for base in value_type.__mro__
        if "__slots__" in vars(base)
        for name, attribute in vars(base).items()
        if isinstance(attribute, MemberDescriptorType)
    ]
    return lambda value: [*_read_attributes(slot_names, value), *getattr(value, "__dict__", {}).items()]


def _read_attributes(names: Iterable[str], value: object) -> Members:
    return [(name, getattr(value, name, _UNBOUND)) for name in names]


def _read_cell(cell: CellType) -> object:
    try:
        return cell.cell_contents
    except ValueError:
        return _UNBOUND


def _read_function(function: FunctionType) -> Members:
    code, defaults = function.__code__, function.__defaults__ or ()
    default_names = code.co_varnames[code.co_argcount - len(defaults) : code.co_argcount]
    return [
        *zip(code.co_freevars, function.__closure__ or (), strict=True),
        *zip(default_names, defaults, strict=False),
        *(function.__kwdefaults__ or {}).items(),
    ]


def _refuse_iterator(iterator: object) -> Members:
    raise RefusedValueError(
        f"an iterator of type {type(iterator).__name__}, which each use changes; convert it to a list"
    )


_READERS_BY_TYPE: dict[type, Callable[[Any], Members]] = {
    FunctionType: _read_function,
    CellType: lambda cell: [(None, _read_cell(cell))],
    MethodType: lambda method: [("self", method.__self__), ("function", method.__func__)],
    BuiltinMethodType: lambda method: [("self", method.__self__)],
    partial: partial(_read_attributes, ["func", "args", "keywords"]),
    bytearray: lambda value: [(None, bytes(value))],
    memoryview: lambda value: [(None, bytes(value))],
}
