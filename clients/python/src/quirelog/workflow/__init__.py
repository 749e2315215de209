"""The part of the worker SDK that runs workflow code. It does no I/O: activations go in, and commands come out."""
