"""Runs the workspace's `quirelog` binary. QUIRELOG_BINARY names it; the default is the debug build."""

import json
import os
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from pathlib import Path

from manual.repository import ROOT

BINARY = Path(os.environ.get("QUIRELOG_BINARY", ROOT / "target/debug/quirelog")).absolute()


def build_environment(**variables: str) -> dict[str, str]:
    """Returns this process's environment with `variables` in place of its QUIRELOG_* variables."""
    return {name: value for name, value in os.environ.items() if not name.startswith("QUIRELOG_")} | variables


@contextmanager
def run_dev_cluster(working_directory: Path, arguments: Sequence[str]) -> Iterator[str]:
    """Runs `quirelog dev` with `arguments` on free ports, and yields the URL of a serving process."""
    command = [str(BINARY), "dev", *arguments]
    environment = build_environment(QUIRELOG_PORT="0")
    with subprocess.Popen(
        command, cwd=working_directory, env=environment, stdout=subprocess.PIPE, text=True
    ) as process:
        try:
            assert process.stdout is not None
            if "ready" not in (first_line := process.stdout.readline()):
                raise RuntimeError(f"{command} did not become ready; its first line is {first_line!r}")
            nodes = json.loads((working_directory / ".quirelog/cluster.json").read_text())["nodes"]
            yield next(node["url"] for node in nodes if node["role"] == "server")
        finally:
            process.terminate()
