# A token gets a share for each of its sessions, and temporary disk space has no shares

**Status.** Open. Both were left by [the work on budgets](waits-and-budgets.md). The options below were compared on paper, and none was built.

## Shares

**Symptom.** A token with the prefix `acme/` opens one transaction in each of many sessions. They take all of a process's memory for open transactions, and another token's first transaction gets `overloaded`. Nothing is lost.

**Cause.** Every pool shares by session id.

| Option | Why not |
| --- | --- |
| Share by token | Most applications use one token for all their tenants, which would then lose the protection from each other that they have today |
| A headroom rule for the token above that for the session | It keeps a part of each pool from such an application, so a load that fits today would be refused. Timers, messages and workers' runs have no token |
| Share by the id's first segment | It guesses what ids mean |
| Quotas that an operator sets for a prefix | It would work, and is a new feature: replicated settings, and a second key in every pool |

**Test.** `known_issue_token_with_many_sessions_leaves_memory_for_another_token`.

## Temporary disk space

**Symptom, by reading.** One session's open transactions can fill the file system of `--cache-dir` for up to ten minutes. Other sessions' temporary files then stay in memory, and their steps fail with `unavailable` beyond `--sql-memory`.

A headroom rule over the free space would refuse a lone transaction that fits today, such as the rebuild of a large table. Exempting one transaction for each session leaves the bug, since its TEMP tables can fill the disk.
What remains is to roll back the largest open transaction when another session's write finds the disk full. That needs a registry of temporary files across connections.

**Test.** None. It needs a small file system, which the tests have no privilege to mount.
