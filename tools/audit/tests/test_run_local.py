"""`run-local` on real processes, with one short scenario."""

import contextlib
import subprocess
import sys
from pathlib import Path

from audit.record import read_record

TOOLS_DIRECTORY = Path(__file__).parents[2]


def list_command_lines() -> list[str]:
    command_lines = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with contextlib.suppress(OSError):
            command_lines.append(path.read_text(errors="replace"))
    return command_lines


def test_two_empty_disks_cause_a_refusal_and_the_run_leaves_no_process(tmp_path: Path) -> None:
    binaries, directory = TOOLS_DIRECTORY.parent / "target/debug", tmp_path / "run/wipe_two"
    command = [sys.executable, "-m", "audit", "run-local", str(directory.parent), "--scenario", "wipe_two"]
    command += ["--binary", str(binaries / "quirelog"), "--server-binary", str(binaries / "examples/audit_server")]
    subprocess.run(command, cwd=TOOLS_DIRECTORY, check=True)
    record = read_record(directory / "record.jsonl")
    assert any(attempt.operation == "readiness" and attempt.status == 503 for attempt in record)
    assert sorted(path.name for path in directory.iterdir()) == ["dev.log", "logs", "record.jsonl"]
    assert [line for line in list_command_lines() if str(directory) in line] == []
