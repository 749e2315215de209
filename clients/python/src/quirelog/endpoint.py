"""One base URL, and whether it replies. This module does no I/O.

A late request says nothing about its process: the step may be slow. A process is suspected only after a connection
error, or when neither a probe of /healthz nor any other request gets a reply. Any reply ends the suspicion, so a process
that is busy or overloaded is not suspected.
"""

import math
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Literal

from .backoff import Backoff
from .cluster_identity import ClusterIdentity
from .messages import Response, TransportError

# "given" by the application, "named" by a serving process, or named but "forbidden" to the client.
Origin = Literal["given", "named", "forbidden"]

# A request is late, and a process is probed, after this long without a reply.
LATE_REPLY_DELAY_S = 0.1
# A probe is overdue after this many waits of PROBE_TICK_S, plus twice the slowest recent probe. A pause of the client
# counts as one wait.
PROBE_TICK_COUNT = 4
PROBE_TICK_S = 0.045
# A slow probe counts half as much after this long.
ROUND_TRIP_HALF_LIFE_S = 10.0
PROBE_TIMEOUT_S = 2.0
MAX_PROBE_DELAY_S = 5.0


class Endpoint:
    def __init__(self, url: str, origin: Origin, cluster: ClusterIdentity) -> None:
        self.url = url
        self.is_given = origin == "given"
        # Whether a client that knows no cluster identity may take this endpoint's.
        self.is_trusted = origin == "given"
        # A URL that is not given may be unreachable from here.
        self.is_suspected = origin != "given"
        # True until a serving process has named the URL.
        self.may_be_load_balancer = origin == "given"
        # The number of processes at or behind the URL that have left the cluster.
        self.departure_count = 0
        self._origin = origin
        self._cluster = cluster
        self._probe_lock = threading.Lock()
        self._probe_backoff = Backoff(LATE_REPLY_DELAY_S, MAX_PROBE_DELAY_S)
        self._next_probe_at = self._probe_started_at = time.monotonic()
        self._last_reply_at = -math.inf
        # The round trip of the slowest recent probe, and when it ended.
        self._slowest_probe = (0.0, time.monotonic())

    def record_reply(self) -> None:
        self._last_reply_at = time.monotonic()
        self._next_probe_at = self._last_reply_at + LATE_REPLY_DELAY_S
        self._probe_backoff = Backoff(LATE_REPLY_DELAY_S, MAX_PROBE_DELAY_S)
        self.is_suspected = False
        self.is_trusted = True

    @contextmanager
    def suspect_on_connection_failure(self) -> Iterator[None]:
        try:
            yield
        except TransportError as error:
            self.is_suspected |= error.is_connection_failure
            raise

    def try_start_probe(self) -> bool:
        """Returns False while a probe runs, or within LATE_REPLY_DELAY_S of a reply. `finish_probe` must follow True."""
        now = time.monotonic()
        if self._origin == "forbidden" or now < self._next_probe_at or not self._probe_lock.acquire(blocking=False):
            return False
        self._probe_started_at = now
        return True

    def get_probe_tick_s(self) -> float:
        return PROBE_TICK_S + self._estimate_round_trip_s() * 2 / PROBE_TICK_COUNT

    def suspect_if_silent(self) -> None:
        """Call when the probe is overdue."""
        self.is_suspected |= self._last_reply_at < self._probe_started_at

    def finish_probe(self, response: Response | None) -> None:
        now = time.monotonic()
        # A load balancer need not route /healthz, but a named URL may lead to another service from here.
        if (
            response
            and (self.is_given or response.is_success)
            and not self._cluster.is_foreign(self.is_given, self.is_trusted, response)
        ):
            self.record_reply()
            self._slowest_probe = (max(now - self._probe_started_at, self._estimate_round_trip_s()), now)
        else:
            self.suspect_if_silent()
            self._next_probe_at = now + self._probe_backoff.take_delay_s()
        self._probe_lock.release()

    def _estimate_round_trip_s(self) -> float:
        """High for a distant or starved process, so that one wrong suspicion prevents the next."""
        round_trip_s, measured_at = self._slowest_probe
        return round_trip_s * math.pow(0.5, (time.monotonic() - measured_at) / ROUND_TRIP_HALF_LIFE_S)
