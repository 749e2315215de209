"""Checks this repository's manual."""

import re

import pytest

from manual.generators import GENERATOR_BY_PATH
from manual.links import find_broken_links
from manual.markdown import Page
from manual.repository import ROOT

# A view and a crate, whose names have the form of a metric's.
OTHER_NAMES = {"`quirelog_schema`", "`quirelog_random`"}


def test_no_link_is_broken() -> None:
    assert find_broken_links(ROOT) == []


@pytest.mark.parametrize("path", GENERATOR_BY_PATH)
def test_generated_page_is_current(path: str) -> None:
    assert (ROOT / path).read_text(encoding="utf-8") == GENERATOR_BY_PATH[path](), "run tools/update-manual"


def test_contents_page_lists_every_page() -> None:
    links = Page.read_file(ROOT / "docs/README.md").list_links()
    assert {path.name for path in ROOT.glob("docs/*.md")} - set(links) == {"README.md"}


def test_runbooks_name_exactly_the_alerts() -> None:
    alerts = set(re.findall(r"- alert: (\w+)", (ROOT / "deploy/alerts.yml").read_text()))
    assert (
        set(re.findall(r"`((?:[A-Z][a-z]+){2,})`", (ROOT / "docs/troubleshooting.md").read_text())) - {"SlowDown"}
        == alerts
    )


def test_every_metric_that_a_page_names_exists() -> None:
    metrics_page = (ROOT / "docs/metrics.md").read_text()
    for path in ROOT.glob("docs/*.md"):
        names = set(re.findall(r"`quirelog_[a-z_]+`", path.read_text())) - OTHER_NAMES
        assert {name for name in names if name not in metrics_page} == set(), path.name
