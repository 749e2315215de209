# The release of a restored shard dropped signals above the limit of 10,000

**Found by** an independent model tester.

**Symptom.** A workflow had 9,995 unconsumed signals at the cut. The lost steps consumed them and accepted 20 more from another shard. After the release there were 20 debits and 3 credits, and nothing was paused.

**Cause.** The limit of unconsumed signals applied to a redelivery, although no workflow consumes any during the release. The sender kept its first receipt.

**Fix.** The limit does not apply to a signal that a release delivers, as it does not in a session restore.

**Test.** `recovered_messages::release_delivers_signals_again_above_the_limit_of_unconsumed_signals`.

**Cost.** An inbox can exceed the limit by the redelivered signals. A signal that the lost steps had refused for that limit is now always accepted, while its sender keeps the refusal, which the report lists as an error.
[Passing on the first decision](what-a-restore-cannot-settle.md#untried-fixes) would prevent that.
