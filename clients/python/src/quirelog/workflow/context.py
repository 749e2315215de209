"""The steps that a workflow function can take."""

from collections.abc import Awaitable, Callable, Coroutine, Iterator
from contextlib import contextmanager
from contextvars import copy_context
from datetime import datetime, timedelta
from typing import Any, NoReturn, TypeVar, TypeVarTuple, overload
from uuid import UUID

from ..payloads import PayloadCodec, PayloadError, encode_unchecked, get_codec
from ..transaction import AsyncTransaction, Transaction
from ..values import Result, Statement, decode_results, encode_statement
from .annotations import get_annotation_codec
from .argument_copy import copy_arguments
from .argument_hash import hash_arguments, hash_json
from .await_check import check_awaited
from .definition import WorkflowDefinition
from .errors import Defect, NotRunError, WorkflowError, decode_error
from .options import Attempt, RetryPolicy, Schedule, Signal, convert_to_ms, format_time
from .steps import Step, StepBody, StepTable

T = TypeVar("T")
InputT = TypeVar("InputT")
Arguments = TypeVarTuple("Arguments")

MAX_MESSAGE_BYTES = 1 << 20

_DEFAULT_POLICY = RetryPolicy()
_TRANSACT_REQUEST = {"type": "transact"}
_PLAIN_CODEC = get_codec(Any)


class Context:
    """A workflow's access to its session and to the outside world. Each async method is a journaled step.

    A step starts when it is first awaited. Steps are matched to the journal by kind, name and occurrence, so a loop may
    reuse a name. A step that fails raises a `WorkflowError`.
    """

    def __init__(
        self,
        session_id: str,
        workflow_id: str,
        steps: StepTable,
        definition: WorkflowDefinition[Any, Any],
        creates_sessions: bool = False,
    ) -> None:
        self.session_id = session_id
        self.workflow_id = workflow_id
        self._steps = steps
        self._definition = definition
        self._creates_sessions = creates_sessions

    @property
    def is_replaying(self) -> bool:
        """Whether this code has run before. Use it only to suppress logs and metrics, never to choose a step."""
        return self._steps.is_replay

    @overload
    async def transact(self, name: str, statements: list[Statement], /) -> list[Result]: ...

    @overload
    async def transact(
        self,
        name: str,
        function: Callable[[AsyncTransaction, *Arguments], Coroutine[Any, Any, T]],
        /,
        *arguments: *Arguments,
        result_type: object = None,
    ) -> T: ...

    @overload
    async def transact(
        self,
        name: str,
        function: Callable[[Transaction, *Arguments], T],
        /,
        *arguments: *Arguments,
        result_type: object = None,
    ) -> T: ...

    @check_awaited
    async def transact(self, name: str, function: Any, /, *arguments: *Arguments, result_type: object = None) -> Any:
        """Runs `function(db, *arguments)`, or a list of statements, in one transaction that commits exactly once.

        After a conflict the workflow is replayed and the function is called again, so it must have no effect outside the
        database. If it raises a `WorkflowError` or the error of a statement, its changes are rolled back and the step fails.
        """
        if isinstance(function, list):
            statements = [encode_statement(statement) for statement in function]
            # Not the SQL, which a migration may force to change.
            parameter_hash = hash_json(b",".join([parameters for _, parameters in statements]))
            step = self._steps.start_step("transact", name, _TRANSACT_REQUEST, parameter_hash, statements)
            return decode_results((await self._wait_for_json(step)).encode())
        argument_hash, body = self._hash_arguments(arguments), self._create_body(function, arguments, result_type)
        step = self._steps.start_step("transact", name, _TRANSACT_REQUEST, argument_hash, body)
        return await self._wait_for_value(step, body.result_codec)

    @overload
    async def run(
        self,
        name: str,
        function: Callable[[Attempt, *Arguments], Awaitable[T]],
        /,
        *arguments: *Arguments,
        policy: RetryPolicy = ...,
        result_type: object = None,
    ) -> T: ...

    @overload
    async def run(
        self,
        name: str,
        function: Callable[[Attempt, *Arguments], T],
        /,
        *arguments: *Arguments,
        policy: RetryPolicy = ...,
        result_type: object = None,
    ) -> T: ...

    @check_awaited
    async def run(
        self,
        name: str,
        function: Any,
        /,
        *arguments: *Arguments,
        policy: RetryPolicy = _DEFAULT_POLICY,
        result_type: object = None,
    ) -> Any:
        """Calls `function(attempt, *arguments)` at least once, after all earlier steps are durable.

        An exception or a timeout is retried under `policy`, unless it is a `TerminalError`.
        """
        argument_hash, body = self._hash_arguments(arguments), self._create_body(function, arguments, result_type)
        body.timeout_s = policy.attempt_timeout.total_seconds()
        request = {"type": "run", "policy": policy.encode()}
        step = self._steps.start_step("run", name, request, argument_hash, body)
        return await self._wait_for_value(step, body.result_codec)

    @check_awaited
    async def sleep(self, name: str, duration: timedelta) -> None:
        """Waits for at least `duration`."""
        await self._wait_for_json(self._steps.start_step("sleep", name, _create_sleep_request("duration", duration)))

    @check_awaited
    async def sleep_until(self, name: str, deadline: datetime) -> None:
        """Waits until `deadline`. It is recorded, so a sleeping workflow keeps it when the code changes."""
        timer = {"type": "deadline", "deadline": format_time("deadline", deadline)}
        await self._wait_for_json(self._steps.start_step("sleep", name, {"type": "sleep", "timer": timer}))

    @check_awaited
    async def sleep_until_next(self, name: str, schedule: Schedule, after: datetime) -> datetime:
        """Waits for the first occurrence of `schedule` that is later than `after`, and returns its time without jitter.

        Pass the previous occurrence as `after` to catch up on missed ones, or the result of `now` to skip them.
        """
        timer = {
            "type": "schedule",
            "expression": str(schedule.expression),
            "time_zone": str(schedule.time_zone),
            "jitter_ms": convert_to_ms("jitter", schedule.jitter),
            "after": format_time("after", after),
        }
        step = self._steps.start_step("sleep", name, {"type": "sleep", "timer": timer})
        return datetime.fromisoformat(await self._wait_for_value(step, _PLAIN_CODEC))

    @overload
    async def wait_for_signal(self, name: str, payload_type: type[T]) -> Signal[T]: ...

    @overload
    async def wait_for_signal(self, name: str, payload_type: object = ...) -> Signal[Any]: ...

    @overload
    async def wait_for_signal(self, name: str, payload_type: type[T], *, timeout: timedelta) -> Signal[T] | None: ...

    @overload
    async def wait_for_signal(
        self, name: str, payload_type: object = ..., *, timeout: timedelta | None
    ) -> Signal[Any] | None: ...

    @check_awaited
    async def wait_for_signal(
        self, name: str, payload_type: object = Any, *, timeout: timedelta | None = None
    ) -> Signal[Any] | None:
        """Takes the oldest signal called `name`, and waits for one if none is buffered. Returns None after `timeout`.

        A payload that is not a valid `payload_type` is taken too, and fails the step.
        """
        codec = get_codec(payload_type)
        timer_request = None if timeout is None else _create_sleep_request("timeout", timeout)
        step = self._steps.start_step("signal", name, {"type": "wait_for_signal"})
        timer = timer_request and self._steps.start_step("sleep", name, timer_request, future=step.future)
        try:
            payload_json = await self._wait_for_json(step)
        finally:
            if timer:
                self._steps.drop_step(timer)
        return Signal(self._decode_signal(step, codec, payload_json)) if step.is_ended else None

    @overload
    async def try_take_signal(self, name: str, payload_type: type[T]) -> Signal[T] | None: ...

    @overload
    async def try_take_signal(self, name: str, payload_type: object = ...) -> Signal[Any] | None: ...

    @check_awaited
    async def try_take_signal(self, name: str, payload_type: object = Any) -> Signal[Any] | None:
        """Like `wait_for_signal`, but returns None at once if no such signal is buffered."""
        codec = get_codec(payload_type)
        step = self._steps.start_step("signal_check", name, {"type": "try_take_signal"})
        # The value is an array of at most one payload.
        payload_json = (await self._wait_for_json(step)).strip()[1:-1].strip()
        return Signal(self._decode_signal(step, codec, payload_json)) if payload_json else None

    def with_session_creation(self) -> "Context":
        """Returns a context whose `send` and `call` create a target session that has never existed."""
        return Context(self.session_id, self.workflow_id, self._steps, self._definition, creates_sessions=True)

    @check_awaited
    async def send(
        self, session_id: str, workflow: WorkflowDefinition[InputT, Any] | str, workflow_input: InputT | None = None
    ) -> str:
        """Starts `workflow` in another session, exactly once, and returns its id without waiting for it."""
        step = self._start_message("send", session_id, workflow, workflow_input, {})
        return str(await self._wait_for_value(step, _PLAIN_CODEC))

    @overload
    async def call(
        self,
        session_id: str,
        workflow: WorkflowDefinition[InputT, T],
        workflow_input: InputT | None = None,
        *,
        deadline: datetime | None = None,
    ) -> T: ...

    @overload
    async def call(
        self,
        session_id: str,
        workflow: str,
        workflow_input: object = None,
        *,
        output_type: type[T],
        deadline: datetime | None = None,
    ) -> T: ...

    @overload
    async def call(
        self,
        session_id: str,
        workflow: str,
        workflow_input: object = None,
        *,
        output_type: object = None,
        deadline: datetime | None = None,
    ) -> Any: ...

    @check_awaited
    async def call(
        self,
        session_id: str,
        workflow: WorkflowDefinition[Any, Any] | str,
        workflow_input: object = None,
        *,
        output_type: object = None,
        deadline: datetime | None = None,
    ) -> Any:
        """Like `send`, but waits for the started workflow, and returns its output or raises its error.

        At `deadline` that workflow is cancelled. The call still returns only its answer, so the error tells whether
        to compensate, which a race with a timer cannot.
        """
        if output_type is not None:
            codec = get_codec(output_type)
        else:
            codec = workflow.output_codec if isinstance(workflow, WorkflowDefinition) else _PLAIN_CODEC
        fields = {"deadline": None if deadline is None else format_time("deadline", deadline)}
        return await self._wait_for_value(
            self._start_message("call", session_id, workflow, workflow_input, fields), codec
        )

    @check_awaited
    async def send_signal(self, session_id: str, workflow_id: str, name: str, payload: object = None) -> None:
        """Sends a signal to another workflow, exactly once, and returns when it is buffered there."""
        fields = {"workflow_id": _check_text("workflow_id", workflow_id)}
        await self._wait_for_json(self._start_message("send_signal", session_id, name, payload, fields))

    @check_awaited
    async def now(self) -> datetime:
        """Returns the workflow's time in UTC. It never precedes an expired timer's deadline."""
        step = self._steps.start_step("time", "now", {"type": "read_clock"})
        return datetime.fromisoformat(await self._wait_for_value(step, _PLAIN_CODEC))

    @check_awaited
    async def random_u64(self) -> int:
        """Returns a uniformly distributed integer below 2**64."""
        return int(await self._wait_for_json(self._steps.start_step("random", "u64", {"type": "draw_integer"})))

    @check_awaited
    async def random_uuid(self) -> UUID:
        step = self._steps.start_step("random", "uuid", {"type": "draw_uuid"})
        return UUID(await self._wait_for_value(step, _PLAIN_CODEC))

    def version(self, name: str, current_version: int) -> int:
        """Marks a change in the code, and returns the version with which this workflow first passed this point.

        That is 0 if it was before the marker existed, and `current_version` if it is now.
        """
        if not isinstance(current_version, int) or not 0 <= current_version < 1 << 32:
            raise ValueError(f"current_version must be an integer from 0 to 2**32 - 1, not {current_version!r}")
        version = self._steps.pass_marker(name, int(current_version))
        if version > current_version:
            self._steps.loop.raise_defect(
                f'marker "{name}" recorded version {version}, but the code has version {current_version}'
            )
        return version

    @contextmanager
    def defer_cancellation(self) -> Iterator[None]:
        """A cancellation of the workflow that arrives during the `with` block interrupts the first step after it."""
        self._steps.check_caller("defer_cancellation")
        self._steps.add_cancellation_deferrals(1)
        try:
            yield
        finally:
            self._steps.add_cancellation_deferrals(-1)

    @check_awaited
    async def continue_as_new(self, workflow_input: object = None) -> NoReturn:
        """Restarts this workflow with `workflow_input` and an empty journal. Its id and buffered signals are kept."""
        self._steps.check_caller("continue_as_new")
        input_json = self._encode("the input of continue_as_new", self._definition.encode_input, workflow_input)
        if reason := self._steps.loop.find_unretrieved_bug():
            self._steps.loop.pause(reason)
        self._steps.loop.set_exit({"type": "continue_as_new", "input": input_json.decode()})
        await self._steps.loop.create_step_future()
        raise Defect("a workflow ran after continue_as_new")

    def _encode(self, description: str, encode_value: Callable[[Any], T], value: object) -> T:
        try:
            return encode_value(value)
        except PayloadError as error:
            self._steps.loop.raise_defect(f"{description} cannot be stored: {error}")

    def _hash_arguments(self, arguments: tuple[Any, ...]) -> int | None:
        return self._encode("an argument of a step", hash_arguments, arguments) if arguments else None

    def _create_body(self, function: Any, arguments: tuple[Any, ...], result_type: object) -> StepBody:
        if not callable(function):
            raise TypeError(f"a step needs a function, not {function!r}")
        codec = get_annotation_codec(function, "return") if result_type is None else get_codec(result_type)
        return StepBody(
            function,
            copy_arguments(arguments),
            codec,
            self._steps.variables,
            copy_context(),
            self._steps.copy_decimal_context(),
        )

    def _start_message(
        self,
        kind: str,
        session_id: str,
        target: WorkflowDefinition[Any, Any] | str,
        value: object,
        request_fields: dict[str, Any],
    ) -> Step:
        name = target.name if isinstance(target, WorkflowDefinition) else target
        description = f'the input of {kind} "{name}"'
        encode_input = target.encode_input if isinstance(target, WorkflowDefinition) else _PLAIN_CODEC.encode_input
        # The message of a replay has been sent already.
        input_json = self._encode(description, encode_unchecked if self._steps.is_replay else encode_input, value)
        if len(input_json) > MAX_MESSAGE_BYTES:
            raise NotRunError(f"{description} has {len(input_json)} bytes, over the limit of {MAX_MESSAGE_BYTES}")
        message = {
            "session_id": _check_text("session_id", session_id),
            "input": input_json.decode(),
            "create_session": self._creates_sessions,
        }
        request = {"type": kind, "message": message, **request_fields}
        argument_hash = self._hash_arguments((session_id, request_fields.get("workflow_id"), value))
        return self._steps.start_step(kind, name, request, argument_hash)

    async def _wait_for_json(self, step: Step) -> str:
        try:
            outcome = await step.future
        finally:
            self._steps.drop_step(step)
        if "Ok" not in outcome:
            raise decode_error(outcome["Err"])
        value_json: str = outcome["Ok"]
        return value_json

    async def _wait_for_value(self, step: Step, codec: PayloadCodec) -> Any:
        """The first run decodes the journal's text too, so it sees exactly what a replay will."""
        value_json = await self._wait_for_json(step)
        try:
            return self._steps.decode_value(codec, value_json)
        except PayloadError as error:
            self._steps.loop.raise_defect(f"{step}: the recorded value cannot be used: {error}")

    def _decode_signal(self, step: Step, codec: PayloadCodec, payload_json: str) -> Any:
        try:
            return self._steps.decode_value(codec, payload_json)
        except PayloadError as error:
            self._steps.commands.append({"type": "reject_signal", "step": step.id})
            raise WorkflowError(f'signal "{step.key[1]}" has an invalid payload: {error}') from None


def _create_sleep_request(name: str, duration: timedelta) -> dict[str, Any]:
    return {"type": "sleep", "timer": {"type": "duration", "duration_ms": convert_to_ms(name, duration)}}


def _check_text(name: str, text: str) -> str:
    if not isinstance(text, str):
        raise TypeError(f"{name} must be a str, not {text!r}")
    text.encode()
    return text
