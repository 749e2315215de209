"""Checks that a pause, however long, never fails a valid step."""

from audit.checks.violation import Violations
from audit.record import Attempt
from audit.workloads.slow_steps import STEP_COUNT


def check_slow_steps(attempts: list[Attempt]) -> Violations:
    for last_poll in {a.session: a for a in attempts if a.operation == "slow_workflow" and a.is_success}.values():
        if last_poll.reply["status"] != "completed":
            yield "step_failure", f"a workflow of valid steps did not complete: {last_poll}"
            continue
        values = [results[1]["rows"][0][0] for results in last_poll.reply["output"]["results"]]
        if values != list(range(1, STEP_COUNT + 1)):
            yield "script_steps", f"{STEP_COUNT} increments returned {values}: {last_poll}"
