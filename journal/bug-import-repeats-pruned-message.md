# After the import of an old export, a repeated message ran again

**Status.** Fixed.

**Found by** an independent model tester, with [the silent results of a session restore](bug-session-restore-silent-results.md).

**Symptom.** A workflow sent a credit after its session's export. The export was imported more than `--retention` later, the workflow sent the credit again, and it was booked twice.

**Cause.** A target recognizes a repeat by its id until it prunes that workflow. A session restore marks the repeats, and an import has no record of them.

**Fix.** A target keeps each origin's highest sequence number for good. So it knows whether the source has sent it anything after the export. Once the export's last step is older than `--retention`, a marked workflow's message names
the source's next sequence number as its earlier copy (`add_source_copies` in `crates/workflow/src/tables/lost_steps.rs`).

| Option | Result |
| --- | --- |
| Treat every message after the import of an old export as a repeat | The move of an idle session would pause its next messages |
| Only ask whether the source has sent a later message | It pauses new messages while the target still recognizes the repeats |
| **Both** | A source that stopped at its export causes no pause |

The first version took that time from the workflows' journals alone. An existing test, whose only workflow has no entry yet, showed a false pause.

**Cost.** A new message to such a target pauses there too, or has an unknown outcome, for as long as its sender [is marked](one-mark-for-every-restore.md#when-the-mark-ends).

**Limits.** It misses what the source sent after a restore or an import of its own, which gives it another origin. An export of 0.2.0 is refused without `accept_repeats`.

**Test.** `session_restore::send_after_the_import_of_an_old_export_is_paused_in_its_target_only_if_the_source_has_continued`.
