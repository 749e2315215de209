"""The worker: connects an `App` to the cluster, and runs the functions of its steps (docs/worker-protocol.md)."""
