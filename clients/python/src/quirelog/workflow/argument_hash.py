"""The hash of the values that a step gets: `names << 32 | values`. A replay compares only hashes with equal `names`.

`names` covers the names of the records' fields and of the captured variables, which a deployment may change. Journals
store the hash, so other `values` for the same data need other `names`. `values` ignores only the order of a set's
elements, which differs between processes.
"""

from functools import lru_cache
from typing import Any

from xxhash import xxh3_64_hexdigest, xxh32_intdigest

from ..payloads import encode_unchecked
from ..records import is_model_type, list_field_names
from .members import SCALAR_TYPES, OuterValues, is_atomic_type, list_members

_MAX_NAMES_HASH = (1 << 20) - 1


def _hash_text(text: str) -> int:
    return xxh32_intdigest(text.encode())


def _hash_names(names: set[Any]) -> int:
    return 1 + _hash_text(repr(sorted(map(repr, names)))) % _MAX_NAMES_HASH if names else 0


class ValueHasher:
    """It reads each object once, so use it only while none changes."""

    def __init__(self, outer_values: OuterValues | None = None) -> None:
        self._outer_values = outer_values
        # It keeps the object, so that no other gets its id.
        self._digests_by_id: dict[int, tuple[str, object]] = {}
        self.names: set[Any] = set()
        """Those of the members of each record that it has read."""

    def hash_function(self, function: object, argument_hash: int | None) -> int | None:
        """Adds the variables that `function` captures to the hash of its arguments."""
        members = list_members(function, self._outer_values)
        if not members:
            return argument_hash
        values_hash = _hash_text(f"{self.format_value(function)} {argument_hash}")
        self.names.add((tuple(sorted(str(name) for name, _ in members)), (argument_hash or 0) >> 32))
        return _hash_names(self.names) << 32 | values_hash

    def format_value(self, value: Any) -> str:
        if is_atomic_type(type(value)):  # type: ignore[arg-type]
            return str(value)
        if known := self._digests_by_id.get(id(value)):
            return known[0]
        # A cycle ends here.
        self._digests_by_id[id(value)] = "cycle", value
        members = list_members(value, self._outer_values)
        if members and list_field_names(type(value)) is not None:  # type: ignore[arg-type]
            self.names.add(tuple(name for name, _ in members))
        texts = [
            f"{name if type(name) in SCALAR_TYPES else self.format_value(name)!r}:"
            f"{member if type(member) in SCALAR_TYPES else self.format_value(member)!r}"
            for name, member in members
        ]
        if isinstance(value, set | frozenset):
            texts.sort()
        digest = "#" + xxh3_64_hexdigest(",".join(texts).encode())
        self._digests_by_id[id(value)] = digest, value
        return digest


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
