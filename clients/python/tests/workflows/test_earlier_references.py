"""References to the clock and to `time.sleep` that a module takes before the SDK wraps them, which needs a new process."""

import subprocess
import sys
from pathlib import Path

import pytest

PROGRAM = """
import dataclasses
from datetime import datetime
from time import gmtime, sleep, time

import pydantic
from fake_core import FakeCore

@dataclasses.dataclass
class Invoice:
    created_at: datetime = dataclasses.field(default_factory=datetime.now)

class Receipt(pydantic.BaseModel):
    created_at: datetime = pydantic.Field(default_factory=datetime.now)

def read_clocks(read_clock=time, *, read_time=datetime.now):
    return read_clock(), read_time().year

async def main(context):
    return EXPRESSION

print(FakeCore(main, time_ms=864_000_000).commands[-1])
assert time() > 1e9 and Invoice().created_at.year > 1970
"""

PATCHING_PROGRAM = """
import time
from unittest import mock

import quirelog

original = time.NAME
with mock.patch("time.NAME", lambda *arguments: original(*arguments)):
    quirelog.App(build_id="1")
    time.CALL
time.CALL
"""


def evaluate_in_workflow(expression: str) -> str:
    command = [sys.executable, "-c", PROGRAM.replace("EXPRESSION", expression)]
    return subprocess.run(command, cwd=Path(__file__).parent, check=True, stdout=subprocess.PIPE, text=True).stdout


KNOWN_ISSUE = {
    "strict": True,
    "raises": AssertionError,
    "reason": "journal/bug-python-earlier-references-escape-guards.md",
}


def test_earlier_references_read_the_real_clock() -> None:
    expression = "min(time(), read_clocks()[0]) > 1e9, min(gmtime().tm_year, read_clocks()[1]) > 1970"
    assert "[true,true]" in evaluate_in_workflow(expression)


@pytest.mark.parametrize("call", ["time()", "sleep(0)"])
def test_app_may_be_created_while_a_function_of_time_is_patched(call: str) -> None:
    program = PATCHING_PROGRAM.replace("NAME", call.partition("(")[0]).replace("CALL", call)
    subprocess.run([sys.executable, "-c", program], check=True)


@pytest.mark.xfail(sys.version_info < (3, 13), **KNOWN_ISSUE)
def test_known_issue_imported_sleep_pauses() -> None:
    assert "cannot call time.sleep" in evaluate_in_workflow("sleep(0)")


@pytest.mark.xfail(**KNOWN_ISSUE)
@pytest.mark.parametrize("class_name", ["Invoice", "Receipt"])
def test_known_issue_default_factory_reads_the_recorded_time(class_name: str) -> None:
    assert "'1970'" in evaluate_in_workflow(f"{class_name}().created_at.year")
