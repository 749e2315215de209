"""Checks of a record against the documented promises. They send no requests."""
