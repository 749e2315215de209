"""Chooses the serving process for an attempt, and tells when an attempt has stalled.

The slot map only saves a hop: any process forwards a request to the owner. So no request waits for the map, or for the
probe of an owner's URL. Until both have succeeded it goes to a given URL.
"""

import ipaddress
import itertools
import threading
import time
from collections.abc import Sequence

import httpx
import xxhash

from .background import run_in_background
from .endpoint import Endpoint

SLOT_COUNT = 16_384
MAP_FETCH_INTERVAL_S = 0.2
MAP_FETCH_TIMEOUT_S = 2.0


def compute_slot(session_id: str) -> int:
    """The same function as the server's, which is part of the API."""
    return xxhash.xxh3_64_intdigest(session_id.encode()) % SLOT_COUNT


def is_confidential(url: str) -> bool:
    """Returns whether requests to `url` are encrypted or stay on this machine."""
    try:
        host = httpx.URL(url).host
        return url.startswith("https://") or host == "localhost" or ipaddress.ip_address(host).is_loopback
    except (ValueError, httpx.InvalidURL):
        return False


def rotate(endpoints: list[Endpoint], turn: int) -> list[Endpoint]:
    index = turn % max(len(endpoints), 1)
    return endpoints[index:] + endpoints[:index]


class Router:
    def __init__(self, http: httpx.Client, urls: Sequence[str], uses_only_given_urls: bool) -> None:
        self._has_token = "Authorization" in http.headers
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"urls must be one or more http:// or https:// URLs, not {urls!r}")
        if self._has_token and not all(map(is_confidential, urls)):
            raise ValueError(f"urls {urls!r} would send the token unencrypted; use https://")
        self._http = http
        self._uses_only_given_urls = uses_only_given_urls
        self._given_endpoints = [Endpoint(url.rstrip("/"), "given", http) for url in urls]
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

    def record_owner(self, source: Endpoint, session_id: str, owner_url: str) -> None:
        """Notes that a reply from `source` named `owner_url` as the session's owner."""
        slot = compute_slot(session_id)
        if (owner := self._owners[slot]) is None or owner.url != owner_url:
            with self._lock:
                self._owners[slot] = self._members[owner_url] = self._find_or_create_endpoint(source, owner_url)
            self._start_map_fetch_if_due(source)

    def check_late_attempt(
        self, endpoint: Endpoint, session_id: str | None, departure_count: int, is_copy: bool
    ) -> Endpoint | None:
        """Returns the endpoint for another copy, if the attempt's process has stopped replying or has left the cluster.

        `departure_count` is the endpoint's at the start of the attempt. Behind a load balancer the process is unknown,
        so any departure counts. For an attempt that is itself a copy, only a departure counts: otherwise a starved
        cluster would get copy after copy.
        """
        endpoint.start_probe_if_due()
        has_departed = endpoint.departure_count != departure_count
        if has_departed or (endpoint.is_suspected and not is_copy):
            other = self._find_usable_endpoint(session_id, next(self._turns), excluded=endpoint)
            if other or has_departed:
                return other or endpoint
        if session_id is not None and time.monotonic() >= self._next_map_fetch_at:
            self._start_map_fetch_if_due(self.choose_endpoint(None))
        return None

    def _find_usable_endpoint(
        self, session_id: str | None, turn: int, excluded: Endpoint | None = None
    ) -> Endpoint | None:
        """Prefers the session's owner, then the given URLs in turn, then the other processes."""
        owner = None if session_id is None else self._owners[compute_slot(session_id)]
        if owner and owner is not excluded and owner.check_usable():
            return owner
        candidates = rotate(self._given_endpoints, turn) + rotate(list(self._members.values()), turn)
        return next((endpoint for endpoint in candidates if endpoint is not excluded and endpoint.check_usable()), None)

    def _find_or_create_endpoint(self, source: Endpoint, url: str) -> Endpoint:
        """`source` is the endpoint that named `url` as a serving process."""
        if endpoint := self._members.get(url) or next((e for e in self._given_endpoints if e.url == url), None):
            endpoint.may_be_load_balancer = False
            return endpoint
        has_same_scheme = url.partition(":")[0] == source.url.partition(":")[0]
        is_allowed = (
            not self._uses_only_given_urls and has_same_scheme and (not self._has_token or is_confidential(url))
        )
        return Endpoint(url, "named" if is_allowed else "forbidden", self._http)

    def _start_map_fetch_if_due(self, source: Endpoint) -> None:
        """Fetches may overlap, because a load balancer may have sent the previous one to a silent process."""
        with self._lock:
            if time.monotonic() < self._next_map_fetch_at:
                return
            self._next_map_fetch_at = time.monotonic() + MAP_FETCH_INTERVAL_S
        # After an error, the next outdated owner or late request starts another fetch.
        run_in_background(lambda: self._fetch_map(source))

    def _fetch_map(self, source: Endpoint) -> None:
        url = f"{source.url}/v1/slots?known_version={self._map_version}"
        slot_map = self._http.get(url, timeout=MAP_FETCH_TIMEOUT_S).raise_for_status().json()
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
