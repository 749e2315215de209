"""A run that a serving process has given to this worker: its instance, its transaction function and its attempts."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import TYPE_CHECKING, Any

from ..messages import EncodedStatement
from ..workflow.errors import Defect, truncate_message
from ..workflow.instance import WorkflowInstance
from ..workflow.options import Attempt
from ..workflow.steps import Command, Step, get_step_key
from .attempts import AttemptEnd
from .protocol import ServerMessage
from .transaction import TransactionCall

if TYPE_CHECKING:
    from .connection import Connection


class Run:
    def __init__(self, connection: "Connection", run_id: int, instance: WorkflowInstance) -> None:
        self._connection = connection
        self._run_id = run_id
        self._instance = instance
        self._transaction: TransactionCall | None = None
        # The idempotency key and the listener of each attempt in progress, by its step.
        self._attempts: dict[Step, tuple[str, Callable[[AttemptEnd], None]]] = {}
        # The attempts that call this run's functions. Another run may be listening to them.
        self._attempt_tasks: set[asyncio.Task[None]] = set()
        self._is_evicted = False

    def activate(self, activations: list[dict[str, Any]], is_live: bool) -> None:
        instance = self._instance
        self._send_answers(
            instance.activate(self._connection.ping_between(activations) if len(activations) > 1 else activations)
        )
        if instance.has_exited or self._is_evicted:
            self.evict()
            return
        for step in instance.take_withdrawn_steps():
            if attempt := self._attempts.pop(step, None):
                self._connection.attempts.remove_listener(*attempt, keeps_attempt=False)
        if self._transaction and not instance.is_in_progress(self._transaction.step):
            self._transaction.abandon()
            self._transaction = None
        if is_live and self._transaction is None and (next_step := instance.find_oldest_transact_step()):
            self._transaction = TransactionCall(self, next_step, self._connection.threads)

    def handle_statement_results(self, message: ServerMessage) -> None:
        if transaction := self._find_transaction(message):
            transaction.handle_reply(message)

    def start_attempt(self, message: ServerMessage) -> None:
        if step := self._instance.get_step(message.step):
            key, listener = message.restore_id + message.idempotency_key, partial(self._end_attempt, step)
            self._attempts[step] = key, listener
            attempt = Attempt(message.idempotency_key, message.number)
            if task := self._connection.attempts.start_attempt(key, step, attempt, listener):
                self._attempt_tasks.add(task)
                task.add_done_callback(self._remove_attempt_task)

    def send_step_message(
        self, step: Step, message: dict[str, Any], statements: list[EncodedStatement] | None = None
    ) -> None:
        # A step's function may have caught the exception of its defect.
        if reason := self._instance.get_pause_reason():
            return self.pause(reason)
        message["run_id"], message["step"] = self._run_id, step.id
        try:
            self._connection.send_message(message, statements)
        except ValueError as error:
            self.pause(f"{step}: its statements or its result cannot be sent: {error}")

    def commit_transaction(self, step: Step, output: str, statements: list[EncodedStatement]) -> None:
        self.send_step_message(step, {"type": "commit_transaction", "output": output}, statements)
        if self._instance.is_short and not self._is_evicted:
            job = {"type": "deliver", "step": step.id, "outcome": {"Ok": output}}
            self.activate([{"job": job, "is_replay": False, "time_ms": self._instance.get_time_ms()}], is_live=False)

    def pause(self, reason: str) -> None:
        if not self._is_evicted:
            self._connection.send_message({"type": "pause", "run_id": self._run_id, "reason": truncate_message(reason)})
            self.evict()

    def evict(self, keeps_attempts: bool = False) -> None:
        if self._is_evicted:
            return
        self._is_evicted = True
        del self._connection.runs[self._run_id]
        if self._transaction:
            self._transaction.abandon()
            self._transaction = None
        while self._attempts:
            self._connection.attempts.remove_listener(*self._attempts.popitem()[1], keeps_attempt=keeps_attempts)
        self._unwind_after_attempts()

    def _remove_attempt_task(self, task: asyncio.Task[None]) -> None:
        self._attempt_tasks.remove(task)
        self._unwind_after_attempts()

    def _unwind_after_attempts(self) -> None:
        """`finally` blocks can change what an attempt is reading. They can also stop a thread whose result is not needed."""
        if self._is_evicted and not self._attempt_tasks:
            self._instance.evict()

    def _send_answers(self, answers: list[list[Command]]) -> None:
        try:
            self._connection.send_message({"type": "commands", "run_id": self._run_id, "answers": answers})
        except ValueError as error:
            if len(answers) > 1:
                self._send_answers(answers[: len(answers) // 2])
                self._send_answers(answers[len(answers) // 2 :])
            else:
                self.pause(f"{_describe_largest_command(answers[0])} cannot be sent: {error}")

    def _find_transaction(self, message: ServerMessage) -> TransactionCall | None:
        """A reply can cross the answer that dropped its step."""
        transaction = self._transaction
        return transaction if transaction and transaction.step.key == get_step_key(message.step) else None

    def _end_attempt(self, step: Step, end: AttemptEnd) -> None:
        del self._attempts[step]
        if isinstance(end, Defect):
            self.pause(self._instance.get_pause_reason() or str(end))
        else:
            self.send_step_message(step, {"type": "end_attempt", "outcome": end})


def _describe_largest_command(commands: list[Command]) -> str:
    command = max(commands, key=lambda command: len(repr(command)))
    if command["type"] == "start":
        return f'the {len(commands)} steps that began with {command["step"]["kind"]} "{command["step"]["name"]}"'
    return "the output" if command["type"] == "finish" else "the input of continue_as_new"
