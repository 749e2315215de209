"""Runs the `console` blocks of a tutorial, and compares each command's output with the page.

A block whose introduction ends with "`FILE`:" is the content of that file, or a change of it if its language is `diff`.
"""

import re
import shlex
import subprocess
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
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


@dataclass(frozen=True)
class FileEdit:
    path: str
    text: str
    is_diff: bool

    def apply(self, working_directory: Path) -> None:
        path, text = working_directory / self.path, self.text
        if self.is_diff:
            lines = self.text.splitlines(keepends=True)
            old_text, new_text = ("".join(line[1:] for line in lines if line[0] != sign) for sign in "+-")
            if (text := path.read_text()).count(old_text) != 1:
                raise AssertionError(f"{self.path} does not have exactly one copy of:\n{old_text}")
            text = text.replace(old_text, new_text)
        path.write_text(text)


def list_examples(page: Page) -> list[Example | FileEdit]:
    """A command follows `$ `, and continues after a backslash. The lines up to the next command are its output."""
    pattern = re.compile(r"^\$ ((?:.*\\\n)*.*)\n((?:(?!\$ ).*\n)*)", re.MULTILINE)
    examples: list[Example | FileEdit] = []
    for block in page.list_code_blocks():
        if block.language == "console":
            examples += [Example(*match.groups()) for match in pattern.finditer(block.text)]
        elif file_name := re.search(r"`([\w/-]+\.[\w.]+)`:$", block.introduction):
            examples.append(FileEdit(file_name[1], block.text, block.language == "diff"))
    return examples


@contextmanager
def run_worker(example: Example, working_directory: Path, environment: dict[str, str]) -> Iterator[None]:
    """Yields once the worker has printed what the page shows, as a reader would wait for that."""
    command, output_path = example.command, working_directory / "worker-output.txt"
    expected_start = Example(command, f"{example.expected_output.strip()}...")
    with (
        output_path.open("w") as output,
        subprocess.Popen(
            shlex.split(command), cwd=working_directory, env=environment, stdout=output, stderr=output
        ) as process,
    ):
        try:
            deadline = time.monotonic() + COMMAND_TIMEOUT_S
            while not expected_start.matches_output(output_path.read_text()):
                if process.poll() is not None or time.monotonic() > deadline:
                    raise AssertionError(f"$ {command}\nprinted:\n{output_path.read_text()}")
                time.sleep(0.02)
            yield
            if process.poll() is not None:
                raise AssertionError(f"$ {command}\nexited with {process.returncode}:\n{output_path.read_text()}")
        finally:
            process.terminate()


def run_examples(examples: Sequence[Example | FileEdit], working_directory: Path, worker_command: str = "") -> None:
    """Each `quirelog dev` stops the previous one and uses free ports, and later commands address that cluster.

    `worker_command` runs in the background, until its next occurrence.
    """
    commands = [example.command for example in examples if isinstance(example, Example)]
    if not commands or not commands[0].startswith("quirelog dev"):
        raise ValueError("the first example must start `quirelog dev`, so that no command reaches another cluster")
    environment = build_environment()
    environment["PATH"] = f"{BINARY.parent}:{environment['PATH']}"
    with ExitStack() as cluster, ExitStack() as worker:
        for example in examples:
            if isinstance(example, FileEdit):
                example.apply(working_directory)
                continue
            if example.command == worker_command:
                worker.close()
                worker.enter_context(run_worker(example, working_directory, environment))
                continue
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
