"""The steps that a workflow has in progress, and the commands that announce them."""

import asyncio
import decimal
import json
from collections import deque
from collections.abc import Callable
from contextvars import Context as Variables
from contextvars import ContextVar, copy_context
from dataclasses import dataclass
from threading import get_ident
from typing import Any, TypeAlias

from ..messages import EncodedStatement
from ..payloads import PayloadCodec
from .argument_copy import copy_arguments
from .await_check import AwaitCheck
from .errors import Defect
from .event_loop import WorkflowLoop
from .variable_watch import VariableWatch

Command: TypeAlias = dict[str, Any]
StepKey: TypeAlias = tuple[str, str, int]
"""The kind, name and occurrence."""

# The SDK's own markers. A workflow that 0.4.0 began has none, and is replayed with the values that it had.
_DECODING_MARKER = "quirelog:decoding"
_DECIMAL_CONTEXT_MARKER = "quirelog:decimal_context"
_SUSPENSION_MARKER = "quirelog:unread_waits"

_UNCANCELLABLE_KINDS = ("time", "random")
_CANCELLATION = {"Err": {"kind": "cancelled", "message": "the workflow was cancelled"}}


@dataclass(slots=True)
class StepBody:
    """The function of a `transact` or `run` step. It runs outside the workflow's event loop."""

    function: Callable[..., Any]
    arguments: tuple[Any, ...]
    result_codec: PayloadCodec
    variables: VariableWatch
    context_variables: Variables
    """Those of the task that began the step."""
    decimal_context: decimal.Context
    timeout_s: float = 0

    def create_call_variables(self, step: "Step") -> Variables:
        """Returns the context variables for one call: the worker's, overridden by the workflow's."""
        variables = copy_context()
        variables.run(self._set_variables, step)
        return variables

    def _set_variables(self, step: "Step") -> None:
        for variable, value in self.context_variables.items():
            variable.set(value)
        decimal.setcontext(self.decimal_context.copy())
        enclosing_step.set(step)

    def call_function(self, first_argument: object) -> Any:
        """For the only call of the function, which may change the arguments."""
        return self.function(first_argument, *self.arguments)

    def call_with_copies(self, first_argument: object) -> Any:
        return self.function(first_argument, *copy_arguments(self.arguments))


@dataclass(slots=True, eq=False)
class Step:
    key: StepKey
    id: dict[str, Any]
    future: asyncio.Future[Any]
    """Its result is the outcome. Two steps share one if the first to end drops the other."""
    body: StepBody | list[EncodedStatement] | None
    is_ended: bool = False
    is_abandoned: bool = False
    """Whether it is a wait that only a failed `gather` reads."""
    is_suspended: bool = False

    def takes_signal(self) -> bool:
        return self.key[0] in ("signal", "signal_check")

    def encode_result(self, value: object) -> str:
        """Raises `Defect` for a result of the step's function that would come back as another."""
        assert isinstance(self.body, StepBody)
        try:
            return self.body.result_codec.encode_result(value).decode()
        except Exception as error:  # A validator can raise any.
            raise Defect(f"{self}: its result cannot be stored: {error}") from error

    def __str__(self) -> str:
        kind, name, occurrence = self.key
        description = f"{kind} {json.dumps(name, ensure_ascii=False)}"
        return f"{description} (occurrence {occurrence + 1})" if occurrence else description


enclosing_step: ContextVar[Step] = ContextVar("enclosing_step")
"""Set while a `StepBody` runs."""


def get_step_key(step_id: dict[str, Any]) -> StepKey:
    return step_id["kind"], step_id["name"], step_id["occurrence"]


class StepTable:
    def __init__(self, variables: VariableWatch) -> None:
        self.variables = variables
        self.loop = WorkflowLoop()  # type: ignore[abstract]
        self.commands: list[Command] = []
        self.steps_by_key: dict[StepKey, Step] = {}
        """In the order of their starts."""
        self.transact_steps: deque[Step] = deque()
        """In the same order. It may still have some that have ended."""
        self.withdrawn_run_steps: list[Step] = []
        """Those that were dropped or cancelled, whose attempts the worker has yet to cancel."""
        self.is_replay = False
        self.recorded_versions: dict[StepKey, int] = {}
        """Those of the current activation."""
        self._returned_versions: dict[tuple[str, int], int] = {}
        self._passed_sdk_markers: set[str] = set()
        self._step_decimal_context: decimal.Context | None = None
        """Replaces the workflow's own."""
        self._occurrence_counts: dict[tuple[str, str], int] = {}
        self._deferral_count = 0
        self._changed_waits: list[Step] = []
        """Those whose `is_suspended` may differ from `is_abandoned`."""
        self._unread_signals_by_name: dict[str, Step] = {}
        """Those that abandoned waits have taken before `_SUSPENSION_MARKER`."""
        self.awaits = AwaitCheck()

    def check_caller(self, description: str) -> None:
        if get_ident() != self.loop.thread_id:
            step = enclosing_step.get(None)
            caller = f"inside {step}" if step else "outside the workflow's tasks"
            self.loop.raise_defect(f"only workflow code can take steps, but {description} began {caller}")

    def _create_key(self, kind: str, name: str) -> StepKey:
        if not isinstance(name, str):
            raise TypeError(f"the name of a {kind} step must be a str, not {name!r}")
        if not name.isascii():
            # A lone surrogate must fail in the workflow's code, and not when the worker encodes its message.
            name.encode()
        if get_ident() != self.loop.thread_id:
            self.check_caller(f'{kind} "{name}"')
        occurrence = self._occurrence_counts.get((kind, name), 0)
        self._occurrence_counts[kind, name] = occurrence + 1
        return kind, name, occurrence

    def start_step(
        self,
        kind: str,
        name: str,
        request: dict[str, Any],
        argument_hash: int | None = None,
        body: StepBody | list[EncodedStatement] | None = None,
        future: asyncio.Future[Any] | None = None,
    ) -> Step:
        """The caller must call `drop_step` when it stops waiting."""
        key = self._create_key(kind, name)
        step_id = {"kind": kind, "name": name, "occurrence": key[2]}
        step = self.steps_by_key[key] = Step(key, step_id, future or self.loop.create_step_future(), body)
        command: Command = {"type": "start", "step": step_id, "request": request}
        if argument_hash is not None:
            command["argument_hash"] = argument_hash
        self.commands.append(command)
        if isinstance(body, StepBody):
            self.variables.add_step(step, body.function, command)
        if kind == "transact":
            self.transact_steps.append(step)
        return step

    def drop_step(self, step: Step) -> None:
        """It has no effect on a step that has ended."""
        if self.steps_by_key.pop(step.key, None):
            self.commands.append({"type": "drop", "step": step.id})
            if step.key[0] == "run":
                self.withdrawn_run_steps.append(step)

    def end_step(self, key: StepKey, outcome: dict[str, Any]) -> None:
        if step := self.steps_by_key.pop(key, None):
            step.is_ended = True
            if step.is_abandoned and "Ok" in outcome and (key[0] == "signal" or outcome["Ok"].strip()[1:-1].strip()):
                self._unread_signals_by_name[key[1]] = step
            if not step.future.done():
                step.future.set_result(outcome)

    def suspend_abandoned_waits(self) -> None:
        """Suspends each wait that was passed directly to a `gather` that has failed, unless other code awaits its task."""
        for task in self.loop.changed_waits:
            coroutine: Any = task.get_coro()
            if not task.done() and coroutine.cr_suspended:
                step = coroutine.cr_frame.f_locals["step"]
                step.is_abandoned = task.is_abandoned
                self._changed_waits.append(step)
        self.loop.changed_waits.clear()
        if self.is_replay and _SUSPENSION_MARKER not in self._passed_sdk_markers:
            return
        for step in self._changed_waits:
            if step.key in self.steps_by_key and step.is_suspended != step.is_abandoned:
                self._pass_sdk_marker(_SUSPENSION_MARKER)
                step.is_suspended = step.is_abandoned
                self.commands.append({"type": "suspend" if step.is_suspended else "resume", "step": step.id})
        self._changed_waits.clear()

    def take_missed_signal(self, continues_as_new: bool) -> str | None:
        """Returns the reason to pause if a wait or the next run misses an abandoned wait's signal. Reports each one once."""
        reason = None
        for name, signal in list(self._unread_signals_by_name.items()):
            waits = (step for step in self.steps_by_key.values() if step.takes_signal() and not step.is_abandoned)
            reader = "the next run" if continues_as_new else next((step for step in waits if step.key[1] == name), None)
            if reader is not None:
                del self._unread_signals_by_name[name]
                reason = (
                    f"{signal} was taken by a wait of an asyncio.gather that had failed, so {reader} would miss it; "
                    "create a task for that wait, keep it and await it again"
                )
        return reason

    def cancel_steps(self) -> None:
        self.withdrawn_run_steps += [step for key, step in self.steps_by_key.items() if key[0] == "run"]
        for key in [key for key in self.steps_by_key if key[0] not in _UNCANCELLABLE_KINDS]:
            self.end_step(key, _CANCELLATION)

    def clear(self) -> None:
        """Breaks the reference cycles through the steps' functions."""
        self.steps_by_key.clear()
        self.transact_steps.clear()
        self.withdrawn_run_steps.clear()
        self.commands.clear()
        self.loop.changed_waits.clear()
        self._changed_waits.clear()
        self._unread_signals_by_name.clear()

    def pass_marker(self, name: str, current_version: int) -> int:
        key = self._create_key("version", name)
        version = self.recorded_versions.pop(key, None)
        if version is None and self.is_replay:
            self._returned_versions.setdefault((name, current_version), 0)
            return 0
        if version is None:
            version = self._returned_versions.get((name, current_version), current_version)
        self._returned_versions[name, current_version] = version
        step_id = {"kind": "version", "name": name, "occurrence": key[2]}
        self.commands.append({"type": "pass_marker", "step": step_id, "version": version})
        return version

    def pass_recorded_sdk_markers(self) -> None:
        """The code of a later build may no longer need them."""
        for name in (_DECODING_MARKER, _DECIMAL_CONTEXT_MARKER, _SUSPENSION_MARKER):
            if ("version", name, 0) in self.recorded_versions:
                self._pass_sdk_marker(name)

    def _pass_sdk_marker(self, name: str) -> bool:
        """Returns False in the replay of a part that did not pass it. A run records it once."""
        if name not in self._passed_sdk_markers:
            if self.recorded_versions.pop(("version", name, 0), None) is None and self.is_replay:
                return False
            self._passed_sdk_markers.add(name)
            step_id = {"kind": "version", "name": name, "occurrence": 0}
            self.commands.append({"type": "pass_marker", "step": step_id, "version": 1})
        return True

    def decode_value(self, codec: PayloadCodec, text: str) -> Any:
        return codec.decode(text, self._pass_decoding_marker)

    def _pass_decoding_marker(self) -> bool:
        return self._pass_sdk_marker(_DECODING_MARKER)

    def install_decimal_context(self, worker_context: decimal.Context) -> None:
        """Call it in the workflow's first task."""
        if self._pass_sdk_marker(_DECIMAL_CONTEXT_MARKER):
            decimal.setcontext(worker_context.copy())
        else:
            self._step_decimal_context = worker_context

    def copy_decimal_context(self) -> decimal.Context:
        """For a step that the current task begins."""
        return (self._step_decimal_context or decimal.getcontext()).copy()

    def add_cancellation_deferrals(self, count: int) -> None:
        self._deferral_count += count
        self.commands.append({"type": "defer_cancellation", "is_deferred": self._deferral_count > 0})
