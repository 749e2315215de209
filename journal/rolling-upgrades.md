# Rolling upgrades

## The problem

The manual described a rolling upgrade, but every frame carried one fixed version, and a test required that version and the directory's to rise
with each new command. So two releases could never talk, and a store node could never go back. No check noticed, because every test ran one binary.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| What enables a command? | The version of the connection, or one logged value | The logged **cluster version**. A leader's entry reaches followers that the sender never negotiated with, and a relayed connection has two hops with different versions |
| Who raises it? | The leader, once the last node is upgraded, or the operator | The operator. An automatic step would end the rollback window exactly when the new release first runs everywhere |
| How does the leader know the members' versions? | Log them, probe them, or hear them | Heartbeats and announcements carry them. A logged value would be stale after a rollback, so a report counts for only 2 s |
| Where is the command refused? | At the shard's leader, or in the store client | In the client, before batching. A leader can only fail a whole batch, with other sessions' commands in it, and its map may be older than the sender's |
| What keeps an old binary off a disk? | The directory's version, or the cluster version in `identity.json` | The latter. The directory's version rises at the first start, which would forbid every rollback |
| Where is it stored? | In the stored map, or under its own key | Its own key, absent at version 3, so the control group's bytes are unchanged |

The check and the commit of `SetClusterVersion` are not atomic. A store node that is rolled back between them exits at the new map or at an
entry that it cannot decode. A serving process has its heartbeats refused and loses its slots. Neither race has a test of its own.

## Testing without a next release

A second checkout would double the build, and a variant under `cfg(debug_assertions)` would shift every variant appended after it.
`Command::NextRelease` is therefore a permanent variant that only a debug build with `QUIRELOG_RELEASE_OFFSET` decodes. Such a process also
writes the next version in its frames, and submits that command ten times a second without regard to the cluster version.

With the store client's check disabled, the test failed in 2.6 s: a store node of the old release exited with `cannot decode entry 6 of shard-0`.
The test release adds no stored format and no message, so those rules are only documented.

A wrong guess: the first manual said that a refused serving process exits. It waits for the store nodes without a timeout, and logs the refusal.

## At 50,000 ledgers

An application outside the repository used the async Python client on a cluster that ran the Kubernetes manifests' command lines, with TLS, tokens and the backup.
It was a debug build, with three threads for each of six nodes, on 32 shared cores. Each phase had one node killed with SIGKILL and restarted. During
the last three, 16 writers posted to unevenly chosen ledgers at about 1,200 steps/s.

| Phase | Run 1, load average 36-57 | Run 2, load average 22-31 |
| --- | --- | --- |
| Create 50,000 ledgers | 19.1 s | 19.9 s |
| List them | 2.7 s | 2.6 s |
| Find 1,000 failed workflows | 0.8 s | 0.6 s |
| Retry them | 1.8 s | 1.8 s |
| Snapshot, export, delete and import 1,000 ledgers | 9.5 s | 8.4 s |
| Upgrade six nodes; p99 and slowest step | 5.1 s; 63 ms, 0.18 s | 4.9 s; 48 ms, 0.14 s |
| Roll them back | 4.7 s; 46 ms, 0.13 s | 4.4 s; 40 ms, 0.16 s |
| Upgrade them again | 4.9 s; 79 ms, 1.82 s | 5.1 s; 61 ms, 0.16 s |
| Compare every ledger with the acknowledged steps | All 68,147 rows equal | Not finished: the machine's disk filled up and the store nodes exited |

Run 2's figures are therefore unverified. The step of 1.82 s in run 1 was not investigated.
