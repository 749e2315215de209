# What a restore cannot settle

[The invariant](one-mark-for-every-restore.md) is that money is conserved unless a workflow is paused or listed. These cases end in a listing, a pause or an assumption, and each has the reason why the engine does no more.
They were compared by counterexamples, not by measurement.

| Case | What happens | Why no more |
| --- | --- | --- |
| A shard's lost steps deleted and created the target of a message | The report lists the message, and the target stays held | The new session's contents are lost. Whether the old one or a repeated creation stands for it is the operator's intent |
| They started the workflow that a signal is for | The report lists it, and it arrives if the start is repeated before the release | The workflow's name and input are lost. Keeping the signal for any later workflow of that id could approve another payment |
| Another shard's backup has a gap or a purge | The report names the shard or the session | Both ends of the message are gone. A purge must leave nothing, and the backup must not fail a step |
| A message that is delivered again has another outcome | The report lists the reply that its caller keeps, and the target stays held | The reply has the result of the lost steps, and not their writes. They can only run again, on the present state |
| A session restore's rerun is cancelled, or takes another path | Its earlier credit stays. `held-work` counts the workflow's messages before the release | The credit is a committed step of another session, and only the application can reverse it |
| A rerun omits an external call, and a later one of that name takes its key | It pauses after a session restore if the arguments differ. Otherwise this is [an assumption](../docs/guarantees.md#a-restored-workflow-repeats-its-steps) | Without a record, the engine gets the same bytes as from an unchanged run, which must not pause |
| A message's input is a `HashMap` | It pauses if a session restore or a report has the first message | After any other restore the target has lost the first copy too, unless it is an import or there is no backup |
| A forced recovery has no backup | Every workflow of the shard is held until the release | Nothing has the other end of the lost messages |

Two limits could still be removed:

- After a session restore past a `continue_as_new`, the workflow is paused, and a resume does not pause it again before a changed message of the pruned runs. The target pauses or refuses each message that it does not know.
- `held-work` does not name the targets of the undone messages. A snapshot at `replaced_lsn` has them in the workflow's journal.
