"""Faults of a stopped store node's data directory."""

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


def damage_log(store: Node, keys: list[str]) -> None:
    """Zeroes the first sector of the log that holds the first of `keys` which it contains."""
    contents = {path: path.read_bytes() for path in sorted((store.disk_directory / "log").glob("*.raftlog"))}
    for key in keys:
        for path, content in contents.items():
            if (offset := content.find(key.encode())) >= 0:
                with path.open("r+b") as file:
                    file.seek(offset - offset % SECTOR_SIZE_BYTES)
                    file.write(bytes(SECTOR_SIZE_BYTES))
                return
    raise RuntimeError(f"the log of {store.name} contains none of the keys {keys}")
