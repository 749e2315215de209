"""Records a short run on `quirelog dev`, with the debug builds of `quirelog` and `audit_server` that `cargo test` makes."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

TOOLS_DIRECTORY = Path(__file__).parents[2]


@pytest.fixture(scope="session")
def record_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    directory, binaries = tmp_path_factory.mktemp("audit"), TOOLS_DIRECTORY.parent / "target/debug"
    data_directory, path = directory / "cluster", directory / "record.jsonl"
    server_binary = binaries / "examples/audit_server"
    options = ["--data-dir", str(data_directory), "--port", "0", "--server-binary", str(server_binary)]
    with subprocess.Popen([str(binaries / "quirelog"), "dev", *options], stdout=subprocess.PIPE, text=True) as process:
        try:
            assert process.stdout is not None
            assert "ready" in process.stdout.readline()
            nodes = json.loads((data_directory / "cluster.json").read_text())["nodes"]
            urls = ",".join(node["url"] for node in nodes if node["role"] == "server")
            bulk_url = next(node["url"] for node in nodes if node["role"] == "s3")
            command = [sys.executable, "-m", "audit", "record", str(path), "--urls", urls, "--bulk-url", bulk_url]
            command += ["--duration", "12", "--settle", "5", "--processes", "2", "--large-rows", "200"]
            with subprocess.Popen(command, cwd=TOOLS_DIRECTORY, stdout=subprocess.PIPE, text=True) as recorder:
                assert recorder.stdout is not None
                assert "load runs" in recorder.stdout.readline()
                # The timeout exceeds the period, so that a slow machine cannot fail a test.
                command = [sys.executable, "-m", "audit", "mark-healthy", str(path), "--duration", "12"]
                subprocess.run([*command, "--timeout", "60"], cwd=TOOLS_DIRECTORY, check=True)
                assert recorder.wait() == 0
        finally:
            process.terminate()
    return path
