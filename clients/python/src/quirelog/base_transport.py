"""What the blocking and the async transport share."""

import ssl
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from concurrent.futures import Future
from functools import partial
from typing import TYPE_CHECKING

from .cluster_identity import ClusterIdentity
from .endpoint import PROBE_TIMEOUT_S, Endpoint
from .messages import Request, Response
from .process import get_process_token
from .retries import Call, RetryPolicy
from .router import MAP_FETCH_TIMEOUT_S, BackgroundTasks, Router, compute_slot
from .sequences import FETCH_ATTEMPT_COUNT, SEQUENCES_PATH, ShardSequences
from .stream_policy import StreamPolicy
from .throttle import Permit, Targets, Throttle, get_refusal_scope
from .values import parse_payload

if TYPE_CHECKING:
    import asyncio

# Kept from the garbage collector, which would remove the parent's sockets from the epoll instance that both share.
_inherited_states: list[object] = []


def has_succeeded(future: "Future[Response] | asyncio.Future[Response]") -> bool:
    return future.done() and future.exception() is None and future.result().is_success


class BaseTransport(BackgroundTasks, ABC):
    def __init__(
        self,
        urls: Sequence[str],
        policy: RetryPolicy,
        tls_context: ssl.SSLContext,
        uses_only_given_urls: bool,
        uses_decimals: bool,
        uses_stream: bool,
    ) -> None:
        self._stream_policy = StreamPolicy(uses_stream)
        self.parse_payload = partial(parse_payload, uses_decimals=uses_decimals)
        self.policy = policy
        self._tls_context = tls_context
        self._cluster = ClusterIdentity()
        self._sequences = ShardSequences()
        has_token = "authorization" in policy.headers
        self._create_router = partial(Router, self, self._cluster, list(urls), has_token, uses_only_given_urls)
        self._router = self._create_router()
        self._throttle = Throttle()
        self._create_pool(tls_context)
        self._process_token = get_process_token()

    @abstractmethod
    def _create_pool(self, tls_context: ssl.SSLContext) -> None: ...

    def _reset_if_forked(self) -> None:
        """A connection that two processes share gives either one the other's reply, and a lock may be inherited held."""
        if (process_token := get_process_token()) != self._process_token:
            _inherited_states.append(dict(vars(self)))
            self._router = self._create_router()
            self._throttle = Throttle()
            self._create_pool(self._tls_context)
            self._process_token = process_token

    def _renew_permit(self, call: Call, endpoint: Endpoint) -> Permit | None:
        """Returns None unless the next attempt must request slots in the throttle."""
        call.release_permit()
        if self._throttle.windows and call.session_id is not None:
            call.permit = self._throttle.create_permit(self._compute_targets(endpoint, call.session_id))
        return call.permit

    def _replace_suspected_endpoint(self, call: Call, endpoint: Endpoint) -> Endpoint:
        """Call after a wait in the throttle, during which the process may have stopped replying."""
        if endpoint.is_suspected and (other := self._router.choose_endpoint(call.session_id)) is not endpoint:
            self._renew_permit(call, other)
            return other
        return endpoint

    def _adjust_throttle(self, call: Call, endpoint: Endpoint, response: Response) -> None:
        if (scope := get_refusal_scope(response)) and call.session_id is not None:
            self._throttle.record_refusal(self._compute_targets(endpoint, call.session_id), scope)
        if call.permit:
            call.permit.record_reply(scope)

    def _compute_targets(self, endpoint: Endpoint, session_id: str) -> Targets:
        return endpoint.url, self._sequences.compute_shard(compute_slot(session_id)), session_id

    def _start_sequence_fetch_if_due(self, call: Call) -> Request | None:
        if not call.needs_recent_sequence or (timeout_s := self._sequences.start_fetch_if_due()) is None:
            return None
        return self._cluster.add_header(Request("GET", SEQUENCES_PATH, timeout_s, self.policy.headers))

    def _iterate_sequence_sources(self, source: Endpoint) -> Iterator[Endpoint]:
        """Yields an endpoint for each attempt. The caller stops iterating once `_accept_sequences` returns true."""
        for _ in range(FETCH_ATTEMPT_COUNT):
            yield source
            source = self._router.choose_other_endpoint(source)
        self._sequences.finish_fetch(None)

    def _accept_sequences(self, source: Endpoint, response: Response) -> bool:
        if is_accepted := self._router.verify_response(source, response) and response.is_success:
            self._sequences.finish_fetch(response)
        return is_accepted

    def _build_probe_request(self) -> Request:
        return self._cluster.add_header(Request("GET", "/healthz", PROBE_TIMEOUT_S, self.policy.headers))

    def _build_map_request(self, path: str) -> Request:
        return self._cluster.add_header(Request("GET", path, MAP_FETCH_TIMEOUT_S, self.policy.headers))
