"""The wheel, installed outside the checkout, with the example application as its user."""

import shutil
import subprocess
import sys
from pathlib import Path

PACKAGE_DIRECTORY = Path(__file__).parents[2]
EXAMPLE_DIRECTORY = PACKAGE_DIRECTORY.parents[1] / "examples/python"

TYPE_CHECKS = """
from typing import assert_type

from accounting import Invoice, add_late_fee, close_ledger

from quirelog import AsyncTransaction, Context, Result, Signal


async def count_rows(db: AsyncTransaction) -> int:
    return 0


async def use_steps(context: Context) -> None:
    assert_type(await context.transact("fee", add_late_fee, "17"), bool)
    assert_type(await context.transact("count", count_rows), int)
    assert_type(await context.transact("list", ["SELECT 1"]), list[Result])
    assert_type(await context.transact("lambda", lambda db: db.execute("SELECT 1").rowcount), int)
    assert_type(await context.run("key", lambda attempt: attempt.idempotency_key), str)
    assert_type(await context.call("acme", close_ledger, "2030-01"), int)
    assert_type(await context.wait_for_signal("invoice", Invoice), Signal[Invoice])
    # Strict mode reports an ignore comment that has no error.
    await context.transact("fee", add_late_fee, 17)  # type: ignore
    await context.call("acme", close_ledger, 2030)  # type: ignore
"""


def test_example_passes_its_tests_and_type_checks_with_only_the_wheel(tmp_path: Path) -> None:
    def run_module(python: str | Path, *arguments: str | Path) -> None:
        result = subprocess.run(
            [python, "-m", *arguments], cwd=application, capture_output=True, text=True, check=False
        )
        assert result.returncode == 0, result.stdout + result.stderr

    application = shutil.copytree(EXAMPLE_DIRECTORY, tmp_path / "application", ignore=shutil.ignore_patterns(".*"))
    (application / "type_checks.py").write_text(TYPE_CHECKS)
    python = tmp_path / "environment/bin/python"
    run_module(sys.executable, "pip", "wheel", "--no-deps", "--wheel-dir", tmp_path, PACKAGE_DIRECTORY)
    run_module(sys.executable, "venv", "--without-pip", python.parents[1])
    (wheel,) = tmp_path.glob("quirelog-*-py3-none-any.whl")
    run_module(sys.executable, "pip", "--python", python, "install", wheel, "pytest")
    run_module(python, "pytest")
    run_module(sys.executable, "mypy", "--python-executable", python, ".")
