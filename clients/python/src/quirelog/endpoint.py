"""One base URL, and whether it replies.

A late request says nothing about its process: the step may be slow. A process is suspected only after a connection
error, or when neither a probe of /healthz nor any other request gets a reply. Any reply ends the suspicion, so a process
that is busy or overloaded is not suspected.
"""

import math
import threading
import time
from concurrent.futures import wait
from typing import Literal

import httpx

from .background import run_in_background
from .backoff import Backoff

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
    def __init__(self, url: str, origin: Origin, http: httpx.Client) -> None:
        self.url = url
        # A URL that is not given may be unreachable from here.
        self.is_suspected = origin != "given"
        # True until a serving process has named the URL.
        self.may_be_load_balancer = origin == "given"
        # The number of processes at or behind the URL that have left the cluster.
        self.departure_count = 0
        self._origin = origin
        self._http = http
        self._probe_lock = threading.Lock()
        self._probe_backoff = Backoff(LATE_REPLY_DELAY_S, MAX_PROBE_DELAY_S)
        self._next_probe_at = self._last_reply_at = time.monotonic()
        # The round trip of the slowest recent probe, and when it ended.
        self._slowest_probe = (0.0, time.monotonic())

    def check_usable(self) -> bool:
        """Returns whether a new request may go here. A suspected endpoint is probed in the background."""
        is_suspected = self.is_suspected
        if is_suspected and self._origin != "forbidden":
            self.start_probe_if_due()
        return not is_suspected

    def record_reply(self) -> None:
        self._last_reply_at = time.monotonic()
        self._next_probe_at = self._last_reply_at + LATE_REPLY_DELAY_S
        self._probe_backoff = Backoff(LATE_REPLY_DELAY_S, MAX_PROBE_DELAY_S)
        self.is_suspected = False

    def start_probe_if_due(self) -> None:
        """Does nothing while a probe runs, or within LATE_REPLY_DELAY_S of a reply."""
        if time.monotonic() >= self._next_probe_at and self._probe_lock.acquire(blocking=False):
            run_in_background(self._run_probe).add_done_callback(lambda _: self._probe_lock.release())

    def _estimate_round_trip_s(self) -> float:
        """High for a distant or starved process, so that one wrong suspicion prevents the next."""
        round_trip_s, measured_at = self._slowest_probe
        return round_trip_s * math.pow(0.5, (time.monotonic() - measured_at) / ROUND_TRIP_HALF_LIFE_S)

    def _run_probe(self) -> None:
        started_at = time.monotonic()
        probe = run_in_background(self._check_health)
        for _ in range(PROBE_TICK_COUNT):
            wait([probe], PROBE_TICK_S + self._estimate_round_trip_s() * 2 / PROBE_TICK_COUNT)
        if not (probe.done() and probe.result()) and self._last_reply_at < started_at:
            self.is_suspected = True
        if probe.result():
            self.record_reply()
            now = time.monotonic()
            self._slowest_probe = (max(now - started_at, self._estimate_round_trip_s()), now)
        else:
            self._next_probe_at = time.monotonic() + self._probe_backoff.take_delay_s()

    def _check_health(self) -> bool:
        try:
            response = self._http.get(f"{self.url}/healthz", timeout=PROBE_TIMEOUT_S)
        except (httpx.TransportError, httpx.InvalidURL):
            return False
        # A load balancer need not route /healthz, but a named URL may lead to another service from here.
        return self._origin == "given" or response.is_success
