"""How much of a function's captured values a worker reads in production.

It reads only data: containers, the declared fields of records, and functions. Any other instance may be a client or a
cache, so it is neither read nor refused. A budget bounds the values that it reads. It is shared equally among the members
of each, so what is read does not depend on the order of a set.
"""

import dataclasses
from collections.abc import ItemsView
from functools import lru_cache
from itertools import islice
from types import MappingProxyType, SimpleNamespace
from typing import Any, NamedTuple

from ..records import is_model_type, list_field_names
from .members import SCALAR_TYPES, SEQUENCE_TYPES, Members, OuterValues, has_own_reader, is_service_type, list_members

FUNCTION_BUDGET = 512
"""About the number of values that it reads for one function."""
MAX_TEXT_LENGTH = 4096

_MIN_ELEMENT_LIMIT = 16


class Reading(NamedTuple):
    members: Members
    member_budget: int | None
    is_complete: bool = True


def read_value(value: Any, outer_values: OuterValues | None, budget: int | None) -> Reading:
    """Without a `budget`, it reads every member of any object."""
    if budget is None or outer_values is None:
        return Reading(list_members(value, outer_values), None)
    value_type: Any = type(value)
    if value in outer_values or is_service_type(value_type):
        return Reading([], 0)
    if budget <= 0:
        return Reading([], 0, is_complete=False)
    element_limit, is_complete = max(budget // 4, _MIN_ELEMENT_LIMIT), True
    if issubclass(value_type, _COLLECTION_TYPES):
        is_complete = len(value) <= element_limit
        members = list_members(value, outer_values) if is_complete else _read_first_elements(value, element_limit)
    elif has_own_reader(value_type) or value_type is SimpleNamespace or outer_values.find_key(value) is not None:
        members = list_members(value, outer_values)
    elif (field_names := _list_compared_fields(value_type)) is not None:
        members = [(name, getattr(value, name, None)) for name in field_names]
        if is_model_type(value_type) and value.__pydantic_extra__:
            members.append((None, value.__pydantic_extra__))
        is_complete = field_names == list_field_names(value_type)
    else:
        return Reading([], 0, is_complete=False)
    object_count = sum([type(member) not in SCALAR_TYPES for _, member in members])
    return Reading(members, (budget - len(members)) // max(object_count, 1), is_complete)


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
