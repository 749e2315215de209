**Status.** Ended by [retry as crash recovery](retry-as-crash-recovery.md).

# A retry exchanges the results of steps that a channel woke

**Found by** an independent model reviewer of the [exemption of wide joins](bug-retry-refuses-wide-joins.md).

**Symptom.** In a `select_all` loop one branch failed. Another ended a step and sent on two oneshot channels, whose receivers posted 100 and 200 in steps of one name.
After the retry each had the result of the other, without a refusal or a pause, as in acb5a70. With `join_all` instead of the loop, each kept its own.

**Cause.** The failure changes the order in which the receivers resume, and the [check for shared steps](bug-retry-misses-shared-step.md) missed the channel in two cases:

- The sender's step is in a stream or a wide join, and the channel is Tokio's, which wakes by reference. `build_shared_entry` in `sharing.rs` took that for a yield.
  This was a regression of the [exemption of wide joins](bug-retry-refuses-wide-joins.md), before which the retry was refused.
- The sender's step has the function's own waker. `start_delivery` in `operations.rs` then creates no `Delivery`, so no wake-up is counted, whatever the channel.

**Fix.** For the first case, a wake-up by reference is a yield only if no step is registered after it. Otherwise the retry is refused, as before the exemption.

For the second, a dry run counts the wake-ups of every delivery (`channels.rs`), also inside a stream item. It exempts only what a stream can cause right after it has polled a step: one wake-up by value and one by reference.
If two steps of one kind and name follow any other wake-up in the same delivery, no earlier failure is removed. The replay of a running workflow is unchanged.

**Tests.** In `retry_nesting.rs`, those whose names begin with `retry_exchanges_no_results_of_receivers`. The controls are `retry_of_a_step_that_follows_all_receivers_of_channels_is_accepted` and
`retry_is_accepted_if_a_plain_step_starts_nested_wide_joins_beside_steps_of_one_name`.

**Cost.** A harmless yield that a new step follows in the same delivery can prevent a retry again. Receivers with steps of one name prevent it under `join_all` too, which would keep their order.
Of 18 retries of channel and `Shared` programs on a real cluster, all are refused, against 14 before; two of the other four had exchanged results. The results of 152 programs of joins, streams and deadlines are unchanged.

**Still open.** The sender and the receivers are in one stream item, and the sender starts a stream or a wide join right before it sends. That stream's yield has already queued the item, so the channel's wake-ups do not reach the engine.
It sees the same as for a plain join of a wide join and two steps of one name, whose retry must be accepted.
`retry_exchanges_no_results_of_receivers_whose_sender_starts_a_wide_join_inside_a_stream_item` is expected to fail.
