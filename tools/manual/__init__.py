"""Generates the reference pages of the manual, and checks its links and tutorials."""
