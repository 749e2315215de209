//! The store node: sharded Raft on one log.
