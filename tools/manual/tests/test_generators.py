from pathlib import Path

import pytest

from manual.generators import journal, metrics, options, routes
from manual.markdown import Page, format_table


def test_help_is_parsed_in_both_of_claps_layouts() -> None:
    command_help = options.parse_help(
        "Run it\n\nUsage: quirelog run [OPTIONS]\n\nOptions:\n"
        "      --size <SIZE>  Its size [env: QUIRELOG_SIZE=] [default: 1GiB]\n"
        "      --url <URL>\n          Its URL [default: from --listen]\n"
    )
    assert (command_help.summary, command_help.usage) == ("Run it", "quirelog run [OPTIONS]")
    assert command_help.sections["Options"] == [
        options.Option("--size <SIZE>", "Its size", "1GiB", "QUIRELOG_SIZE"),
        options.Option("--url <URL>", "Its URL", "from --listen", ""),
    ]


def test_metric_that_cannot_be_parsed_is_an_error() -> None:
    source = 'pub const METRIC_DESCRIPTIONS = &[\n    ("a_total", "Text"),\n];\n'
    assert metrics.parse_descriptions(source) == {"a_total": "Text"}
    with pytest.raises(ValueError, match="a_total"):
        metrics.parse_descriptions(source.replace('"Text"', "TEXT"))


def test_schema_types_are_described() -> None:
    schema = {"type": ["array", "null"], "items": {"$ref": "#/components/schemas/Wait"}}
    assert routes.describe_type(schema) == "array of [Wait](#wait) or null"
    assert routes.describe_type({"oneOf": [{"const": "on"}, {"enum": ["off"]}]}) == '`"on"` or `"off"`'


def test_vertical_bar_stays_in_its_table_cell() -> None:
    assert format_table(["Value"], [["a|b"]]).splitlines()[2] == r"| a\|b |"


def test_journal_index_lists_decisions_then_open_bugs_then_ended_bugs(tmp_path: Path) -> None:
    for directory in ("docs", "journal"):
        (tmp_path / directory).mkdir()
    (tmp_path / "docs/known-issues.md").write_text("[b](bug-b.md) [a](bug-a.md)")
    (tmp_path / "journal" / "bug-a.md").write_text("**Status.** Ended by [Z](z.md).\n\n# A\n")
    (tmp_path / "journal" / "bug-b.md").write_text("# B\n")
    (tmp_path / "journal" / "bug-backup.md").write_text("# C\n")
    (tmp_path / "journal" / "z.md").write_text("# Z\n")
    decisions, open_bugs, ended_bugs = journal.generate_page(tmp_path).split("\n## ")[1:]
    assert Page(decisions).list_links() == ["z.md"]
    assert Page(open_bugs).list_links()[1:] == ["bug-b.md"]
    assert Page(ended_bugs).list_links() == ["bug-backup.md", "bug-a.md", "z.md"]
