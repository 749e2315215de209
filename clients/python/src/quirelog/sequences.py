"""A recent sequence of each shard, to which a write is bound from its first attempt. This module does no I/O.

An older one is safe too. But if it precedes a delete and the first reply is lost, the client cannot tell whether that
attempt ran before the delete, and must fail the write.
"""

import math
import time
from contextlib import suppress
from itertools import zip_longest

from .messages import DECODING_ERRORS, Response

# One write fetches the sequences after this long, and every write needs a fetch after twice as long.
REFRESH_INTERVAL_S = 1.0
# The first fetch also opens a connection.
FIRST_FETCH_TIMEOUT_S = 1.0
FETCH_TIMEOUT_S = 0.25
# A process that fails a fetch may also lose the write's reply, so another one is asked.
FETCH_ATTEMPT_COUNT = 3
# The known version omits the owners.
SEQUENCES_PATH = f"/v1/slots?known_version={2**63 - 1}"


class ShardSequences:
    def __init__(self) -> None:
        self._sequences: list[int] = []
        self._started_at = self._finished_at = -math.inf

    def start_fetch_if_due(self) -> float | None:
        """Returns a timeout in seconds if the caller should fetch the sequences and then call `finish_fetch`."""
        now = time.monotonic()
        if now - self._started_at <= REFRESH_INTERVAL_S and not self.is_outdated():
            return None
        self._started_at = now
        return FIRST_FETCH_TIMEOUT_S if self._finished_at == -math.inf else FETCH_TIMEOUT_S

    def is_outdated(self) -> bool:
        return time.monotonic() - self._finished_at > 2 * REFRESH_INTERVAL_S

    def finish_fetch(self, response: Response | None) -> None:
        if response:
            with suppress(*DECODING_ERRORS):
                pairs = zip_longest(self._sequences, response.parse_json()["sequences"], fillvalue=0)
                self._sequences = [max(pair) for pair in pairs]
        self._finished_at = time.monotonic()

    def compute_shard(self, slot: int) -> int:
        """Until the number of shards is known, each slot counts as one."""
        return slot % len(self._sequences) if self._sequences else slot

    def get_sequence(self, slot: int) -> int:
        sequences = self._sequences
        return sequences[slot % len(sequences)] if sequences else 0
