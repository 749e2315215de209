"""Checks that a session below the promotion floor never uses or needs bulk storage."""

from audit.checks.violation import Violations, group_attempts
from audit.record import Attempt


def compute_floor_bytes(sample: Attempt) -> int:
    """Returns the size below which `docs/large-ledgers.md` says that a session always stays hot."""
    shard_share_bytes = sample.reply["hot_budget_bytes"] // sample.reply["shard_count"]
    return int(min(2 * 2**20, sample.reply["promotion_threshold_bytes"] // 4, shard_share_bytes // 32))


def check_small_sessions(attempts: list[Attempt], cluster_samples: list[Attempt]) -> Violations:
    floor_bytes = min(map(compute_floor_bytes, cluster_samples), default=0)
    sessions = group_attempts((a for a in attempts if a.operation.startswith("small_")), lambda a: a.session)
    for session, session_attempts in sessions.items():
        successes = group_attempts((a for a in session_attempts if a.is_success), lambda a: a.operation)
        for step in successes["small_step"]:
            if step.reply["results"][1]["rows"] != [[step.arguments["step_count"]]]:
                yield "small_session_steps", f"an earlier step was lost or repeated: {step}"
        if any(status.reply["size_bytes"] >= floor_bytes for status in successes["small_status"]):
            yield "coverage", f"session {session} outgrew the floor of {floor_bytes} bytes; use a larger hot budget"
            continue
        for attempt in session_attempts:
            if attempt.error_code == "bulk_unavailable" or attempt.reply.get("bulk_bytes"):
                yield "small_session_tier", f"a session under {floor_bytes} bytes depends on bulk storage: {attempt}"
