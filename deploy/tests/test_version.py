"""The binary, the packages, the deployment files, the manual and the changelog name the workspace's version."""

import json
import re
import subprocess
import tomllib
from pathlib import Path

import pytest
from test_deploy import BINARY

ROOT = Path(__file__).parents[2]
VERSION = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["version"]


def test_binary_prints_the_version() -> None:
    assert subprocess.check_output([BINARY, "--version"], text=True).split()[:2] == ["quirelog", VERSION]


def test_crates_have_the_version() -> None:
    packages = tomllib.loads((ROOT / "Cargo.lock").read_text())["package"]
    assert {package["version"] for package in packages if "source" not in package} == {VERSION}


def test_python_package_has_the_version() -> None:
    assert tomllib.loads((ROOT / "clients/python/pyproject.toml").read_text())["project"]["version"] == VERSION


@pytest.mark.parametrize("file_name", ["package.json", "package-lock.json"])
def test_npm_package_has_the_version(file_name: str) -> None:
    assert json.loads((ROOT / "clients/typescript" / file_name).read_text())["version"] == VERSION


@pytest.mark.parametrize(
    ("path_pattern", "version_pattern"),
    [
        ("deploy/kubernetes/*.yaml", r"image: (?:quirelog:)?(\S+)"),
        ("deploy/Dockerfile", r"quirelog:(\S+)"),
        # Image tags, and the file names of packages.
        ("docs/*.md", r"quirelog[:-](\d+\.\d+\.\d+)"),
        ("CHANGELOG.md", r"(?s)\A.*?\n## (\S+)"),
    ],
)
def test_files_name_only_the_version(path_pattern: str, version_pattern: str) -> None:
    texts = [path.read_text() for path in ROOT.glob(path_pattern)]
    assert {version for text in texts for version in re.findall(version_pattern, text)} == {VERSION}


def test_image_is_built_with_the_minimum_rust_version() -> None:
    rust_version = tomllib.loads((ROOT / "Cargo.toml").read_text())["workspace"]["package"]["rust-version"]
    assert f"FROM rust:{rust_version}-" in (ROOT / "deploy/Dockerfile").read_text()
