**Status.** Ended by [holding an imported session](held-imports.md).

# A rollback resumed an imported workflow that had paused

**Found by** an independent model tester who reviewed the pause of restored workflows.

**Symptom.** A restored workflow had paused before a payment that its source had made. Its serving process was replaced by one of 0.2.0, which resumed it within seconds and paid again.

**Cause.** The pause stored the release that had made it, as that of a panic does. Any other release ends such a pause by itself. This release then pauses again, but 0.2.0 ignores the mark.

**Fix.** The pause names no release, so only an operator ends it. A workflow that has not yet reached its pause still runs on under 0.2.0, as after an import by that release.

**Test.** `restore::pause_of_an_imported_workflow_names_no_release`.

**Cost.** None.

**Still open** for that workflow. Only the status `paused` would stop 0.2.0, and setting it at the import would stop the timers of every restored workflow too. That was not built.
`imported_workflow_is_paused_for_an_earlier_release_before_set_version` is expected to fail.
