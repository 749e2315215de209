"""The hash of a step's arguments. Journals store it, and it is the same function in every SDK.

It ignores the order of fields and of elements, because a set has another order in each process.
"""

import struct
from typing import Any

import msgspec
from xxhash import xxh3_64_intdigest

_MASK = (1 << 64) - 1


def _hash_value(value: Any) -> int:
    value_type = type(value)
    if value_type is str:
        return xxh3_64_intdigest(value.encode())
    if value_type is int and -(1 << 63) <= value <= _MASK:
        return xxh3_64_intdigest(b"0", value & _MASK)
    if value_type is dict:
        field_hashes = [xxh3_64_intdigest(name.encode(), _hash_value(field)) for name, field in value.items()]
        return xxh3_64_intdigest(b"{", sum(field_hashes) & _MASK)
    if value_type is list:
        return xxh3_64_intdigest(b"[", sum(map(_hash_value, value)) & _MASK)
    if value_type is bool:
        return xxh3_64_intdigest(b"t", value)
    if value is None:
        return xxh3_64_intdigest(b"n")
    # `float` of the text gives an infinity where that of the integer would raise an error.
    return xxh3_64_intdigest(b"0", int.from_bytes(struct.pack(">d", float(str(value)))))


_decode_json = msgspec.json.Decoder(float_hook=float).decode


def hash_arguments(arguments_json: bytes, session_id: str = "") -> int:
    """`session_id` is the target of a message."""
    return xxh3_64_intdigest(session_id.encode(), _hash_value(_decode_json(arguments_json))) & 0xFFFF_FFFF
