//! Test harness for clusters of real processes.
