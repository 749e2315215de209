"""Starts `quirelog dev`. QUIRELOG_BINARY names the binary; the default is the workspace's debug build."""

import json
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest

BINARY = os.environ.setdefault("QUIRELOG_BINARY", str(Path(__file__).parents[3] / "target/debug/quirelog"))


@pytest.fixture(scope="module")
def servers(tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[dict[str, Any]]]:
    yield from run_cluster(tmp_path_factory.mktemp("cluster"))


@pytest.fixture(scope="module")
def other_cluster_url(tmp_path_factory: pytest.TempPathFactory) -> Iterator[str]:
    for nodes in run_cluster(tmp_path_factory.mktemp("other"), "--servers", "1", "--stores", "1"):
        yield nodes[0]["url"]


def run_cluster(directory: Path, *options: str) -> Iterator[list[dict[str, Any]]]:
    command = [BINARY, "dev", "--data-dir", str(directory), "--port", "0", *options]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            assert "ready" in process.stdout.readline()
            nodes = json.loads((directory / "cluster.json").read_text())["nodes"]
            yield [node for node in nodes if node["role"] == "server"]
        finally:
            process.terminate()
