"""How much of a function's captured values a worker reads in production.

It reads only data: containers, the declared fields of records, and functions. Any other instance may be a client or a
cache, so it is neither read nor refused. A budget bounds the values that it reads. Data within it is read in full. Of larger
data each member of a value has an equal share, so a large one hides no small one, and the selection never depends on the order of a set.
"""

import dataclasses
import heapq
from collections import deque
from collections.abc import ItemsView
from functools import lru_cache
from itertools import islice
from types import FunctionType, MappingProxyType, SimpleNamespace
from typing import Any, NamedTuple

from ..records import is_model_type, list_field_names
from .members import (
    SCALAR_TYPES,
    SEQUENCE_TYPES,
    Members,
    OuterValues,
    has_own_reader,
    is_atomic_type,
    is_service_type,
    list_members,
)

FUNCTION_BUDGET = 512
"""About the number of values that it reads for one function."""
MAX_TEXT_LENGTH = 4096

_FIRST_ELEMENT_LIMIT = 16


class Reading(NamedTuple):
    members: Members
    is_complete: bool = True


class Capture(NamedTuple):
    value: Any
    variable_name: str
    element_limit: int
    reading: Reading


def read_captures(function: object, outer_values: OuterValues) -> dict[int, Capture]:
    """Returns the objects that the budget covers, by their id."""
    captures: dict[int, Capture] = {}
    sets: list[tuple[Any, str]] = []
    budget = _read_by_share(function, "an attribute", outer_values, FUNCTION_BUDGET, captures, sets)
    # A set is read in full or not at all, so its order selects nothing.
    for value, variable_name in sets:
        if len(value) <= budget:
            set_captures = captures.copy()
            budget = _read_by_share(value, variable_name, outer_values, budget, set_captures, None)
            if budget > 0:
                captures = set_captures
    return captures


def _read_by_share(
    root: object,
    root_name: str,
    outer_values: OuterValues,
    budget: int,
    captures: dict[int, Capture],
    deferred_sets: list[tuple[Any, str]] | None,
) -> int:
    """Adds to `captures`, and returns the remaining budget.

    A long container is read again with twice the limit when nothing else is left, so it hides no other value. Without
    `deferred_sets`, it reads each container at once, and a positive result means that it has read them all.
    """
    first_limit = _FIRST_ELEMENT_LIMIT if deferred_sets is not None else budget
    # The value with the largest share of the budget is next. An entry starts with that share's divisor, and its arrival index.
    queue = [(1, 0, root, root_name, first_limit, 0)]
    queued_ids = {id(root)}
    continuations: deque[tuple[int, int, object, str, int, int]] = deque()
    while queue or continuations:
        divisor, _, value, variable_name, element_limit, old_count = (
            heapq.heappop(queue) if queue else continuations.popleft()
        )
        if budget <= 0:
            if old_count or deferred_sets is None:
                continue
            element_limit = 0
        elif deferred_sets is not None and isinstance(value, set | frozenset) and not _is_small_flat_set(value):
            deferred_sets.append((value, variable_name))
            element_limit = 0
        reading = read_value(value, outer_values, element_limit)
        captures[id(value)] = Capture(value, variable_name, element_limit, reading)
        budget -= len(reading.members) - old_count
        has_variables = type(value) is FunctionType or (value is root and deferred_sets is not None)
        children = []
        for name, member in reading.members:
            for child in (name, member):
                if type(child) in SCALAR_TYPES or id(child) in queued_ids or is_atomic_type(type(child)):  # type: ignore[arg-type]
                    continue
                queued_ids.add(id(child))
                children.append((len(queued_ids), child, name if has_variables else variable_name))
        for index, child, child_name in children:
            heapq.heappush(queue, (divisor * len(children), index, child, child_name, first_limit, 0))
        if not reading.is_complete and element_limit and isinstance(value, _COLLECTION_TYPES):
            if deferred_sets is None:
                return 0
            if len(value) - element_limit <= budget:
                continuations.append((divisor, 0, value, variable_name, 2 * element_limit, len(reading.members)))
    return budget


def is_truncated(captures: dict[int, Capture]) -> bool:
    """Whether the budget has ended the reading of a value."""
    return any(
        not reading.is_complete and (element_limit == 0 or isinstance(value, _COLLECTION_TYPES))
        for value, _, element_limit, reading in captures.values()
    )


def _is_small_flat_set(elements: set[Any] | frozenset[Any]) -> bool:
    return len(elements) <= _FIRST_ELEMENT_LIMIT and all(map(is_atomic_type, map(type, elements)))


def read_value(value: Any, outer_values: OuterValues | None, element_limit: int | None) -> Reading:
    """Without an `element_limit`, it reads every member of any object. With 0, it reads only the length of a container."""
    if element_limit is None or outer_values is None:
        return Reading(list_members(value, outer_values))
    value_type: Any = type(value)
    if value in outer_values or is_service_type(value_type):
        return Reading([])
    if issubclass(value_type, _COLLECTION_TYPES):
        if len(value) <= element_limit:
            return Reading(list_members(value, outer_values))
        return Reading(_read_first_elements(value, element_limit), is_complete=False)
    if element_limit == 0:
        return Reading([], is_complete=False)
    if has_own_reader(value_type) or value_type is SimpleNamespace or outer_values.find_key(value) is not None:
        return Reading(list_members(value, outer_values))
    if (field_names := _list_compared_fields(value_type)) is None:
        return Reading([], is_complete=False)
    members: Members = [(name, getattr(value, name, None)) for name in field_names]
    if is_model_type(value_type) and value.__pydantic_extra__:
        members.append((None, value.__pydantic_extra__))
    return Reading(members, field_names == list_field_names(value_type))


_COLLECTION_TYPES = (dict, MappingProxyType, ItemsView, bytearray, memoryview, *SEQUENCE_TYPES)


def _read_first_elements(collection: Any, element_limit: int) -> Members:
    members: Members = [(None, len(collection))]
    if isinstance(collection, dict | MappingProxyType):
        members += islice(collection.items(), element_limit)
    elif isinstance(collection, ItemsView):
        members += islice(collection, element_limit)
    elif not isinstance(collection, set | frozenset):
        members += [(None, element) for element in islice(collection, element_limit)]
    return members


@lru_cache(maxsize=4096)
def _list_compared_fields(value_type: type) -> tuple[str, ...] | None:
    """A private field, or one that `==` ignores, is no part of a record's value."""
    if (field_names := list_field_names(value_type)) is None:
        return None
    fields = dataclasses.fields(value_type) if dataclasses.is_dataclass(value_type) else ()
    ignored_names = {field.name for field in fields if not field.compare}
    return tuple(name for name in field_names if name not in ignored_names and not name.startswith("_"))
