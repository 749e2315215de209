"""The damage that the disk scenarios do."""

from pathlib import Path

import pytest

from audit.local.disks import SECTOR_SIZE_BYTES, damage_step

KEY = "0123456789abcdef01fedcba"


def build_sectors(*contents: bytes) -> bytes:
    return b"".join(content.rjust(SECTOR_SIZE_BYTES, b".") for content in contents)


def test_every_copy_of_a_step_is_damaged_even_if_a_checksum_splits_it(tmp_path: Path) -> None:
    key, zeros = KEY.encode(), bytes(SECTOR_SIZE_BYTES)
    continuation = (b"CRC." + key[20:]).ljust(SECTOR_SIZE_BYTES, b".")
    log_path, value_path = tmp_path / "1.raftlog", tmp_path / "values"
    log_path.write_bytes(build_sectors(key, b"another step", key[:20], continuation))
    value_path.write_bytes(build_sectors(key))
    damage_step(tmp_path, KEY)
    assert log_path.read_bytes() == build_sectors(zeros, b"another step", zeros, continuation)
    assert value_path.read_bytes() == zeros


def test_step_that_is_not_in_the_log_is_an_error(tmp_path: Path) -> None:
    (tmp_path / "1.raftlog").write_bytes(build_sectors(b"another step"))
    with pytest.raises(RuntimeError, match="does not contain the key"):
        damage_step(tmp_path, KEY)
