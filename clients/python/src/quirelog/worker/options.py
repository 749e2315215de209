"""How a worker connects and stops."""

from datetime import timedelta
from typing import TypedDict


class WorkerOptions(TypedDict, total=False):
    token: str | None
    ca_file: str | None
    max_run_count: int
    """How many workflows each serving process may keep in this worker at once. The default is 1,000."""
    drain_timeout: timedelta
    """How long a stop waits for the attempts in progress. The default is 90 s."""
