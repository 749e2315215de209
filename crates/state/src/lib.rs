//! The deterministic state machines of shards and of the control group.
