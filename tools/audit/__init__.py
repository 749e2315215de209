"""A black-box audit of a running cluster. It relies on the documented HTTP API and shares no code with the engine."""
