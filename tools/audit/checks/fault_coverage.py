"""Checks that the faults of `run-local` were injected, and that those aimed at requests interrupted one."""

from audit.checks.violation import Violations, group_attempts
from audit.record import Attempt


def check_fault_coverage(attempts: list[Attempt]) -> Violations:
    planned_names = {name for a in attempts if a.operation == "fault_plan" for name in a.arguments["scenarios"]}
    faults = group_attempts((a for a in attempts if a.operation == "fault"), lambda a: a.arguments["scenario"])
    for name in sorted(planned_names):
        if not faults[name]:
            yield "coverage", f"scenario {name} did not run; use a longer --duration"
        elif not any(is_request_pending(attempts, fault) for fault in faults[name]):
            yield "coverage", f"no request was in progress during the faults of scenario {name}"


def is_request_pending(attempts: list[Attempt], fault: Attempt) -> bool:
    requests = (a for a in attempts if a.session and a.session.startswith(fault.arguments["session_prefix"]))
    return any(a.start_time < fault.end_time and fault.start_time < a.end_time for a in requests)
