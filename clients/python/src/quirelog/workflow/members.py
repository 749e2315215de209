"""What a value of a workflow contains. Both the hash of a step's values and the check for changes follow it."""

import asyncio
import dataclasses
import inspect
import pickle
import re
import sys
import threading
from collections import deque
from collections.abc import Callable, Collection, ItemsView, Iterable, KeysView, ValuesView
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
    MappingProxyType,
    MemberDescriptorType,
    MethodType,
    ModuleType,
)
from typing import Any, TypeAlias, TypeVar
from uuid import UUID

import msgspec

from ..records import is_model_type

Members: TypeAlias = list[tuple[Any, Any]]
"""Pairs of a name or a key, and a value. The name of an element is None."""

ServiceType = TypeVar("ServiceType", bound=type)

SERVICE_ADVICE = "if it is a client or another service, pass its class to `quirelog.mark_service`"

SCALAR_TYPES = frozenset([type(None), bool, int, float, str, bytes])
_ATOMIC_TYPES = (str, int, float, complex, bytes, Decimal, Fraction, date, time, timedelta, UUID, Enum, PurePath, range)

SEQUENCE_TYPES = (list, tuple, set, frozenset, deque, KeysView, ValuesView)
_CACHE_WRAPPER_TYPE = type(lru_cache(len))

# Their objects are channels to the outside world or to the event loop. Those that hold data are in `_READERS_BY_TYPE`.
_OPAQUE_PACKAGES = frozenset(["asyncio", "_asyncio", "logging", "quirelog", "threading", "_thread"])
_service_types: set[type] = set()
_UNBOUND = object()


class RefusedValueError(Exception):
    """Its message continues "the function uses"."""


class OuterValues:
    """The cells and objects that exist outside the runs of `workflow_functions`.

    They are reached through variables and attributes. The elements of a collection are not among them, so a replay
    still detects that workflow code has selected another element. An instance in a dictionary is known by its key
    instead of its contents, and so is the result of a cached function without parameters.
    """

    def __init__(self, workflow_functions: Iterable[Callable[..., Any]]) -> None:
        self._values_by_id: dict[int, object] = {}
        # It keeps the instance, so that no other gets its id.
        self._keys_by_id: dict[int, tuple[str, object]] = {}
        self._cached_getters: list[Any] = []
        pending_values: list[Any] = list(workflow_functions)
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
            elif type(value) is dict:
                self._add_keys(value)
            elif type(type(value)).__hash__ is not None:
                pending_values += _list_stored_attributes(value)
                if type(value) is _CACHE_WRAPPER_TYPE and _has_no_parameters(value.__wrapped__):
                    self._cached_getters.append(value)

    def _add_keys(self, dictionary: dict[Any, Any]) -> None:
        for key, element in list(dictionary.items()):
            if type(key) in (str, int) or issubclass(type(key), Enum):
                self._keys_by_id.setdefault(id(element), (repr(key), element))

    def find_key(self, instance: object) -> str | None:
        if known := self._keys_by_id.get(id(instance)):
            return known[0]
        for getter in self._cached_getters:
            if getter.cache_info().currsize and getter() is instance:
                return str(getter.__qualname__)
        return None

    def __contains__(self, value: object) -> bool:
        return id(value) in self._values_by_id or (type(value) is FunctionType and _is_global_function(value))


def _has_no_parameters(function: object) -> bool:
    return type(function) is FunctionType and not inspect.signature(function).parameters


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


def mark_service(service_type: ServiceType) -> ServiceType:
    """Declares that the instances of `service_type` reach the outside world, and hold no data of a workflow.

    A step's function may then capture and change one, wherever it was created. Call it before the worker starts, or use
    it as the decorator of a class.
    """
    if not isinstance(service_type, type):
        raise TypeError(f"mark_service needs a class, not {service_type!r}")
    _service_types.add(service_type)
    _select_reader.cache_clear()
    return service_type


def is_service_type(value_type: type) -> bool:
    return not _service_types.isdisjoint(value_type.__mro__)


def has_own_reader(value_type: type) -> bool:
    """Whether its members are known, and not just taken to be its attributes or its pickled form."""
    reader = _select_reader(value_type)
    is_generic = reader in (_read_model, _read_native_object) or getattr(reader, "func", None) is _read_record
    return not is_generic


def list_members(value: Any, outer_values: OuterValues | None) -> Members:
    if outer_values is None:
        return _select_reader(type(value))(value)  # type: ignore[arg-type]
    if value in outer_values:
        return []
    if _is_instance_type(type(value)) and (key := outer_values.find_key(value)) is not None:  # type: ignore[arg-type]
        return [("key", key)]
    members = _select_reader(type(value))(value)  # type: ignore[arg-type]
    if type(value) is FunctionType:
        return [
            (name, member) for name, member in members if type(member) is not CellType or member not in outer_values
        ]
    return members


def is_record(value: Any, outer_values: OuterValues) -> bool:
    """Whether the members of `value` include its `__dict__`."""
    reader = _select_reader(type(value))  # type: ignore[arg-type]
    has_attributes = reader is _read_model or (isinstance(reader, partial) and reader.func is _read_record)
    is_outer = value in outer_values or outer_values.find_key(value) is not None
    return has_attributes and not is_outer and hasattr(value, "__dict__")


@lru_cache(maxsize=4096)
def _is_instance_type(value_type: type) -> bool:
    return value_type.__module__ != "builtins" and not issubclass(value_type, (*_ATOMIC_TYPES, dict, *SEQUENCE_TYPES))


@lru_cache(maxsize=4096)
def _select_reader(value_type: type) -> Callable[[Any], Members]:
    package = str(value_type.__module__).partition(".")[0]
    if is_service_type(value_type):
        return lambda value: []
    for base in value_type.__mro__:
        if base in _READERS_BY_TYPE:
            return _READERS_BY_TYPE[base]
        if (base.__module__, base.__name__) == ("sqlalchemy.sql.elements", "ClauseElement"):
            return _read_sql_expression
    if issubclass(value_type, dict | MappingProxyType):
        return _add_attributes(value_type, lambda value: list(value.items()))
    if issubclass(value_type, ItemsView):
        return list
    if issubclass(value_type, SEQUENCE_TYPES):
        return _add_attributes(value_type, lambda value: [(None, element) for element in list(value)])
    if dataclasses.is_dataclass(value_type):
        return partial(_read_record, [field.name for field in dataclasses.fields(value_type)])
    if issubclass(value_type, msgspec.Struct):
        return partial(_read_record, value_type.__struct_fields__)
    if is_model_type(value_type):
        return _read_model
    if package in ("builtins", "itertools") and (hasattr(value_type, "__next__") or hasattr(value_type, "__anext__")):
        return _refuse_iterator
    if package in _OPAQUE_PACKAGES or issubclass(value_type, (*_ATOMIC_TYPES, type, ModuleType)):
        return lambda value: []
    if issubclass(value_type, BaseException):
        return partial(_read_record, ["args"])
    slot_names = [
        name
        for base in value_type.__mro__
        if "__slots__" in vars(base)
        for name, attribute in vars(base).items()
        if isinstance(attribute, MemberDescriptorType)
    ]
    return _read_native_object if _has_native_state(value_type, len(slot_names)) else partial(_read_record, slot_names)


def _add_attributes(collection_type: type, read_elements: Callable[[Any], Members]) -> Callable[[Any], Members]:
    """An instance of a collection's subclass can have attributes too."""
    if not collection_type.__dictoffset__:
        return read_elements
    return lambda value: [*read_elements(value), *vars(value).items()]


def _has_native_state(value_type: type, slot_count: int) -> bool:
    """Whether an instance is larger than its attributes need. `pickle` decides it in the same way."""
    pointer_count = slot_count + (value_type.__dictoffset__ > 0) + (value_type.__weakrefoffset__ > 0)
    return value_type.__basicsize__ > object.__basicsize__ + pointer_count * tuple.__itemsize__


def _read_native_object(value: object) -> Members:
    try:
        return [(None, pickle.dumps(value, protocol=5))]
    except Exception:  # noqa: BLE001 - `__reduce__` can raise any
        raise RefusedValueError(
            f"an object of type {type(value).__name__}, whose contents cannot be checked; {SERVICE_ADVICE}"
        ) from None


def _read_sql_expression(expression: Any) -> Members:
    """Its attributes are mostly caches, which its execution fills. Its text counts as a name, since a release may change it."""
    compiled = expression.compile()
    return [(str(compiled), None), *(compiled.params or {}).items()]


def _read_record(field_names: Collection[str], value: object) -> Members:
    attributes = getattr(value, "__dict__", {}).items()
    return [*_read_attributes(field_names, value), *(item for item in attributes if item[0] not in field_names)]


def _read_model(model: Any) -> Members:
    dictionaries = vars(model), model.__pydantic_extra__, model.__pydantic_private__
    return [item for dictionary in dictionaries if dictionary for item in dictionary.items()]


def _read_future(future: asyncio.Future[Any]) -> Members:
    has_result = future.done() and not future.cancelled() and future.exception() is None
    return [(None, future.result())] if has_result else []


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
    re.Match: lambda match: [(None, match[0]), *enumerate(match.groups())],
    asyncio.Event: lambda event: [(None, event.is_set())],
    threading.Event: lambda event: [(None, event.is_set())],
    asyncio.Queue: lambda queue: [(None, queue._queue)],
    asyncio.Future: _read_future,
}
