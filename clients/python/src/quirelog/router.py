"""Chooses the serving process for an attempt, and tells when an attempt has stalled. This module does no I/O.

The slot map only saves a hop: any process forwards a request to the owner. So no request waits for the map, or for the
probe of an owner's URL. Until both have succeeded it goes to a given URL.
"""

import ipaddress
import itertools
import threading
import time
from collections.abc import Sequence
from typing import Protocol
from urllib.parse import urlsplit

import xxhash

from .cluster_identity import ClusterIdentity
from .endpoint import LATE_REPLY_DELAY_S, Endpoint
from .messages import Response, TransportError

SLOT_COUNT = 16_384
MAP_FETCH_INTERVAL_S = 0.2
MAP_FETCH_TIMEOUT_S = 2.0
# A late attempt is checked at intervals of its age divided by this, up to MAX_STALL_CHECK_INTERVAL_S.
STALL_CHECK_DIVISOR = 8
MAX_STALL_CHECK_INTERVAL_S = 1.0


def compute_slot(session_id: str) -> int:
    """The same function as the server's, which is part of the API."""
    return xxhash.xxh3_64_intdigest(session_id.encode()) % SLOT_COUNT


def is_confidential(url: str) -> bool:
    """Returns whether requests to `url` are encrypted or stay on this machine."""
    try:
        host = urlsplit(url).hostname or ""
        return url.startswith("https://") or host == "localhost" or ipaddress.ip_address(host).is_loopback
    except ValueError:
        return False


def rotate(endpoints: list[Endpoint], turn: int) -> list[Endpoint]:
    index = turn % max(len(endpoints), 1)
    return endpoints[index:] + endpoints[:index]


class BackgroundTasks(Protocol):
    """The I/O that a router asks for. Both methods return at once."""

    def start_probe(self, endpoint: Endpoint) -> None:
        """Gets /healthz, and passes the result to `Endpoint.finish_probe`."""

    def start_map_fetch(self, source: Endpoint, path: str) -> None:
        """Gets `path` from `source`, and passes the response, if there is one, to `Router.install_map`."""


class Attempt:
    def __init__(self, endpoint: Endpoint, session_id: str | None, is_copy: bool) -> None:
        self.endpoint = endpoint
        self.session_id = session_id
        self.is_copy = is_copy
        # The endpoint's at the start of the attempt.
        self.departure_count = endpoint.departure_count
        self._started_at = time.monotonic()

    def get_check_delay_s(self) -> float:
        """Returns the time until the next call of `Router.check_late_attempt`."""
        age_s = time.monotonic() - self._started_at
        return max(LATE_REPLY_DELAY_S - age_s, min(age_s / STALL_CHECK_DIVISOR, MAX_STALL_CHECK_INTERVAL_S))


class Router:
    def __init__(
        self,
        tasks: BackgroundTasks,
        cluster: ClusterIdentity,
        urls: Sequence[str],
        has_token: bool,
        uses_only_given_urls: bool,
    ) -> None:
        self._has_token = has_token
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"urls must be one or more http:// or https:// URLs, not {urls!r}")
        if self._has_token and not all(map(is_confidential, urls)):
            raise ValueError(f"urls {urls!r} would send the token unencrypted; use https://")
        self._tasks = tasks
        self._cluster = cluster
        self._uses_only_given_urls = uses_only_given_urls
        self._given_endpoints = [Endpoint(url.rstrip("/"), "given", cluster) for url in urls]
        self._turns = itertools.count()
        # Held to change the fields below.
        self._lock = threading.Lock()
        self._next_map_fetch_at = time.monotonic()
        self._map_version = 0
        # By URL: the processes of the last map, and those that replies have named since.
        self._members: dict[str, Endpoint] = {}
        # By slot.
        self._owners: list[Endpoint | None] = [None] * SLOT_COUNT

    def choose_endpoint(self, session_id: str | None) -> Endpoint:
        """If every endpoint is suspected, the given ones take turns."""
        turn = next(self._turns)
        return self._find_usable_endpoint(session_id, turn) or rotate(self._given_endpoints, turn)[0]

    def choose_other_endpoint(self, failed: Endpoint) -> Endpoint:
        """Returns `failed` if no other endpoint is usable, as behind a load balancer."""
        return self._find_usable_endpoint(None, next(self._turns), failed) or failed

    def record_response(self, attempt: Attempt, response: Response) -> None:
        """Raises `TransportError` for a response of another cluster."""
        source = attempt.endpoint
        if not self.verify_response(source, response):
            cause = ValueError(
                "the URL leads to another cluster than this client's; a replaced cluster needs a new client"
            )
            may_have_run = response.is_success or response.parse_problem().outcome == "unknown"
            raise TransportError(source.url, cause, was_connected=may_have_run)
        source.record_reply()
        if attempt.session_id is None or not (owner_url := response.headers.get("quirelog-owner")):
            return
        slot = compute_slot(attempt.session_id)
        if (owner := self._owners[slot]) is None or owner.url != owner_url:
            with self._lock:
                self._owners[slot] = self._members[owner_url] = self._find_or_create_endpoint(source, owner_url)
            self._start_map_fetch_if_due(source)

    def check_late_attempt(self, attempt: Attempt) -> Endpoint | None:
        """Returns the endpoint for another copy, if the attempt's process has stopped replying or has left the cluster.

        Behind a load balancer the process is unknown, so any departure counts. For an attempt that is itself a copy,
        only a departure counts: otherwise a starved cluster would get copy after copy.
        """
        endpoint = attempt.endpoint
        self._start_probe_if_due(endpoint)
        has_departed = endpoint.departure_count != attempt.departure_count
        if has_departed or (endpoint.is_suspected and not attempt.is_copy):
            other = self._find_usable_endpoint(attempt.session_id, next(self._turns), excluded=endpoint)
            if other or has_departed:
                return other or endpoint
        if attempt.session_id is not None and time.monotonic() >= self._next_map_fetch_at:
            self._start_map_fetch_if_due(self.choose_endpoint(None))
        return None

    def install_map(self, source: Endpoint, response: Response) -> None:
        if not self.verify_response(source, response) or not response.is_success:
            return
        slot_map = response.parse_json()
        with self._lock:
            if slot_map["map_version"] <= self._map_version or len(slot_map["owners"]) != SLOT_COUNT:
                return
            endpoints = [self._find_or_create_endpoint(source, url) for url in slot_map["urls"]]
            departed = [endpoint for endpoint in self._members.values() if endpoint not in endpoints]
            self._owners = [None if index is None else endpoints[index] for index in slot_map["owners"]]
            self._members = {endpoint.url: endpoint for endpoint in endpoints}
            self._map_version = slot_map["map_version"]
            for endpoint in departed:
                endpoint.is_suspected = True
            if departed:
                for endpoint in departed + [e for e in self._given_endpoints if e.may_be_load_balancer]:
                    endpoint.departure_count += 1

    def verify_response(self, source: Endpoint, response: Response) -> bool:
        """Returns whether `response` is the cluster's. Otherwise `source` is suspected."""
        if source.is_trusted and self._cluster.adopt_first(response):
            for member in list(self._members.values()):
                member.is_suspected |= not member.is_given
        if is_foreign := self._cluster.is_foreign(source.is_given, source.is_trusted, response):
            source.is_suspected = True
        return not is_foreign

    def _check_usable(self, endpoint: Endpoint) -> bool:
        """Returns whether a new request may go to `endpoint`. A suspected one is probed in the background."""
        is_suspected = endpoint.is_suspected
        if is_suspected:
            self._start_probe_if_due(endpoint)
        return not is_suspected

    def _start_probe_if_due(self, endpoint: Endpoint) -> None:
        if endpoint.try_start_probe():
            self._tasks.start_probe(endpoint)

    def _find_usable_endpoint(
        self, session_id: str | None, turn: int, excluded: Endpoint | None = None
    ) -> Endpoint | None:
        """Prefers the session's owner, then the given URLs in turn, then the other processes."""
        owner = None if session_id is None else self._owners[compute_slot(session_id)]
        if owner and owner is not excluded and self._check_usable(owner):
            return owner
        candidates = rotate(self._given_endpoints, turn) + rotate(list(self._members.values()), turn)
        return next((other for other in candidates if other is not excluded and self._check_usable(other)), None)

    def _find_or_create_endpoint(self, source: Endpoint, url: str) -> Endpoint:
        """`source` is the endpoint that named `url` as a serving process."""
        if endpoint := self._members.get(url) or next((e for e in self._given_endpoints if e.url == url), None):
            endpoint.may_be_load_balancer = False
            return endpoint
        has_same_scheme = url.partition(":")[0] == source.url.partition(":")[0]
        is_allowed = (
            not self._uses_only_given_urls and has_same_scheme and (not self._has_token or is_confidential(url))
        )
        return Endpoint(url, "named" if is_allowed else "forbidden", self._cluster)

    def _start_map_fetch_if_due(self, source: Endpoint) -> None:
        """Fetches may overlap, because a load balancer may have sent the previous one to a silent process."""
        with self._lock:
            if time.monotonic() < self._next_map_fetch_at:
                return
            self._next_map_fetch_at = time.monotonic() + MAP_FETCH_INTERVAL_S
        # After an error, the next outdated owner or late request starts another fetch.
        self._tasks.start_map_fetch(source, f"/v1/slots?known_version={self._map_version}")
