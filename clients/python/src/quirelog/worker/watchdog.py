"""Interrupts code that blocks the worker's event loop, so that it costs one workflow and not the worker.

A thread notices that the loop has stopped, and signals the main thread. The handler runs inside the blocking code, so it
can raise an exception there without a race. It counts signals and not time: a pause of the process, a long garbage
collection or a starved thread each count once.
"""

import asyncio
import signal
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from types import FrameType

from ..workflow.event_loop import WorkflowLoop
from ..workflow.steps import enclosing_step

TICK_S = 0.1
# The handler pings meanwhile. So code that is only slow, such as the start of 10,000 tasks, does not lose the streams.
MAX_WORKFLOW_TICK_COUNT = 50
# The streams are lost by then: a step's function can be inside a write to one, so the handler does not ping.
# The exception only brings the worker back.
MAX_STEP_TICK_COUNT = 100
# It is ignored by default, and hardly any program handles it.
_SIGNAL = signal.SIGURG


class _Watchdog:
    def __init__(self, send_pings: Callable[[], None]) -> None:
        self._send_pings = send_pings
        self._loop = asyncio.get_running_loop()
        self._is_loop_alive = True
        self._reply_count = 0
        self._blocker: object = None
        self._tick_count = 0
        self.stop_event = threading.Event()

    def watch_loop(self) -> None:
        main_thread_id = threading.main_thread().ident or 0
        while not self.stop_event.wait(TICK_S):
            if self._is_loop_alive:
                self._is_loop_alive = False
                self._loop.call_soon_threadsafe(self._record_reply)
            else:
                signal.pthread_kill(main_thread_id, _SIGNAL)

    def _record_reply(self) -> None:
        self._is_loop_alive = True
        self._reply_count += 1

    def handle_signal(self, signal_number: int, frame: FrameType | None) -> None:
        loop, step = asyncio._get_running_loop(), enclosing_step.get(None)
        blocker = (id(loop), loop.turn_count if isinstance(loop, WorkflowLoop) else id(step), self._reply_count)
        self._tick_count = self._tick_count + 1 if blocker == self._blocker else 1
        self._blocker = blocker
        if isinstance(loop, WorkflowLoop):
            self._send_pings()
        # A debugger has stopped the code, or an exception would leave a module half imported.
        modules = (caller.f_globals.get("__name__") for caller, _ in traceback.walk_stack(frame or sys._getframe()))
        if any(name in ("bdb", "importlib._bootstrap") for name in modules):
            self._tick_count = 0
        elif isinstance(loop, WorkflowLoop) and self._tick_count >= MAX_WORKFLOW_TICK_COUNT:
            loop.raise_defect(f"workflow code ran for {MAX_WORKFLOW_TICK_COUNT * TICK_S:g} s without awaiting a step")
        elif step is not None and self._tick_count >= MAX_STEP_TICK_COUNT:
            raise TimeoutError(
                f"{step} blocked the worker's event loop for {MAX_STEP_TICK_COUNT * TICK_S:g} s; "
                "define a function that blocks with `def`, which runs on a thread"
            )


@contextmanager
def run_watchdog(send_pings: Callable[[], None]) -> Iterator[None]:
    """Call it on the main thread, with the loop running."""
    watchdog = _Watchdog(send_pings)
    previous_handler = signal.signal(_SIGNAL, watchdog.handle_signal)
    thread = threading.Thread(target=watchdog.watch_loop, name="quirelog-watchdog", daemon=True)
    thread.start()
    try:
        yield
    finally:
        watchdog.stop_event.set()
        thread.join()
        signal.signal(_SIGNAL, previous_handler)
