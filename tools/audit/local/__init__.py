"""The fault driver of `run-local`. It starts clusters on loopback, injects faults and draws no conclusions."""
