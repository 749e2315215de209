"""Reads and writes the Markdown that GitHub renders."""

import re
from collections import Counter
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from urllib.parse import unquote

from markdown_it import MarkdownIt

PARSER = MarkdownIt("commonmark").enable("table")


@dataclass(frozen=True)
class CodeBlock:
    language: str
    text: str
    introduction: str = ""
    """The source text of the paragraph before it."""


class Page:
    def __init__(self, text: str) -> None:
        self._tokens = PARSER.parse(text)

    @classmethod
    def read_file(cls, path: Path) -> "Page":
        return cls(path.read_text(encoding="utf-8"))

    def get_title(self) -> str | None:
        """Returns the source text of the first heading."""
        return next((text.content for start, text in pairwise(self._tokens) if start.type == "heading_open"), None)

    def list_anchors(self) -> set[str]:
        anchors = set()
        counts: Counter[str] = Counter()
        for start, text in pairwise(self._tokens):
            if start.type == "heading_open":
                parts = (child.content for child in text.children or [] if child.type in ("text", "code_inline"))
                anchor = build_anchor("".join(parts))
                anchors.add(f"{anchor}-{counts[anchor]}" if counts[anchor] else anchor)
                counts[anchor] += 1
        return anchors

    def list_links(self) -> list[str]:
        """Returns the target of each link and image."""
        attributes = (child.attrs for token in self._tokens for child in token.children or [])
        return [unquote(str(values[name])) for values in attributes for name in ("href", "src") if name in values]

    def list_code_blocks(self) -> list[CodeBlock]:
        blocks, introduction = [], ""
        for token in self._tokens:
            if token.type == "inline":
                introduction = token.content
            elif token.type == "fence":
                blocks.append(CodeBlock(token.info.split(",")[0], token.content, introduction))
        return blocks


def build_anchor(heading: str) -> str:
    return re.sub(r"[^\w\- ]", "", heading.lower()).replace(" ", "-")


def format_table(header: Sequence[str], rows: Iterable[Sequence[str]]) -> str:
    lines = [header, ["---"] * len(header), *rows]
    return "\n".join("| " + " | ".join(cell.replace("|", r"\|") for cell in line) + " |" for line in lines)


def format_generated_page(title: str, source: str, blocks: Iterable[str]) -> str:
    notice = f"<!-- Generated from {source} by tools/update-manual. Do not edit. -->"
    return "\n\n".join([f"# {title}", notice, *blocks]) + "\n"
