"""The hash of the values that a step gets: `names << 32 | values`. A replay compares only hashes with equal `names`.

`names` covers the names of the records' fields and of the captured variables, which a deployment may change. Journals
store the hash, so other `values` for the same data need other `names`. `values` ignores only the order of a set's
elements, which differs between processes.
"""

from collections.abc import ItemsView
from functools import lru_cache
from types import MappingProxyType
from typing import Any

from xxhash import xxh3_64_hexdigest, xxh32_intdigest

from ..payloads import encode_unchecked
from ..records import is_model_type, list_field_names
from .capture_limits import MAX_TEXT_LENGTH, read_value
from .members import SCALAR_TYPES, Members, OuterValues, is_atomic_type

# The bit of `names` which says that different values can have this hash. With it, the whole hash stays below 2**53.
_IS_INCOMPLETE = 1 << 20
_MAX_NAMES_HASH = _IS_INCOMPLETE - 1
_SKIPPED_VALUE = "skipped"


def _hash_text(text: str) -> int:
    return xxh32_intdigest(text.encode())


def _hash_names(names: set[Any]) -> int:
    return 1 + _hash_text(repr(sorted(map(repr, names)))) % _MAX_NAMES_HASH if names else 0


class ValueHasher:
    """It reads each object once, so use it only while none changes."""

    def __init__(self, outer_values: OuterValues | None = None) -> None:
        self._outer_values = outer_values
        # By the object's id and budget, with its names. It keeps the object, so that no other gets its id.
        self._digests: dict[tuple[int, int | None], tuple[str, set[Any], object]] = {}
        self.names: set[Any] = set()
        """Those of the members of each record and function that it has read."""

    def hash_function(self, function: object, argument_hash: int | None, budget: int | None) -> int | None:
        """Adds the variables that `function` captures to the hash of its arguments."""
        members, _, is_complete = read_value(function, self._outer_values, budget)
        if not members and is_complete:
            return argument_hash
        self.names = {("function", budget, (argument_hash or 0) >> 32)}
        values_hash = _hash_text(f"{self.format_value(function, budget)} {argument_hash}")
        return (_hash_names(self.names) | _IS_INCOMPLETE * (_SKIPPED_VALUE in self.names)) << 32 | values_hash

    def format_value(self, value: Any, budget: int | None = None) -> str:
        if is_atomic_type(type(value)):  # type: ignore[arg-type]
            return str(value)
        key, outer_names = (id(value), budget), self.names
        if known := self._digests.get(key):
            outer_names |= known[1]
            return known[0]
        members, member_budget, is_complete = read_value(value, self._outer_values, budget)
        self.names = _list_names(value, members) | (set() if is_complete else {_SKIPPED_VALUE})
        # A cycle ends here.
        self._digests[key] = "cycle", set(), value
        if budget is not None:
            members = [(name, self._shorten_text(member)) for name, member in members]
        texts = [
            f"{name if type(name) in SCALAR_TYPES else self.format_value(name, member_budget)!r}:"
            f"{member if type(member) in SCALAR_TYPES else self.format_value(member, member_budget)!r}"
            for name, member in members
        ]
        if isinstance(value, set | frozenset):
            texts.sort()
        digest = "#" + xxh3_64_hexdigest(",".join(texts).encode())
        self._digests[key] = digest, self.names, value
        outer_names |= self.names
        self.names = outer_names
        return digest

    def _shorten_text(self, value: Any) -> Any:
        if type(value) not in (str, bytes) or len(value) <= MAX_TEXT_LENGTH:
            return value
        self.names.add(_SKIPPED_VALUE)
        return f"{len(value)} {value[:MAX_TEXT_LENGTH]!r}"


def _list_names(value: object, members: Members) -> set[Any]:
    """The keys of a dictionary are values."""
    if isinstance(value, dict | MappingProxyType | ItemsView):
        return set()
    names = getattr(value, "_fields", ()) if isinstance(value, tuple) else tuple([name for name, _ in members if name])
    return {names} if names and members else set()


def hash_json(json: bytes) -> int:
    """For text whose arrays have a fixed order."""
    return xxh32_intdigest(json)


def hash_arguments(arguments: tuple[Any, ...]) -> int:
    """Raises `PayloadError` if one has no JSON form."""
    record_types: set[type] = set()
    arguments_json = encode_unchecked(arguments, record_types)
    # The JSON is faster to hash, but does not tell a set from a list, and a model can omit or mask a field.
    if arguments_json.count(b"[") == 1 and not any(map(is_model_type, record_types)):
        return _hash_field_names(frozenset(record_types)) << 32 | hash_json(arguments_json)
    hasher = ValueHasher()
    values_hash = _hash_text(hasher.format_value(arguments))
    return _hash_names(hasher.names) << 32 | values_hash


@lru_cache(maxsize=4096)
def _hash_field_names(record_types: frozenset[type]) -> int:
    return _hash_names({list_field_names(record_type) for record_type in record_types})
