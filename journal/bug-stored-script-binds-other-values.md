# A sleeping `sql_script` updated the wrong row after the upgrade

**Found by** an independent model tester.

**Symptom.** A script that 0.3.0 had accepted had `$2` before `$1`. After the upgrade it bound the values the other way round, and completed.

**Cause.** 0.4.0 binds an array by number, and applied that to inputs which nobody can change any more.

**Fix.** A script of journal version 1 binds in the order of first appearance, and accepts `$1::int`. One that leaves a savepoint open still fails at that step, with an error.

**Test.** `session_restore::script_of_journal_version_1_binds_an_array_in_the_order_of_first_appearance`, and `known_issue_script_of_journal_version_1_may_leave_a_savepoint_open`.

**Cost.** None for new scripts.
