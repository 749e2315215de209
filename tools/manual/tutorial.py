"""Runs the `console` blocks of a tutorial, and compares each command's output with the page."""

import re
import shlex
import subprocess
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from manual.cluster import BINARY, build_environment, run_dev_cluster
from manual.markdown import Page

COMMAND_TIMEOUT_S = 120


@dataclass(frozen=True)
class Example:
    command: str
    expected_output: str

    def matches_output(self, output: str) -> bool:
        """Ignores the amount of whitespace. `...` in `expected_output` stands for any text."""
        pattern = ".*".join(re.escape(part) for part in " ".join(self.expected_output.split()).split("..."))
        return re.fullmatch(pattern, " ".join(output.split())) is not None


def list_examples(page: Page) -> list[Example]:
    """A command follows `$ `, and continues after a backslash. The lines up to the next command are its output."""
    pattern = re.compile(r"^\$ ((?:.*\\\n)*.*)\n((?:(?!\$ ).*\n)*)", re.MULTILINE)
    blocks = (block for block in page.list_code_blocks() if block.language == "console")
    return [Example(*match.groups()) for block in blocks for match in pattern.finditer(block.text)]


def run_examples(examples: list[Example], working_directory: Path) -> None:
    """Each `quirelog dev` stops the previous one and uses free ports, and later commands address that cluster."""
    if not examples or not examples[0].command.startswith("quirelog dev"):
        raise ValueError("the first example must start `quirelog dev`, so that no command reaches another cluster")
    environment = build_environment()
    environment["PATH"] = f"{BINARY.parent}:{environment['PATH']}"
    with ExitStack() as cluster:
        for example in examples:
            if example.command.startswith("quirelog dev"):
                cluster.close()
                arguments = shlex.split(example.command)[2:]
                environment["QUIRELOG_URL"] = cluster.enter_context(run_dev_cluster(working_directory, arguments))
                continue
            result = subprocess.run(
                ["bash", "-c", example.command],
                cwd=working_directory,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=subprocess.PIPE,
                stderr=subprocess.STDOUT,
                text=True,
                timeout=COMMAND_TIMEOUT_S,
                check=False,
            )
            if result.returncode != 0 or not example.matches_output(result.stdout):
                raise AssertionError(
                    f"$ {example.command}\nexited with {result.returncode} and printed:\n{result.stdout}"
                    f"expected:\n{example.expected_output}"
                )
