"""Checks that nothing which the engine received or sent before a DELETE takes effect after it."""

import math
from collections import Counter

from audit.checks.violation import Violations, group_attempts
from audit.record import NO_REPLY, Attempt
from audit.workloads.deletions import list_tokens


def check_deletions(attempts: list[Attempt]) -> Violations:
    races = group_attempts((a for a in attempts if "race" in a.arguments), lambda a: a.arguments["race"])
    for race_attempts in races.values():
        operations = group_attempts(race_attempts, lambda a: a.operation)
        yield from check_writes(operations)
        yield from check_unbound_refusals(operations)
        yield from check_transfers(operations)
        if operations["race_delete"] and not operations["race_delete"][-1].is_retryable:
            yield from check_state_after_deletion(operations)


def check_writes(operations: dict[str, list[Attempt]]) -> Violations:
    refused_writes = {write.arguments["token"]: write for write in operations["race_write"] if write.is_not_committed}
    for read in operations["race_read"]:
        for token, count in Counter(list_tokens(read)).items():
            if count > 1:
                yield "exactly_once", f"{token} was applied {count} times: {read}"
            if write := refused_writes.pop(token, None):
                yield "not_committed", f"a refused write took effect: {write}"


def check_unbound_refusals(operations: dict[str, list[Attempt]]) -> Violations:
    """Only a start or a keyed write needs a sequence, and only after a DELETE of its session."""
    for write in operations["race_write"]:
        if "Quirelog-Bound-Sequence" not in str(write.reply.get("detail")):
            continue
        deletions = (a for a in operations["race_delete"] if a.session == write.session)
        follows_deletion = any(deletion.start_time < write.end_time for deletion in deletions)
        if not follows_deletion or write.arguments["kind"] not in ("long_poll", "keyed_transaction"):
            yield "needless_refusal", f"a write that needs no sequence was refused for lacking one: {write}"


def check_state_after_deletion(operations: dict[str, list[Attempt]]) -> Violations:
    deletions, reads = operations["race_delete"], operations["race_read"]
    start_time, end_time, target = deletions[0].start_time, deletions[-1].end_time, deletions[0].session
    observed_tokens = {token for read in reads if read.end_time < start_time for token in list_tokens(read)}
    # A request may still be in a socket, and is then a new write. Only a reply or an effect proves its receipt.
    old_tokens, creation_time = set(), math.inf
    for write in operations["race_open"] + operations["race_write"]:
        token = write.arguments.get("token")
        is_answered = write.session == target and write.status != NO_REPLY and write.end_time < start_time
        if is_answered or token in observed_tokens:
            old_tokens.add(token)
        elif write.session == target and not write.is_not_committed:
            creation_time = min(creation_time, write.start_time)
    later_reads = [read for read in reads if read.start_time > end_time and not read.is_retryable]
    if read := next((read for read in later_reads if old_tokens.intersection(list_tokens(read))), None):
        yield "write_after_deletion", f"a write from before {deletions[-1]} ran after it: {read}"
    if read := next((r for r in later_reads if r.error_code != "not_found" and r.end_time < creation_time), None):
        yield "session_resurrection", f"no client wrote after {deletions[-1]}, but the session exists: {read}"
    # A DELETE without a definite reply may arrive after the re-creation.
    if all(deletion.is_not_committed for deletion in deletions[:-1]) and later_reads:
        yield from check_recreation(operations, end_time, later_reads[-1])


def check_recreation(operations: dict[str, list[Attempt]], deletion_time: float, last_read: Attempt) -> Violations:
    # The opening fails if a new write of the race has created its table first.
    openings = (a for a in operations["race_open"] if a.reply.get("status") == "completed")
    recreation = next((opening for opening in openings if opening.start_time > deletion_time), None)
    if recreation is None:
        return
    writes = [a for a in operations["race_write"] if a.is_success and a.start_time > recreation.end_time]
    expected_tokens = {"opening capital", *(write.arguments["token"] for write in writes)}
    if missing_tokens := expected_tokens.difference(list_tokens(last_read)):
        yield "recreation", f"the re-created session lacks {missing_tokens}: {last_read}"


def check_transfers(operations: dict[str, list[Attempt]]) -> Violations:
    """The money of a transfer is in exactly one ledger, or the caller is told that the outcome is unknown."""
    deposits = {token for read in operations["race_read"] for token in list_tokens(read)}
    sender_tokens = {token for read in operations["race_sender_read"] for token in list_tokens(read)}
    outcomes = {a.reply["id"]: a for a in operations["race_outcome"] if a.is_success}
    for write in operations["race_write"]:
        token, outcome = write.arguments["token"], outcomes.get(write.arguments["id"])
        if write.arguments["kind"] != "call" or outcome is None or token not in sender_tokens:
            continue
        status, is_refunded = outcome.reply["status"], f"refund of {token}" in sender_tokens
        if is_refunded and (token in deposits or status == "completed"):
            yield "deletion_conservation", f"{token} was deposited and refunded: {outcome}"
        elif status not in ("completed", "failed"):
            yield "call_outcome", f"a call to a deleted session has not ended: {outcome}"
        elif status == "failed" and not is_refunded and "unknown" not in str(outcome.reply["error"]):
            yield "deletion_conservation", f"{token} failed without a refund or an unknown outcome: {outcome}"
