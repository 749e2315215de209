"""The files of the repository that the manual's tools read."""

import os
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCE_DIRECTORIES = (".ci", "clients", "crates", "deploy", "examples", "tools")
SOURCE_SUFFIXES = frozenset({"", ".c", ".md", ".py", ".rs", ".service", ".sh", ".toml", ".ts", ".yaml", ".yml"})
IGNORED_DIRECTORIES = frozenset({"__pycache__", "artifacts", "corpus", "data", "node_modules", "target"})


def list_pages(root: Path) -> list[Path]:
    """Returns the Markdown files at the top of `root`, in docs and in journal."""
    return sorted([*root.glob("*.md"), *root.glob("docs/**/*.md"), *root.glob("journal/**/*.md")])


def list_source_files(root: Path) -> Iterator[Path]:
    for source_directory in SOURCE_DIRECTORIES:
        for directory, subdirectory_names, file_names in os.walk(root / source_directory):
            subdirectory_names[:] = sorted(
                name for name in subdirectory_names if name not in IGNORED_DIRECTORIES and not name.startswith(".")
            )
            paths = (Path(directory, name) for name in sorted(file_names))
            yield from (path for path in paths if path.suffix in SOURCE_SUFFIXES)
