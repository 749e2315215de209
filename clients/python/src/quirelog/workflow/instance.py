"""One run of a workflow: turns activations into turns of its event loop, and returns what its code did as commands."""

import decimal
from collections.abc import Iterable
from contextvars import Context as Variables
from inspect import unwrap
from typing import Any

from .context import Context
from .definition import WorkflowDefinition
from .errors import (
    WorkflowError,
    describe_exception,
    encode_error,
    select_error,
    truncate_message,
)
from .steps import Command, Step, StepTable, get_step_key
from .variable_watch import VariableWatch

_WAIT_METHODS = (unwrap(Context.wait_for_signal).__code__, unwrap(Context.try_take_signal).__code__)


class WorkflowInstance:
    def __init__(
        self,
        definition: WorkflowDefinition[Any, Any],
        session_id: str,
        workflow_id: str,
        input_json: str,
        is_short: bool = False,
        decimal_context: decimal.Context | None = None,
        checks_thoroughly: bool = False,
    ) -> None:
        """`decimal_context` is that of the worker, unless it is the default."""
        self.is_short = is_short
        """Such a run commits whole or not at all, so it is never replayed."""
        self._definition = definition
        self._input_json = input_json
        self._decimal_context = decimal_context
        self._steps = StepTable(
            VariableWatch(definition.outer_values, may_be_replayed=not is_short, is_thorough=checks_thoroughly)
        )
        self._steps.loop.wait_methods = _WAIT_METHODS
        self._context = Context(session_id, workflow_id, self._steps, definition)
        self.has_exited = False
        """Whether an answer has ended the run."""

    def activate(self, activations: Iterable[dict[str, Any]]) -> list[list[Command]]:
        """Runs the code after each activation until all of it waits, and returns the commands of each."""
        return self._steps.loop.run_function(list, map(self._answer_activation, activations))

    def _answer_activation(self, activation: dict[str, Any]) -> list[Command]:
        if self.has_exited:
            return []
        steps = self._steps
        steps.is_replay, steps.loop.time_ms = activation["is_replay"], activation["time_ms"]
        if (markers := activation.get("markers", ())) or steps.recorded_versions:
            steps.recorded_versions = {get_step_key(marker["step"]): marker["version"] for marker in markers}
            steps.pass_recorded_sdk_markers()
        steps.variables.begin_turn()
        self._run_job(activation["job"])
        steps.variables.end_turn()
        if steps.variables.mistake:
            # It replaces an output, which may depend on the change.
            steps.loop.exit_command = {"type": "pause", "reason": steps.variables.mistake}
        commands, self._steps.commands = self._steps.commands, []
        if (exit_command := self._steps.loop.exit_command) is None:
            return commands
        self.has_exited = True
        if exit_command["type"] == "pause":
            return [{"type": "pause", "reason": truncate_message(exit_command["reason"])}]
        return [*commands, exit_command]

    def get_step(self, step_id: dict[str, Any]) -> Step | None:
        """Returns the step if it is in progress."""
        return self._steps.steps_by_key.get(get_step_key(step_id))

    def is_in_progress(self, step: Step) -> bool:
        return step.key in self._steps.steps_by_key

    def find_oldest_transact_step(self) -> Step | None:
        steps = self._steps.transact_steps
        while steps and not self.is_in_progress(steps[0]):
            steps.popleft()
        return steps[0] if steps else None

    def take_withdrawn_steps(self) -> list[Step]:
        """Returns the `run` steps that have been dropped or cancelled since the last call."""
        steps, self._steps.withdrawn_run_steps = self._steps.withdrawn_run_steps, []
        return steps

    def get_time_ms(self) -> int:
        """Returns the time of the last activation."""
        return self._steps.loop.time_ms

    def get_pause_reason(self) -> str | None:
        exit_command = self._steps.loop.exit_command
        return exit_command and exit_command.get("reason")  # type: ignore[return-value]

    def evict(self) -> None:
        """Frees the coroutines. Their `finally` blocks run, but take no step. No attempt whose result counts may be running."""
        self._steps.loop.pause("the workflow was evicted")
        self._steps.is_replay = True
        self._steps.loop.evict()
        # This releases the functions of the steps that those blocks have begun.
        self._steps.variables.end_turn()
        self._steps.awaits.close_coroutines()
        self._steps.clear()

    def _run_job(self, job: dict[str, Any]) -> None:
        loop = self._steps.loop
        match job["type"]:
            case "deliver":
                self._steps.end_step(get_step_key(job["step"]), job["outcome"])
            case "start":
                # The worker's own context variables would differ between replays.
                loop.start_task(self._run_function(), None, Variables())
            case "cancel":
                self._steps.cancel_steps()
            case job_type:
                raise ValueError(f"unknown job type {job_type!r}")
        loop.run_until_idle()
        if reason := self._steps.awaits.find_dropped_call():
            loop.pause(reason)
        self._check_losers()
        if loop.exit_command is None and all(step.is_suspended for step in reversed(self._steps.steps_by_key.values())):
            loop.pause("the code waits for something that is not a step, and no step is in progress")

    def _check_losers(self) -> None:
        steps, loop = self._steps, self._steps.loop
        if loop.exit_command is None:
            steps.suspend_abandoned_waits()
        exit_type = loop.exit_command and loop.exit_command["type"]
        reason = steps.take_missed_signal(exit_type == "continue_as_new")
        # A journal that continues past a missed signal is one of 0.4.0, which must still replay.
        if reason and not steps.is_replay and exit_type != "pause":
            loop.exit_command = {"type": "pause", "reason": reason}

    async def _run_function(self) -> None:
        loop = self._steps.loop
        if self._decimal_context:
            self._steps.install_decimal_context(self._decimal_context)
        try:
            workflow_input = self._steps.decode_value(self._definition.input_codec, self._input_json)
        except Exception as error:  # noqa: BLE001 - a validator can raise any
            return loop.pause(f"invalid workflow input: {error}")
        self._input_json = ""
        try:
            outcome = self._encode_output(await self._definition(self._context, workflow_input))
            if reason := self._steps.awaits.find_unstarted_call(loop) or loop.find_unretrieved_bug():
                loop.pause(reason)
            loop.set_exit({"type": "finish", "outcome": outcome})
        except BaseException as error:  # noqa: BLE001 - it becomes the workflow's outcome
            if loop.exit_command is None:
                self._exit_with_error(select_error(error))

    def _exit_with_error(self, error: BaseException) -> None:
        if isinstance(error, WorkflowError):
            self._steps.loop.set_exit({"type": "finish", "outcome": encode_error(error)})
        else:
            self._steps.loop.pause(describe_exception(error))

    def _encode_output(self, output: object) -> dict[str, Any]:
        try:
            output_json = self._definition.encode_output(output)
        except Exception as error:  # noqa: BLE001 - a validator can raise any
            self._steps.loop.pause(f"the output cannot be stored: {error}")
            return {}
        return {"Ok": output_json.decode()}
