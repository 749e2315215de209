"""Tells whether any of many objects may have changed, without running Python code for each."""

import gc
from collections import deque
from collections.abc import Callable, Iterable
from functools import lru_cache
from itertools import chain
from operator import is_
from types import BuiltinMethodType, CellType, FunctionType, MethodType
from typing import Any

from .members import is_atomic_type

_IMMUTABLE_TYPES = frozenset([tuple, frozenset, FunctionType, MethodType, BuiltinMethodType])
_SEQUENCE_TYPES = frozenset([list, set, deque])


@lru_cache(maxsize=4096)
def _has_slots(value_type: type) -> bool:
    return any(vars(base).get("__slots__") for base in value_type.__mro__)


class _Group:
    """Objects whose contents `read_contents` returns as one sequence."""

    def __init__(
        self, read_contents: Callable[[list[Any]], Iterable[Any]], is_same: Callable[[Any, Any], bool] = is_
    ) -> None:
        self._read_contents, self._is_same = read_contents, is_same
        self._values: list[Any] = []
        self._contents: list[Any] = []

    def add_value(self, value: object) -> None:
        self._values.append(value)
        self._contents += self._read_contents([value])

    def has_changed(self) -> bool:
        contents = list(self._read_contents(self._values))
        return len(contents) != len(self._contents) or not all(map(self._is_same, contents, self._contents))


class ChangeFilter:
    def __init__(self) -> None:
        self._sizes = _Group(lambda values: map(len, values), int.__eq__)
        self._elements = _Group(chain.from_iterable)
        self._dictionary_values = _Group(lambda values: chain.from_iterable(map(dict.values, values)))
        self._cells = _Group(lambda cells: gc.get_referents(*cells))
        self._attribute_dictionaries = _Group(lambda records: map(vars, records))

    def add_value(self, value: Any, is_record: bool) -> bool:
        """Returns False if it cannot watch `value`. `is_record` is the result of that function."""
        value_type: Any = type(value)
        if is_record and not _has_slots(value_type):
            self._attribute_dictionaries.add_value(value)
            return self.add_value(vars(value), is_record=False)
        if value_type is CellType:
            self._cells.add_value(value)
        elif value_type is dict or value_type in _SEQUENCE_TYPES:
            self._sizes.add_value(value)
            self._elements.add_value(value)
            if value_type is dict:
                self._dictionary_values.add_value(value)
        else:
            return value_type in _IMMUTABLE_TYPES or is_atomic_type(value_type)
        return True

    def has_changed(self) -> bool:
        groups = self._sizes, self._elements, self._dictionary_values, self._cells, self._attribute_dictionaries
        return any(group.has_changed() for group in groups)
