**Status.** Ended by [the upgrade that stops all nodes](one-stop-upgrade.md#a-sequenced-set-version).

# A change that was refused with `not_committed` took effect later

Found by an independent model tester who reviewed the fix for [late copies](bug-late-copy-of-a-write.md).

**Symptom.** With a serving process cut off from the control group's leader for 2 s, a move to a draining process was refused, and happened after that process had restarted. A refused `set-version` did the same.

**Cause.** The store client sent the command again through a relay, and that copy was refused. The first copy was still in a TCP buffer. The control group recorded only the changes that succeeded, so it judged the late copy again.

**Fix.** The control group keeps the reasons for its last 256 refusals by sequence and subject, and gives a copy the same answer. It refuses a change that is older than all of them. The refusal of a command without a sequence has the outcome `unknown`.
A purge of a session that was never deleted had the same fault at cluster version 3. It is now refused after a read, and sends no command.

Rejected:

- Recording a refusal as the subject's last change. An invalid request would then supersede a valid concurrent one.
- Checking the nodes' protocol versions with a read before `set-version`. The previous release has no such read.

**Limit.** At cluster version 3 there are no sequences, and the previous release may lead the control group. So the store client [no longer repeats](bug-late-copy-of-a-write.md) a `set-version` that may still arrive, and a refused one leaves no copy behind
(`a_change_without_a_sequence_follows_a_redirect_but_leaves_no_copy_behind`). An attempt that got no answer, and so reported `unknown`, can still apply once every node is upgraded.
The command has no field but the version, and that release's encoding is fixed. So the late copy has the same bytes as the operator's repetition after the last upgrade, which must apply. The expected failure is `late_copy_of_a_refused_raise_is_refused_after_the_last_upgrade`.

**Tests.** `copy_of_a_refused_change_is_refused_after_the_reason_has_ended`, `refused_purge_sends_no_command_that_could_arrive_after_a_delete` and `cluster_names_itself_and_remembers_refusals_only_from_version_4`.

**Cost.** One stored value at cluster version 4. The command line prefixes every refusal of `set-version` with "the request may have committed".
