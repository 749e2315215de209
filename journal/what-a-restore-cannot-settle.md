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

## Untried fixes

A second reader, a model tester, found that some rows above overlook a fix. None of these has been built, so those cases are open and not impossible.

| Case | Fix to try |
| --- | --- |
| The start of the signalled workflow is lost | Keep the signal under the workflow's id, like a lost sender's messages, and pause the next workflow with that id before it takes the signal |
| A redelivered message has another outcome | The comparison has the first outcome. Give a signal that decision, and pause a callee before its first step after an error, or before a reply that differs |
| A session restore's rerun takes another path | `check_end` tests only the messages of a shard's report. Testing every `sent:` row would pause the rerun before its end |
| An omitted external call after `restore-shard --at` or a forced recovery | The bucket often has the lost steps, and so a record of their calls, though not of the last seconds |
| A `HashMap` input | Derive message ids from JSON with sorted keys, in a new journal version. A `HashSet` stays an assumption |
| Lost sends after a forced recovery without a backup | A scan of all sessions can list the starts whose position is above their sender's last sequence number. Lost received messages stay unknown |
