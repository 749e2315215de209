# Holding an imported session

## The problem

Release 0.3.0 let the workflows of an imported export run at once, and then tried to stop the dangerous ones. It had three kinds of mark on a workflow, two kinds of hold, a
day in which callees checked their targets, a time since which a session was "known to have had its id", and a search of 10,000 workflows for an equal input.
About twenty `bug-import*` and `bug-restored-*` entries each added one of these, and four stayed open. A model reviewer found the common cause: exports from different times are not a
consistent cut, and the code tried to reconstruct one from clocks and equal inputs. The missing facts are whether the source ran on, and whether all imports are done. Only the operator has them.

## The decision

An import with `keep` holds the whole session. The release is the operator's statement of both facts. What remains is a [stated assumption](../docs/guarantees.md#independent-exports-are-not-a-consistent-cut).

### Where the flag is

| Option | Result |
| --- | --- |
| A row in the workflow tables | Each task would read it, and finding a forgotten release would open every session |
| A new field of `WorkflowSummary` | The summary is in every commit record, log entry and backup segment, so all of them would need a second format |
| Pause every workflow | Loses the difference from a real pause, and covers neither the outbox nor workflows that arrive later |
| **The wake time 2^64 - 1** | Chosen. Deadlines come from `i64` columns, so no release has stored it. The owner has it in memory, the shard indexes it, and a backup carries it |

The check is one comparison in `wake_task`. A summary is committed only with a changed page. I first relied on the row `released:` for that change, and the second release of a re-imported
export, which wrote the same value, returned 200 and released nothing. Both directions now advance `last_key`.

### The restored cluster

`backup release-workflows` stays a flag of each shard. As one mechanism, a restore of 50,000 sessions would need 50,000 commits to release them, and each would open a database.
The two share the gate in `wake_task`, the words "held" and "release", the route's last segment, the gauge `quirelog_store_held_sessions` and its alert. A restore of one
session to a past time can call `holds::hold_workflows`.

### Messages

A message is bound to an incarnation of its target by the sequence of the target's last delete. An import cannot keep that: it follows a delete, or is in another cluster.

| Option | Result |
| --- | --- |
| Wait for an absent target, as 0.3.0 did | A deleted target that never returns blocks the outbox and the call for good. On 02f3a14 the message was still there after 15 s of retries, and the loop has no other exit |
| Ordinary rules after the release | A message creates a target that awaits its import, or is dropped silently because its target was imported after a delete |
| Bind every message to whatever has the id | Runs an old message in a successor, which 0.3.0 prevented within one cluster |
| **Bind again at the release, and refuse where there is a choice** | Chosen. A missing target must be imported or abandoned, and any other that has an undelivered start confirmed or abandoned |

The first version asked only if the target's id had been deleted in the importing cluster. A model tester saw a guess in that: a new cluster has no tombstones, so it delivered to a successor that
the source cluster had created, which 0.3.0 had refused. That was listed under the assumption, but the argument did not cover it, and the re-export of a held session met it with an idle source.
Bindings of two clusters cannot be compared, and an export does not name its cluster. So the release now always asks. An idle source has empty outboxes, and its move needs no decision.

After the release an imported message is an ordinary one, so the receiver lost all its special cases. A call to an abandoned target must end as "outcome unknown" and never as "not run": the source may
have delivered it, and a refund would create money. Calls whose start was delivered need no choice, because a successor lacks the callee's id and says so.

A copy under another id forgets its callers at the import, which replaces a mark and a pause before each reply. An export of 0.2.0 names no session. `accept_repeats` makes it count as this one's,
since otherwise a moved callee would answer only at its caller's next check, up to a day later.

### What 0.3.0 stored

A workflow with a mark pauses when it is next due. That includes a sleeper that 0.3.0 had exempted: one needless resume is cheaper than keeping the exemption. I did not convert the marks when a session opens,
because a resume or a forced cancellation can arrive first. A session whose imported messages still wait is held when it next tries to deliver them.

## Tests

`held_imports.rs` moves four ledgers with twelve random transfers, for 24 seeds, with random export times and random orders of import and release. With an idle source each debit and credit ran once.
With exports from different times none ran twice, and some credits were lost, as the assumption says. `import_marks.rs` opens three exports that commit 02f3a14 wrote.
