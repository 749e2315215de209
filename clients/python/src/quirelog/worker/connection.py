"""A worker's stream to one serving process, and the runs that it holds."""

import time
from collections.abc import Iterator
from functools import partial
from typing import TYPE_CHECKING, Any

from ..aio.stream import AsyncStream
from ..messages import EncodedStatement
from ..workflow.instance import WorkflowInstance
from .protocol import ServerMessage, decode_message, encode_message
from .run import Run

if TYPE_CHECKING:
    from .worker import Worker

REPLAY_PING_INTERVAL_S = 0.1


class Connection:
    def __init__(self, worker: "Worker", url: str) -> None:
        self._url = url
        self._worker = worker
        self.attempts = worker.attempts
        self.threads = worker.threads
        self.runs: dict[int, Run] = {}
        self.is_welcomed = False
        self._is_draining = False
        self._stream: AsyncStream | None = None

    async def serve(self) -> Exception:
        """Returns once the stream has ended, with the cause."""
        stream = self._stream = await self._worker.client.open_worker_stream(self._url, self._handle_message)
        try:
            if self._is_draining:
                stream.close()
            self.send_message(self._worker.hello)
            return await stream.wait_closed()
        finally:
            stream.close()
            self._stream = None
            self._worker.isolation_lock.release_all(self)
            for run in list(self.runs.values()):
                run.evict(keeps_attempts=True)

    def request_drain(self) -> None:
        self._is_draining = True
        self.send_message({"type": "drain"})

    def send_ping(self) -> None:
        if self._stream:
            self._stream.send_ping()

    def ping_between(self, activations: list[dict[str, Any]]) -> Iterator[dict[str, Any]]:
        """The activations of a replay run without a pass of the event loop, which would send the streams' pings."""
        ping_time = time.monotonic()
        for activation in activations:
            if time.monotonic() - ping_time >= REPLAY_PING_INTERVAL_S:
                ping_time = time.monotonic()
                self._worker.send_pings()
            yield activation

    def send_message(self, message: dict[str, Any], statements: list[EncodedStatement] | None = None) -> None:
        """Raises `ValueError` for a message that exceeds the stream's limit."""
        if self._stream:
            self._stream.send_worker_message(encode_message(message), statements)

    def _handle_message(self, body: bytes) -> None:
        message = decode_message(body)
        if (run_id := message.run_id) is None:
            return self._handle_stream_message(message)
        if (run := self.runs.get(run_id)) is None:
            if (fields := message.run) is None:
                return
            definition = self._worker.definitions[fields.workflow_name]
            instance = WorkflowInstance(
                definition,
                fields.session_id,
                fields.workflow_id,
                fields.input,
                message.is_short,
                self._worker.decimal_context,
                self._worker.checks_thoroughly,
            )
            run = self.runs[run_id] = Run(self, run_id, instance)
        match message.type:
            case "activate":
                run.activate(message.activations, message.is_live)
            case "statement_results":
                run.handle_statement_results(message)
            case "start_attempt":
                run.start_attempt(message)
            case "evict":
                run.evict(message.keeps_attempts)

    def _handle_stream_message(self, message: ServerMessage) -> None:
        match message.type:
            case "welcome":
                self.is_welcomed = True
                self._worker.record_connection(self._url)
            case "acquire_isolation":
                grant = partial(self.send_message, {"type": "isolation_acquired", "lock_id": message.lock_id})
                self._worker.isolation_lock.acquire(self, message.lock_id, grant)
            case "release_isolation":
                self._worker.isolation_lock.release(self, message.lock_id)
            case "drained" if self._stream:
                self._stream.close()
