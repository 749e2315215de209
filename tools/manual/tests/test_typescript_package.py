"""The npm package as a user installs it, with the TypeScript tutorial and example."""

import shutil
import subprocess
from pathlib import Path

import pytest

from manual.cluster import BINARY, build_environment
from manual.markdown import Page
from manual.repository import ROOT
from manual.tutorial import list_examples, run_examples

TUTORIAL = Page.read_file(ROOT / "docs/tutorial-typescript.md")
BUILD_OUTPUT = shutil.ignore_patterns("node_modules", "dist")


def run_shell(script: str, working_directory: Path) -> str:
    options = {"npm_config_prefer_offline": "true", "npm_config_audit": "false", "npm_config_update_notifier": "false"}
    environment = {**build_environment(), **options, "QUIRELOG_BINARY": str(BINARY)}
    result = subprocess.run(
        ["bash", "-ec", script], cwd=working_directory, env=environment, capture_output=True, text=True, check=False
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


@pytest.fixture(scope="module")
def package_path(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """It is built in a copy, because the package's own tests use its `dist` meanwhile."""
    source_directory = tmp_path_factory.mktemp("package") / "source"
    shutil.copytree(ROOT / "clients/typescript", source_directory, ignore=BUILD_OUTPUT)
    run_shell("npm ci && npm pack", source_directory)
    (path,) = source_directory.glob("quirelog-*.tgz")
    return path


def test_tutorial_prints_what_it_shows(package_path: Path, tmp_path: Path) -> None:
    (setup_script,) = (block.text for block in TUTORIAL.list_code_blocks() if block.language == "sh")
    run_shell(setup_script.replace("PATH_TO", str(package_path.parent)), tmp_path)
    run_examples(list_examples(TUTORIAL), tmp_path / "billing", "node --import tsx worker.ts")


def test_example_compiles_and_passes_its_tests(package_path: Path, tmp_path: Path) -> None:
    shutil.copytree(ROOT / "examples/typescript", tmp_path / "example", ignore=BUILD_OUTPUT)
    assert "pass 4" in run_shell(f"npm install {package_path} && npm test", tmp_path / "example")
