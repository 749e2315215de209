from pathlib import Path

import pytest

from manual.cluster import BINARY
from manual.markdown import Page
from manual.repository import ROOT
from manual.tutorial import Example, FileEdit, list_examples, run_examples

RUST_TUTORIAL = Page.read_file(ROOT / "docs/tutorial-rust.md")
START_CLUSTER = Example("quirelog dev --servers 1 --stores 1", "")


def test_code_of_the_rust_tutorial_is_the_compiled_example() -> None:
    blocks = [block.text for block in RUST_TUTORIAL.list_code_blocks() if block.language == "rust"]
    assert blocks == [(ROOT / "examples/ledger/examples/billing.rs").read_text()]


def test_commands_of_the_rust_tutorial_print_what_it_shows(tmp_path: Path) -> None:
    (tmp_path / "target/debug").mkdir(parents=True)
    (tmp_path / "target/debug/billing").symlink_to(BINARY.parent / "examples/billing")
    run_examples(list_examples(RUST_TUTORIAL), tmp_path)


def test_python_tutorial_prints_what_it_shows(tmp_path: Path) -> None:
    run_examples(list_examples(Page.read_file(ROOT / "docs/tutorial-python.md")), tmp_path, "python billing.py")


def test_examples_are_split_at_each_prompt() -> None:
    page = Page("```console\n$ a \\\n  b\nc\n$ d\n```\n\n```sh\n$ e\n```\n")
    assert list_examples(page) == [Example("a \\\n  b", "c\n"), Example("d", "")]


def test_files_are_written_and_changed(tmp_path: Path) -> None:
    page = Page("In `a.py`:\n\n```python\nb\nc\n```\n\nChange `a.py`:\n\n```diff\n-b\n+d\n c\n```\n")
    content, change = (edit for edit in list_examples(page) if isinstance(edit, FileEdit))
    content.apply(tmp_path)
    change.apply(tmp_path)
    assert (tmp_path / "a.py").read_text() == "d\nc\n"
    with pytest.raises(AssertionError, match="exactly one copy"):
        change.apply(tmp_path)


@pytest.mark.parametrize(
    ("output", "is_match"),
    [("id  1\nat 12:00\nend\n", True), ("id 2\nat 12:00\nend\n", False), ("id 1\nat 12:00\nend\nmore", False)],
)
def test_only_an_ellipsis_matches_other_text(output: str, is_match: bool) -> None:
    assert Example("", "id 1\n...\nend\n").matches_output(output) == is_match


@pytest.mark.parametrize("example", [Example("echo a", "b"), Example("false", "")])
def test_wrong_output_or_exit_code_fails(tmp_path: Path, example: Example) -> None:
    with pytest.raises(AssertionError, match="exited with"):
        run_examples([START_CLUSTER, example], tmp_path)


def test_command_before_a_cluster_is_refused(tmp_path: Path) -> None:
    with pytest.raises(ValueError, match="first example"):
        run_examples([Example("true", "")], tmp_path)
