"""journal/README.md, from the names and titles of the entries.

An entry is a bug if its name starts with `bug-`. A bug is open if docs/known-issues.md links to it, unless its first line says
what has ended it.
"""

import re
from dataclasses import dataclass
from pathlib import Path

from manual.markdown import Page, format_generated_page
from manual.repository import ROOT

INTRODUCTION = """\
Each entry records one design decision or one bug: the problem and how it was found, the options with their numbers, and what failed.
An entry describes the code at the time of writing. The [manual](../docs/README.md) describes it today. Models wrote the entries,
and the testers and reviewers that they name are models too.

An entry's area follows from the words in its file name."""
# An entry belongs to the first area that has a word of its name. A pattern matches the start of a word.
AREA_PATTERNS = {
    "Tests and benchmarks": "test(?!-engine)|audit|fuzz|simulator|harness|benchmark|figures|review|machines|roofline|known-",
    "Imports, exports and deleted sessions": (
        "import|reimport|export|incarnation|deleted-(?:id|session)|recreate|after-delete|failed-delete|copy-(?:of-c|retries)"
    ),
    "Forced recovery and rollback detection": (
        "(?<!crash-)recover|rehearsal|lost-(?:nodes|control)|receipt|identity|restored-disks|"
        "stale-copy|prefix$|bucket-verifier|marker-versions|the-marker|deleted-marker|hold|survivor"
    ),
    "Backup": (
        "backup|restor|purge|verify|cut-(?!log)|cuts|segment|erasure|past-|lsn|history|discard|retention-|base|mark-|commit-time"
    ),
    "Workflows": (
        "workflow|retry(?!-reaches)|signal|deadline|replay|timer|marker|message|call|stream|join|swaps|step-(?:never|result)|"
        "cancel|deployments|attempt|continue-as|held-stop|test-engine|merge-order|crash-attribution|start|search"
    ),
    "SQL and migrations": (
        "sql|rusqlite|orphan|foreign|migrat|trigger|ddl|scans|statement|savepoint|fts5|replace-|table|math|closure|row-|script|vacuum"
    ),
    "Clients and the HTTP API": "(?<!bulk-)(?<!store-)client|python|http|request|command|proxy|forward|service|tls|fork|parameters",
    "Store nodes and upgrades": (
        "store|raft|replica|log|disks|leader|follower|voter|node|upgrade|founder|parity|sector|power-loss|direct|"
        "error-correction|shard-state|write-|snapshot-offer"
    ),
    "Tiers and caches": (
        "bulk|cache|pack|hot|cold|warm|tail|snapshot|upload|promotion|compaction|checkpoint|object|page|local-copy|large|"
        "maintenance|commit|listing|credit|404|tiering"
    ),
    "Serving processes": "",
}


@dataclass(frozen=True)
class Entry:
    name: str
    title: str
    ended_by: str | None
    """The link in a status line of the form `Ended by LINK` or `Replaced by LINK`."""

    def get_area(self) -> str:
        words = self.name.removeprefix("bug-").removesuffix(".md")
        return next(area for area, pattern in AREA_PATTERNS.items() if re.search(rf"\b(?:{pattern})", words))

    def format_item(self) -> str:
        return f"- [{self.title}]({self.name})" + (f" (see {self.ended_by})" if self.ended_by else "")


def read_entry(path: Path) -> Entry:
    text = path.read_text(encoding="utf-8")
    title = Page(text).get_title()
    if title is None:
        raise ValueError(f"{path} has no heading")
    status = re.search(
        r"^\*\*Status\.\*\* (?:Ended by|Replaced by|What remains is a) (\[.+?\]\(.+?\))", text, re.MULTILINE
    )
    return Entry(path.name, title, status[1] if status else None)


def format_by_area(entries: list[Entry]) -> list[str]:
    blocks = []
    for area in sorted({entry.get_area() for entry in entries}):
        blocks += [f"### {area}", "\n".join(entry.format_item() for entry in entries if entry.get_area() == area)]
    return blocks


def generate_page(root: Path = ROOT) -> str:
    entries = [read_entry(path) for path in sorted(root.glob("journal/*.md")) if path.name != "README.md"]
    known_issues = {Path(link).name for link in Page.read_file(root / "docs/known-issues.md").list_links()}
    decisions = [entry for entry in entries if not entry.name.startswith("bug-")]
    bugs = [entry for entry in entries if entry.name.startswith("bug-")]
    open_bugs = [entry for entry in bugs if entry.name in known_issues and not entry.ended_by]
    blocks = [
        INTRODUCTION,
        "## Decisions",
        *format_by_area(decisions),
        "## Open bugs",
        "[Known issues](../docs/known-issues.md) says who can meet each.",
        "\n".join(entry.format_item() for entry in open_bugs),
        "## Ended bugs",
        *format_by_area([entry for entry in bugs if entry not in open_bugs]),
    ]
    return format_generated_page("Journal", "the entries and docs/known-issues.md", blocks)
