# Deletes and large steps waited far over 30 s for a shard without a quorum

**Found by** an independent model tester of recorded histories. 0.2.0 has it too.

**Symptom.** Six deletes of one session were refused after 70 s to over 100 s, and a step of 3 MB after 44 s. Small steps waited behind them.

**Cause.** Each delete held the write lock through an epoch check of 10 s, whose timeout did not end the epoch. A large step waited for a checkpoint, whose edit is sent three times.

**Fix.** A delete whose check times out closes the session, as a commit does, so the requests behind it fail together. A large step checks the epoch before its checkpoint, and gives the session up if that times out.
If the quorum ends after that check, the edit keeps its three attempts, which let a commit that has uploaded its packs outlast an outage. Such a step can still take 40 s.

**Tests.** `crates/cli/tests/durability/lost_quorum.rs`. In the tester's script, the deletes now fail after 20 s and the large steps after 24 s.

**Cost.** One round trip to the shard for each step that is too large for a commit record.
