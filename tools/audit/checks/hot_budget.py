"""Checks the samples of `GET /v1/cluster`. An operator may change the budget during a run."""

import bisect

from audit.checks.violation import Violations
from audit.record import Attempt

# A sample's `hot_budget_bytes` comes from the server's copy of the cluster map, which can lag the shards.
MAP_LAG_S = 15


def check_hot_budget(samples: list[Attempt]) -> Violations:
    for sample in samples:
        for shard in sample.reply["shards"]:
            if shard["hot_bytes"] > shard["hot_budget_bytes"]:
                yield "hot_budget", f"a shard exceeds its limit, {shard}: {sample}"
    complete_samples = [sample for sample in samples if not sample.reply["unavailable_shards"]]
    start_times = [sample.start_time for sample in complete_samples]
    for sample in complete_samples:
        first_index = bisect.bisect_left(start_times, sample.start_time - MAP_LAG_S)
        last_index = bisect.bisect_right(start_times, sample.end_time + MAP_LAG_S)
        limits = [other.reply["hot_budget_bytes"] for other in complete_samples[first_index:last_index]]
        # After a budget is lowered, the enforced limit may stay above it, but must not rise.
        if first_index > 0:
            limits.append(complete_samples[first_index - 1].reply["enforced_hot_budget_bytes"])
        if sample.reply["enforced_hot_budget_bytes"] > max(limits):
            yield "enforced_hot_budget", f"the enforced limit is above the budget and its own past value: {sample}"
