"""References to the clock and to `time.sleep` that a module takes before the SDK wraps them, which needs a new process."""

import subprocess
import sys
from pathlib import Path

import pytest

PROGRAM = """
import dataclasses
import pickle
from datetime import date, datetime
from time import gmtime, sleep, time

import pydantic
from fake_core import FakeCore

get_today = date.today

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
assert time() > 1e9 and Invoice().created_at.year > 1970 and pickle.loads(pickle.dumps(sleep))(0) is None
"""


def evaluate_in_workflow(expression: str) -> str:
    command = [sys.executable, "-c", PROGRAM.replace("EXPRESSION", expression)]
    return subprocess.run(command, cwd=Path(__file__).parent, check=True, stdout=subprocess.PIPE, text=True).stdout


def test_earlier_references_read_the_recorded_time() -> None:
    expression = "time(), gmtime().tm_year, get_today().year, Invoice().created_at.year, *read_clocks()"
    assert "[864000.0,1970,1970,1970,864000.0,1970]" in evaluate_in_workflow(expression)


def test_imported_sleep_pauses() -> None:
    assert "cannot call time.sleep" in evaluate_in_workflow("sleep(0)")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bug-python-earlier-references-escape-guards.md")
def test_known_issue_factory_of_a_model_reads_the_recorded_time() -> None:
    assert "'1970'" in evaluate_in_workflow("Receipt().created_at.year")
