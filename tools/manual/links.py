"""Finds relative links and anchors that lead nowhere, in pages and in source files that name a page."""

import re
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import urlsplit

from manual.markdown import Page
from manual.repository import list_pages, list_source_files

PAGE_PATH_PATTERN = re.compile(r"\b(?:docs|journal)/[\w./-]+\.md(?:#[\w-]+)?")


def find_broken_links(root: Path) -> list[str]:
    """Returns one message for each broken link."""
    read_page = cache(Page.read_file)

    def find_problem(path: Path, anchor: str) -> str | None:
        if not path.exists():
            return "no such file"
        if anchor and path.suffix == ".md" and anchor not in read_page(path).list_anchors():
            return "no such heading"
        return None

    def list_links() -> Iterator[tuple[Path, Path, str]]:
        for path in list_pages(root):
            yield from ((path, path.parent, link) for link in read_page(path).list_links())
        for path in list_source_files(root):
            text = path.read_text(encoding="utf-8", errors="replace")
            yield from ((path, root, link) for link in PAGE_PATH_PATTERN.findall(text))

    messages = []
    for source_path, base_directory, link in list_links():
        url = urlsplit(link)
        if url.scheme:
            continue
        target_path = (base_directory / url.path).resolve() if url.path else source_path
        if problem := find_problem(target_path, url.fragment):
            messages.append(f"{source_path.relative_to(root)}: {link}: {problem}")
    return messages
