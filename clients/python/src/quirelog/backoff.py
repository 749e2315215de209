"""Exponential backoff with jitter, for retries and for probes of a process that does not reply."""

import random


class Backoff:
    def __init__(self, initial_delay_s: float, max_delay_s: float) -> None:
        self._delay_s = initial_delay_s
        self._max_delay_s = max_delay_s

    def take_delay_s(self, min_delay_s: float = 0) -> float:
        """Without jitter, requests that were refused together would return together."""
        delay_s = max(self._delay_s, min_delay_s) * random.uniform(1, 2)
        self._delay_s = min(self._delay_s * 2, self._max_delay_s)
        return delay_s
