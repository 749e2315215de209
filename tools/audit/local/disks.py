"""Faults of a stopped store node's data directory."""

import re
import shutil
from pathlib import Path

from audit.local.cluster import Node

SECTOR_SIZE_BYTES = 512


def get_backup_directory(store: Node) -> Path:
    return store.disk_directory.with_suffix(".backup")


def back_up_disk(store: Node) -> None:
    shutil.copytree(store.disk_directory, get_backup_directory(store))


def restore_disk(store: Node) -> None:
    wipe_disk(store)
    get_backup_directory(store).rename(store.disk_directory)


def wipe_disk(node: Node) -> None:
    shutil.rmtree(node.disk_directory)


def remove_witness(store: Node) -> None:
    """Has the effect of a reboot, which clears the runtime directory."""
    shutil.rmtree(store.get_runtime_directory())


def find_sector_offsets(content: bytes, key: str) -> set[int]:
    """Searches for each half of `key`, because the checksum at the start of a sector can split a copy."""
    halves = (key[: len(key) // 2], key[len(key) // 2 :])
    matches = re.finditer(b"|".join(re.escape(half.encode()) for half in halves), content)
    return {match.start() - match.start() % SECTOR_SIZE_BYTES for match in matches}


def damage_step(disk_directory: Path, key: str) -> None:
    """Zeroes each sector that holds the step's `key`: in the commit buffer, the Raft log and the value files."""
    damaged_paths = []
    for path in filter(Path.is_file, disk_directory.rglob("*")):
        for offset in find_sector_offsets(path.read_bytes(), key):
            with path.open("r+b") as file:
                file.seek(offset)
                file.write(bytes(SECTOR_SIZE_BYTES))
            damaged_paths.append(path)
        if find_sector_offsets(path.read_bytes(), key):
            raise RuntimeError(f"{path} still contains the key {key}")
    if not any(path.suffix == ".raftlog" for path in damaged_paths):
        raise RuntimeError(f"the log in {disk_directory} does not contain the key {key}")
