"""Checks scripts and transfers against the final rows and workflow statuses of their sessions."""

from collections import defaultdict

from audit.checks.violation import Violations, group_attempts
from audit.record import Attempt
from audit.workloads.workflows import APPROVAL_THRESHOLD_CENTS, CAPITAL_CENTS

# SQLite's clock has a resolution of 1 ms.
CLOCK_RESOLUTION_S = 0.001


class FinalState:
    def __init__(self, successes: dict[str, list[Attempt]]) -> None:
        self.script_steps: dict[str, list[tuple[int, float]]] = defaultdict(list)
        self.cash_postings: dict[str, list[tuple[str, int]]] = defaultdict(list)
        self.cash_balances: dict[str, int] = {}
        for query in successes["final_company"]:
            steps, postings, balance = (result["rows"] for result in query.reply["results"])
            for workflow_id, step_index, execution_time in steps:
                self.script_steps[workflow_id].append((step_index, execution_time))
            for description, amount_cents in postings:
                self.cash_postings[description.rsplit("/", 1)[1]].append((query.session, amount_cents))
            self.cash_balances[query.session] = balance[0][0]
        pages = successes["list_workflows"]
        self.statuses = {workflow["id"]: workflow["status"] for page in pages for workflow in page.reply["workflows"]}


def check_workflows(attempts: list[Attempt]) -> Violations:
    successes = group_attempts((a for a in attempts if a.is_success), lambda a: a.operation)
    state = FinalState(successes)
    if missing_sessions := {a.session for a in successes["open_company"]} - state.cash_balances.keys():
        yield "availability", f"sessions {missing_sessions} could not be read after the faults"
        return
    if (total_cents := sum(state.cash_balances.values())) != CAPITAL_CENTS * len(state.cash_balances):
        yield "conservation", f"{len(state.cash_balances)} ledgers of {CAPITAL_CENTS} cents now hold {total_cents}"
    signals = group_attempts(successes["signal"], lambda a: a.arguments["id"])
    cancelled_ids = {cancellation.arguments["id"] for cancellation in successes["cancel"]}
    starts = group_attempts((a for a in attempts if a.operation == "start_workflow"), lambda a: a.arguments["id"])
    for workflow_id, start_attempts in starts.items():
        start = start_attempts[-1]
        signal_count = len({signal.arguments["key"] for signal in signals[workflow_id]})
        if workflow_id not in state.statuses:
            if start.is_success or workflow_id in state.script_steps or workflow_id in state.cash_postings:
                yield "workflow_durability", f"an acknowledged or executed workflow is not listed: {start}"
        elif all(attempt.is_not_committed for attempt in start_attempts):
            yield "workflow_not_committed", f"a refused workflow exists: {start}"
        elif workflow_id in cancelled_ids:
            yield from check_cancelled_script(state, start)
        elif start.arguments["name"] == "sql_script":
            yield from check_script(state, start, signal_count)
        elif start.arguments["name"] == "transfer":
            yield from check_transfer(state, start, signal_count)
        else:
            yield from check_status(state, start, is_complete=True)


def check_status(state: FinalState, start: Attempt, is_complete: bool) -> Violations:
    if (status := state.statuses[start.arguments["id"]]) != ("completed" if is_complete else "waiting"):
        yield "workflow_status", f"the status is {status}: {start}"


def check_script(state: FinalState, start: Attempt, signal_count: int) -> Violations:
    steps = state.script_steps[start.arguments["id"]]
    if [step_index for step_index, _ in steps] != list(range(2 + signal_count)):
        yield "script_steps", f"after {signal_count} distinct signals the steps are {steps}: {start}"
    elif steps[1][1] < start.arguments["wake_time"] - CLOCK_RESOLUTION_S:
        yield "early_timer", f"the step after the timer ran at {steps[1][1]}: {start}"
    yield from check_status(state, start, is_complete=signal_count == 2)


def check_cancelled_script(state: FinalState, start: Attempt) -> Violations:
    """The cancellation was acknowledged before the signal for the last step was sent."""
    status, steps = state.statuses[start.arguments["id"]], state.script_steps[start.arguments["id"]]
    if status != "cancelled" or [step_index for step_index, _ in steps] != [0, 1, 2][: len(steps)]:
        yield "cancellation", f"the status is {status} and the steps are {steps}: {start}"


def check_transfer(state: FinalState, start: Attempt, signal_count: int) -> Violations:
    amount_cents, postings = start.arguments["amount_cents"], state.cash_postings[start.arguments["id"]]
    is_approved = signal_count > 0 or amount_cents <= APPROVAL_THRESHOLD_CENTS
    both_postings = [(start.session, -amount_cents), (start.arguments["target_ledger"], amount_cents)]
    if sorted(postings) != sorted(both_postings if is_approved else []):
        yield "transfer_postings", f"the cash postings are {postings}: {start}"
    yield from check_status(state, start, is_approved)
