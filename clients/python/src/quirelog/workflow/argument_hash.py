"""The hash of the values that a step gets: `names << 32 | values`. A replay compares only hashes with equal `names`.

`names` is the shape of the values: what a deployment may change, such as the names of fields and captured variables. Any
added field changes it. A changed scalar, a replaced key and the length of a list of like elements do not. Journals
store the hash, so other `values` for the same data need other `names`. `values` ignores only the order of a set's
elements, which differs between processes.
"""

from collections.abc import ItemsView
from types import MappingProxyType
from typing import Any, NamedTuple

from xxhash import xxh3_64_hexdigest, xxh3_64_intdigest, xxh32_intdigest

from ..payloads import encode_unchecked
from ..records import is_model_type, list_field_names, read_fields
from .capture_limits import MAX_TEXT_LENGTH, Capture, Reading, is_truncated, read_captures, read_value
from .members import SCALAR_TYPES, Members, OuterValues, is_atomic_type

# The bit of `names` which says that different values can have this hash. With it, the whole hash stays below 2**53.
_IS_INCOMPLETE = 1 << 20
_MAX_NAMES_HASH = _IS_INCOMPLETE - 1


def _hash_text(text: str) -> int:
    return xxh32_intdigest(text.encode())


class Digest(NamedTuple):
    text: str
    shape: int = 0
    """0 for a value without a record or a dictionary."""
    is_complete: bool = True


def _join_hash(shape: int, values_hash: int, is_complete: bool) -> int:
    names_hash = 1 + shape % _MAX_NAMES_HASH if shape else 0
    return (names_hash | _IS_INCOMPLETE * (not is_complete)) << 32 | values_hash


def _join_shapes(names: object, member_shapes: list[int]) -> int:
    """Members that all have one shape count as one."""
    shapes = {shape for shape in member_shapes if shape}
    if names is None and not shapes:
        return 0
    return _hash_shape(names, tuple(shapes if len(shapes) <= 1 else sorted(filter(None, member_shapes))))


def _hash_shape(names: object, member_shapes: tuple[int, ...]) -> int:
    return xxh3_64_intdigest(repr((names, member_shapes)).encode()) or 1


class ValueHasher:
    """It reads each object once, so use it only while none changes. Without `outer_values`, it reads explicit arguments."""

    def __init__(self, outer_values: OuterValues | None = None, captures: dict[int, Capture] | None = None) -> None:
        self._outer_values, self._captures = outer_values, captures
        # It keeps the object, so that no other gets its id.
        self._digests_by_id: dict[int, tuple[Digest, object]] = {}

    def hash_function(self, function: object, argument_hash: int | None, is_thorough: bool) -> int | None:
        """Adds the variables that `function` captures to the hash of its arguments."""
        assert self._outer_values is not None
        captures = None if is_thorough else read_captures(function, self._outer_values)
        hasher = self if is_thorough else ValueHasher(self._outer_values, captures)
        if hasher._read_value(function) == Reading([]):
            return argument_hash
        text, shape, is_complete = hasher.compute_digest(function)
        argument_names = (argument_hash or 0) >> 32
        # Where the budget ends depends on which of the objects are shared.
        extent = len(captures) if captures and is_truncated(captures) else None
        shape = _hash_shape(("function", is_thorough, extent), (shape, argument_names))
        is_complete = is_complete and not argument_names & _IS_INCOMPLETE
        return _join_hash(shape, _hash_text(f"{text} {argument_hash}"), is_complete)

    def compute_digest(self, value: Any) -> Digest:
        if is_atomic_type(type(value)):  # type: ignore[arg-type]
            return Digest(str(value))
        if known := self._digests_by_id.get(id(value)):
            return known[0]
        # A cycle ends here.
        self._digests_by_id[id(value)] = Digest("cycle"), value
        members, is_complete = self._read_value(value)
        texts, shapes = [], []
        for name, member in members:
            if type(name) not in SCALAR_TYPES:
                name, shape, is_name_complete = self.compute_digest(name)
                shapes.append(shape)
                is_complete &= is_name_complete
            if type(member) not in SCALAR_TYPES:
                member, shape, is_member_complete = self.compute_digest(member)
                shapes.append(shape)
                is_complete &= is_member_complete
            elif self._captures is not None and type(member) in (str, bytes) and len(member) > MAX_TEXT_LENGTH:
                member, is_complete = f"{len(member)} {member[:MAX_TEXT_LENGTH]!r}", False
            texts.append(f"{name!r}:{member!r}")
        if isinstance(value, set | frozenset):
            texts.sort()
        text = "#" + xxh3_64_hexdigest(",".join(texts).encode())
        digest = Digest(text, _join_shapes(_get_names(value, members), shapes), is_complete)
        self._digests_by_id[id(value)] = digest, value
        return digest

    def _read_value(self, value: Any) -> Reading:
        if self._captures is not None:
            return capture.reading if (capture := self._captures.get(id(value))) else Reading([], is_complete=False)
        if self._outer_values is None and is_model_type(type(value)):
            # A private attribute can differ in each instance, as a time of creation does.
            return Reading(list((read_fields(value) or {}).items()), is_complete=not value.__pydantic_private__)
        return read_value(value, self._outer_values, None)


def _get_names(value: Any, members: Members) -> object:
    """The keys of a dictionary can be data or the fields of a dumped record, so only their number is in the shape."""
    if isinstance(value, dict | MappingProxyType):
        return len(value) if all(type(name) is str for name, _ in members if name is not None) else None
    if isinstance(value, tuple):
        return getattr(value, "_fields", None)
    return None if isinstance(value, ItemsView) else tuple([name for name, _ in members if name]) or None


def _compute_flat_shape(value: Any) -> int:
    """Returns the shape of `compute_digest`, for a value whose JSON has no array."""
    if isinstance(value, dict):
        names: object = len(value) if all(type(key) is str for key in value) else None
        members = list(value.values())
    elif field_names := list_field_names(type(value)):  # type: ignore[arg-type]
        names, members = field_names, [getattr(value, name, None) for name in field_names]
    else:
        return 0
    return _join_shapes(names, [_compute_flat_shape(member) for member in members if type(member) not in SCALAR_TYPES])


def hash_json(json: bytes) -> int:
    """For text whose arrays have a fixed order."""
    return xxh32_intdigest(json)


def hash_arguments(arguments: tuple[Any, ...]) -> int:
    """Raises `PayloadError` if one has no JSON form."""
    record_types: set[type] = set()
    arguments_json = encode_unchecked(arguments, record_types)
    # The JSON is faster to hash, but does not tell a set from a list, and a model can omit or mask a field.
    if arguments_json.count(b"[") == 1 and not any(map(is_model_type, record_types)):
        shapes = [_compute_flat_shape(argument) for argument in arguments if type(argument) not in SCALAR_TYPES]
        return _join_hash(_join_shapes(None, shapes), hash_json(arguments_json), is_complete=True)
    text, shape, is_complete = ValueHasher().compute_digest(arguments)
    return _join_hash(shape, _hash_text(text), is_complete)
