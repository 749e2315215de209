from pathlib import Path

import pytest

from manual.links import find_broken_links
from manual.markdown import Page


def write_files(root: Path, text_by_path: dict[str, str]) -> None:
    for path, text in text_by_path.items():
        (root / path).parent.mkdir(parents=True, exist_ok=True)
        (root / path).write_text(text)


def test_anchors_follow_the_rules_of_github() -> None:
    page = Page("# A store's `--data-dir`\n## 1. Limits\n## Limits\n## Limits\n```sh\n# comment\n```\n")
    assert page.list_anchors() == {"a-stores---data-dir", "1-limits", "limits", "limits-1"}


@pytest.mark.parametrize(
    ("text", "expected_messages"),
    [
        ("[a](guide/b.md#limits) [b](#top) [c](guide) [d](https://example.com/x.md) `[e](x.md)`", []),
        ("```\n[a](x.md)\n```", []),
        ("[a](x.md)", ["README.md: x.md: no such file"]),
        ("![a](x.svg)", ["README.md: x.svg: no such file"]),
        ("[a](#limits)", ["README.md: #limits: no such heading"]),
        ("| a |\n| --- |\n| [a](guide/b.md#top) |", ["README.md: guide/b.md#top: no such heading"]),
    ],
)
def test_links_of_a_page_are_checked(tmp_path: Path, text: str, expected_messages: list[str]) -> None:
    write_files(tmp_path, {"README.md": f"# Top\n\n{text}\n", "guide/b.md": "# Limits\n"})
    assert find_broken_links(tmp_path) == expected_messages


def test_pages_named_in_source_files_are_checked(tmp_path: Path) -> None:
    # Joined here so that the check of this repository does not find them.
    present, missing = (str(Path("journal", name)) for name in ("present.md", "missing.md"))
    write_files(tmp_path, {present: "# Title\n", "crates/a.rs": f"// See {present}#title, {present}#x and {missing}."})
    assert find_broken_links(tmp_path) == [
        f"crates/a.rs: {present}#x: no such heading",
        f"crates/a.rs: {missing}: no such file",
    ]
