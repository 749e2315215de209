# Idle streams keep their buffers, outside every memory budget

**Status.** Open.

**Found by** an independent model tester of limits and tiers.

**Symptom.** 6,000 idle streams that had each carried a request of 200 KB and a reply of 60 KB took 1,768 MiB in a process with `--memory=1GiB`. That is about 300 KiB each, against
35 KiB after requests of 100 bytes.

**Cause.** Inferred from those figures: the WebSocket buffers (`crates/stream/src/lib.rs`) grow to the largest frame, and never shrink.

**Not fixed.** The library [cannot shrink or safely replace them](waits-and-budgets.md#not-done). A frame codec of our own is not yet attempted.

**Test.** None yet.
