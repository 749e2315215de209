"""The hash of the values that a step gets. Journals store it, so it must never change.

It ignores only the order of a set's elements, which differs between processes.
"""

from typing import Any

from xxhash import xxh3_64_hexdigest, xxh32_intdigest

from .members import SCALAR_TYPES, OuterValues, is_atomic_type, list_members

# With it, the whole hash stays below 2**53.
_MAX_NAMES_HASH = (1 << 21) - 1


def _hash_text(text: str) -> int:
    return xxh32_intdigest(text.encode())


class ValueHasher:
    """It reads each object once, so use it only while none changes."""

    def __init__(self, outer_values: OuterValues | None = None) -> None:
        self._outer_values = outer_values
        # It keeps the object, so that no other gets its id.
        self._digests_by_id: dict[int, tuple[str, object]] = {}

    def hash_function(self, function: object, argument_hash: int | None) -> int | None:
        """Adds the variables that `function` captures to the hash of its arguments."""
        members = list_members(function, self._outer_values)
        if not members:
            return argument_hash
        names_hash = 1 + _hash_text(repr(sorted(str(name) for name, _ in members))) % _MAX_NAMES_HASH
        return names_hash << 32 | _hash_text(f"{self.format_value(function)} {argument_hash}")

    def format_value(self, value: Any) -> str:
        if is_atomic_type(type(value)):  # type: ignore[arg-type]
            return str(value)
        if known := self._digests_by_id.get(id(value)):
            return known[0]
        # A cycle ends here.
        self._digests_by_id[id(value)] = "cycle", value
        members = list_members(value, self._outer_values)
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


def hash_arguments(arguments: tuple[Any, ...], arguments_json: bytes) -> int:
    """`arguments_json` is the array of `arguments`. It is faster to hash, but does not tell a set from a list."""
    if arguments_json.count(b"[") == 1:
        return hash_json(arguments_json)
    return _hash_text(ValueHasher().format_value(arguments))
