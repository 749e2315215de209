"""Runs SQLAlchemy's suite for third-party dialects on `quirelog dev`. docs/dbapi.md explains the exclusions."""

import os
import re
import subprocess
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

pytest.register_assert_rewrite("sqlalchemy.testing.assertions")

from sqlalchemy.dialects import registry
from sqlalchemy.testing.plugin import pytestplugin
from sqlalchemy.testing.plugin.pytestplugin import *

BINARY = os.environ.get("QUIRELOG_BINARY", str(Path(__file__).parents[2] / "target/debug/quirelog"))

# The suite spells every URL as BACKEND+DRIVER.
registry.register("quirelog.quirelog", "quirelog.sqlalchemy", "QuirelogDialect")


@contextmanager
def run_cluster() -> Iterator[str]:
    """Yields the address of its serving process."""
    with tempfile.TemporaryDirectory() as directory:
        command = [BINARY, "dev", "--data-dir", directory, "--port", "0", "--servers", "1", "--stores", "1"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout is not None
                (address,) = re.findall(r"127\.0\.0\.1:\d+", process.stdout.readline())
                yield address
            finally:
                process.terminate()


def pytest_configure(config: pytest.Config) -> None:  # type: ignore[no-redef]
    cluster = run_cluster()
    config.option.dburi = [f"quirelog://{cluster.__enter__()}/suite"]
    config.add_cleanup(lambda: cluster.__exit__(None, None, None))
    pytestplugin.pytest_configure(config)


def pytest_runtest_setup(item: pytest.Item) -> None:
    """These tests declare no requirement that could exclude them."""
    parameters = item.callspec.params if hasattr(item, "callspec") else {}
    if parameters.get("use_schema") or parameters.get("use_schema_fixture"):
        pytest.skip("a session has no attached databases")
    if item.name.startswith("test_dialect_user_setting_is_restored"):
        pytest.skip("it needs a second isolation level")
    if "UnicodeSchemaTest" in item.nodeid:
        pytest.skip("its foreign keys refer to columns that are not unique")
    pytestplugin.pytest_runtest_setup(item)
