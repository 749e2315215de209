"""Checks one ledger. The final export gives the order of its steps, and every reply must agree with that order."""

import itertools
import math
from collections import Counter, defaultdict
from dataclasses import dataclass

from audit.checks.violation import Violations, group_attempts
from audit.ledger import LedgerModel
from audit.record import Attempt

EXPORT_OPERATIONS = ("export", "final_export", "cloned_state")


@dataclass
class Operation:
    """A step that produced the state `sequence`, or a read of that state."""

    sequence: int
    is_read: bool
    start_time: float
    end_time: float
    attempt: Attempt

    def get_position(self) -> tuple[int, bool]:
        return self.sequence, self.is_read


def check_ledger(attempts: list[Attempt]) -> Violations:
    successes = group_attempts((a for a in attempts if a.is_success), lambda a: a.operation)
    for export in itertools.chain(*(successes[operation] for operation in EXPORT_OPERATIONS)):
        if export.reply["integrity"] != "ok":
            yield "integrity", str(export)
            return
    if not successes["final_export"]:
        yield "availability", f"session {attempts[0].session} could not be exported after the faults"
        return
    keys = successes["final_export"][0].reply["keys"]
    steps = group_attempts((a for a in attempts if a.operation == "step"), lambda a: a.arguments["key"])
    yield from check_outcomes(steps, keys)
    yield from check_journal(successes["journal"], steps, keys)
    yield from check_snapshots(successes["snapshot"], [a for a in attempts if a.operation == "snapshot_query"])
    replies = [a for name in ("step", "query", "snapshot_query", *EXPORT_OPERATIONS) for a in successes[name]]
    yield from check_lsns(replies)
    if all(key in steps for key in keys):
        model = LedgerModel(attempts[0].session, attempts[0].arguments["row_count"])
        yield from check_contents(model, [steps[key][0] for key in keys], replies)
        yield from check_real_time_order(list_operations(steps, keys, replies, successes["snapshot"]))


def get_sequence(attempt: Attempt) -> int:
    reply = attempt.reply
    return int(reply["head"][0] if "head" in reply else reply["results"][0]["rows"][0][0])


def check_outcomes(steps: dict[str, list[Attempt]], keys: list[str]) -> Violations:
    counts = Counter(keys)
    for key, count in counts.items():
        if key not in steps:
            yield "foreign_step", f"step {key} was never sent to this session"
        elif count > 1:
            yield "exactly_once", f"applied {count} times: {steps[key][0]}"
    for key, attempts in steps.items():
        acknowledgements = [attempt for attempt in attempts if attempt.is_success]
        if acknowledgements and key not in counts:
            yield "durability", f"an acknowledged step is missing: {acknowledgements[0]}"
        if key in counts and all(attempt.is_not_committed for attempt in attempts):
            yield "not_committed", f"a refused step took effect: {attempts[0]}"
        if key in counts and attempts[0].arguments["kind"] == "fail":
            yield "atomicity", f"part of a failed transaction took effect: {attempts[0]}"
        if any(attempt.reply != acknowledgements[0].reply for attempt in acknowledgements):
            yield "first_reply", f"a retry got another reply: {acknowledgements[0]}; {acknowledgements[-1]}"


def check_journal(pages: list[Attempt], steps: dict[str, list[Attempt]], keys: list[str]) -> Violations:
    entries = [entry for page in pages for entry in page.reply["entries"] if entry["key"] in steps]
    expected_keys = [key for key in keys if key in steps and steps[key][0].arguments["has_key"]]
    for expected_key, entry in itertools.zip_longest(expected_keys, entries):
        if entry is None or entry["key"] != expected_key:
            yield "journal", f"the database has step {expected_key} where the journal has {entry}"
            return
        if any(attempt.is_success and attempt.reply["lsn"] != entry["lsn"] for attempt in steps[expected_key]):
            yield "journal", f"entry {entry} has another LSN than the reply"


def check_snapshots(creations: list[Attempt], queries: list[Attempt]) -> Violations:
    queries_by_snapshot = group_attempts(queries, lambda a: a.arguments["snapshot_id"])
    for creation in creations:
        last_use = creation
        for query in queries_by_snapshot[creation.reply["snapshot_id"]]:
            if query.is_success:
                last_use = query
                if query.reply["lsn"] != creation.reply["lsn"]:
                    yield "snapshot_stability", f"the snapshot was created at LSN {creation.reply['lsn']}: {query}"
            elif query.status == 410 and query.end_time - last_use.start_time < creation.arguments["ttl_ms"] / 1000:
                yield "snapshot_expiry", f"expired within {creation.arguments} of {last_use}: {query}"


def check_lsns(replies: list[Attempt]) -> Violations:
    """One LSN names one state, and a higher LSN never names an earlier state."""
    states = sorted({(a.reply["lsn"], get_sequence(a)) for a in replies if "lsn" in a.reply})
    for earlier, later in itertools.pairwise(states):
        if earlier[0] == later[0] or earlier[1] > later[1]:
            yield "lsn_order", f"(LSN, sequence) {earlier} and {later} in session {replies[0].session}"


def check_contents(model: LedgerModel, ordered_steps: list[Attempt], replies: list[Attempt]) -> Violations:
    replies_by_sequence = defaultdict(list)
    for attempt in replies:
        replies_by_sequence[get_sequence(attempt)].append(attempt)
    for step in [None, *ordered_steps]:
        if step:
            model.apply_step(step.arguments)
        for attempt in replies_by_sequence.pop(model.sequence, []):
            yield from compare_reply(model, attempt)
    for attempt in itertools.chain(*replies_by_sequence.values()):
        yield "single_history", f"the final state ends at sequence {model.sequence}: {attempt}"


def compare_reply(model: LedgerModel, attempt: Attempt) -> Violations:
    if attempt.operation in EXPORT_OPERATIONS:
        if not (expected_export := model.predict_export()).items() <= attempt.reply.items():
            yield "export_contents", f"expected {expected_export}: {attempt}"
        return
    rows = [result["rows"] for result in attempt.reply["results"]]
    if rows[0][0][1] != model.digest:
        yield "single_history", f"the final history has digest {model.digest} at that sequence: {attempt}"
    elif attempt.operation != "step":
        expected_rows = model.predict_query(attempt.arguments["first_id"], attempt.arguments["last_id"])
        if rows != expected_rows:
            yield "query_contents", f"expected {expected_rows}: {attempt}"


def list_operations(
    steps: dict[str, list[Attempt]], keys: list[str], replies: list[Attempt], snapshots: list[Attempt]
) -> list[Operation]:
    operations = []
    for sequence, key in enumerate(keys, 1):
        # An attempt that was refused with `not_committed` cannot be the one that took effect.
        first = next((attempt for attempt in steps[key] if not attempt.is_not_committed), steps[key][0])
        end_time = min((attempt.end_time for attempt in steps[key] if attempt.is_success), default=math.inf)
        operations.append(Operation(sequence, False, first.start_time, end_time, first))
    creations = {creation.reply["snapshot_id"]: creation for creation in snapshots}
    for attempt in replies:
        if attempt.operation != "step":
            interval = creations.get(attempt.arguments.get("snapshot_id"), attempt)
            operations.append(Operation(get_sequence(attempt), True, interval.start_time, interval.end_time, attempt))
    return operations


def check_real_time_order(operations: list[Operation]) -> Violations:
    """With the order of states known, linearizability means that no operation ends before an earlier one starts."""
    last_started: Operation | None = None
    for _, group in itertools.groupby(sorted(operations, key=Operation.get_position), Operation.get_position):
        peers = list(group)
        for operation in peers:
            if last_started and operation.end_time < last_started.start_time:
                yield "linearizability", f"{last_started.attempt} is ordered before {operation.attempt}"
        last_started = max([*peers, last_started or peers[0]], key=lambda operation: operation.start_time)
