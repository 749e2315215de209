# A retry exchanges the results of steps that a channel woke (partly open)

**Found by** an independent model reviewer of the [exemption of wide joins](bug-retry-refuses-wide-joins.md).

**Symptom.** In a `select_all` loop one branch failed. Another ended a step and sent on two oneshot channels, whose receivers posted 100 and 200 in steps of one name.
After the retry each had the result of the other, without a refusal or a pause, as in acb5a70. With `join_all` instead of the loop, each kept its own.

**Cause.** The failure changes the order in which the receivers resume, and the [check for shared steps](bug-retry-misses-shared-step.md) missed the channel in two cases:

- The sender's step is in a stream or a wide join, and the channel is Tokio's, which wakes by reference. `build_shared_entry` in `sharing.rs` took that for a yield.
  This was a regression of the [exemption of wide joins](bug-retry-refuses-wide-joins.md), before which the retry was refused.
- The sender's step has the function's own waker. `start_delivery` in `operations.rs` then creates no `Delivery`, so no wake-up is counted, whatever the channel.

**Fix.** For the first case, a wake-up by reference is a yield only if no step is registered after it. Otherwise the retry is refused, as before the exemption.

**Test.** In `retry_nesting.rs`: `retry_exchanges_no_results_of_receivers_whose_sender_follows_a_stream`, and the control `retry_of_a_step_that_follows_all_receivers_of_channels_is_accepted`.

**Cost.** A harmless yield that a new step follows in the same delivery can prevent a retry again.

**Still open.** The second case. A fix would count the wake-ups of every delivery; none has been tried yet. `retry_exchanges_no_results_of_receivers_whose_sender_follows_a_plain_step` is expected to fail.
