"""Runs an application's workflows inside a test, with a clock that the test advances and crashes that it chooses."""

from .engine import TestEngine

__all__ = ["TestEngine"]
