"""Decides whether an attempt uses a stream or HTTP. This module does no I/O."""

import time

from .backoff import Backoff
from .messages import Request

# Leaves room for the message's own fields.
MAX_STREAM_REQUEST_BYTES = 250 << 10
INITIAL_REOPEN_DELAY_S = 0.1
MAX_REOPEN_DELAY_S = 30.0


class StreamPolicy:
    def __init__(self, uses_stream: bool) -> None:
        self._uses_stream = uses_stream
        # By URL, while its last handshake has failed: when to try the next.
        self._failures: dict[str, tuple[float, Backoff]] = {}

    def allows_request(self, request: Request) -> bool:
        return self._uses_stream and not request.needs_http and request.size_bytes <= MAX_STREAM_REQUEST_BYTES

    def allows_handshake(self, url: str) -> bool:
        failure = self._failures.get(url)
        return failure is None or time.monotonic() >= failure[0]

    def record_handshake(self, url: str, has_succeeded: bool) -> None:
        if has_succeeded:
            self._failures.pop(url, None)
        else:
            _, backoff = self._failures.get(url) or (0, Backoff(INITIAL_REOPEN_DELAY_S, MAX_REOPEN_DELAY_S))
            self._failures[url] = (time.monotonic() + backoff.take_delay_s(), backoff)
