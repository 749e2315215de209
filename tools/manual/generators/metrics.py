"""docs/metrics.md, from the table of HELP lines."""

import re

from manual.markdown import format_generated_page, format_table
from manual.repository import ROOT

SOURCE_PATH = "crates/process/src/metric_descriptions.rs"
INTRODUCTION = """\
Every metric at `/metrics`. [Monitoring](monitoring.md) says how to scrape them and which to watch. A name that ends in `_total` is a
counter, and may be absent until its first increment."""
# The title and name prefix of each section. A metric belongs to the longest prefix that it has.
SECTIONS = {
    "Serving processes": "quirelog_",
    "Workflows": "quirelog_workflow_",
    "Backup": "quirelog_backup_",
    "Bulk storage": "quirelog_bulk_",
    "Disk cache": "quirelog_disk_cache_",
    "Calls to store nodes": "quirelog_store_client_",
    "Store nodes": "quirelog_store_",
    "Every process": "",
}


def parse_descriptions(source: str) -> dict[str, str]:
    table = source.split("pub const METRIC_DESCRIPTIONS", 1)[1].split("\n];", 1)[0]
    descriptions = {}
    for line in table.splitlines()[1:]:
        if not (match := re.fullmatch(r'\s*\("(\w+)", "(.+)"\),', line)):
            raise ValueError(f"expected a name and a description on each line of METRIC_DESCRIPTIONS, found {line!r}")
        descriptions[match[1]] = match[2]
    return descriptions


def generate_page() -> str:
    descriptions = parse_descriptions((ROOT / SOURCE_PATH).read_text(encoding="utf-8"))
    blocks = [INTRODUCTION]
    for title, prefix in SECTIONS.items():
        names = (name for name in descriptions if max(filter(name.startswith, SECTIONS.values()), key=len) == prefix)
        rows = ([f"`{name}`", descriptions[name]] for name in sorted(names))
        blocks += [f"## {title}", format_table(["Metric", "Meaning"], rows)]
    return format_generated_page("Metrics", SOURCE_PATH, blocks)
