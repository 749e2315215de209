"""The test's side of a test server and a worker."""

import os
from contextlib import ExitStack
from datetime import datetime, timedelta
from typing import Any, Literal, Self, TypeVar, overload

from ..app import App
from ..client import Client
from ..payloads import get_codec
from ..values import Parameters, SqlValue, Statement, Workflow
from ..workflow.definition import WorkflowDefinition
from ..workflow.options import convert_to_ms
from .server import ServerProcess
from .worker_thread import WorkerThread

T = TypeVar("T")


class TestEngine:
    """The production engine with its data in memory, and a worker on a thread of this process.

    Its clock starts at 2030-01-01T00:00:00Z. Workflows run in the background, and requests are retried across crashes.
    """

    # For pytest, which would collect it.
    __test__ = False

    def __init__(self, app: App, *, binary: str | os.PathLike[str] | None = None, allows_pauses: bool = False) -> None:
        """`binary` defaults to QUIRELOG_BINARY, and then to `quirelog` on PATH.

        Unless `allows_pauses` is set, a method that runs until idle raises `AssertionError` once for each pause.
        """
        self._allows_pauses = allows_pauses
        self._reported_pauses: set[str] = set()
        self._has_replay_checks = True
        with ExitStack() as resources:
            self._server = ServerProcess(binary)
            resources.callback(self._server.close)
            self.url = self._server.url
            """The base URL of the HTTP API, for the application's own clients."""
            self.client = resources.enter_context(Client(self.url))
            self._worker = WorkerThread(app, self.url, self._has_replay_checks)
            resources.callback(lambda: self._worker.kill())
            self._server.send_request("wait_for_worker")
            self._resources = resources.pop_all()

    def close(self) -> None:
        self._resources.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def now(self) -> datetime:
        return datetime.fromisoformat(self._server.send_request("get_state")["now"])

    def run_until_idle(self) -> None:
        """Returns once no workflow can progress without a signal or a later time, and all messages are delivered.

        An attempt in progress is waited for: its timeout runs on real time.
        """
        self._server.send_request("run_until_idle")
        self._check_pauses()

    def advance_clock(self, duration: timedelta) -> None:
        """Moves the clock forward, stopping at each deadline on the way until the workflows are idle."""
        self._server.send_request("advance_clock", duration_ms=convert_to_ms("duration", duration))
        self._check_pauses()

    def set_clock_back(self, duration: timedelta) -> None:
        """Sets the clock back, as a correction or a failover to a machine with a slower clock does."""
        self._server.send_request("set_clock_back", duration_ms=convert_to_ms("duration", duration))

    def simulate_outage(self, duration: timedelta) -> None:
        """Crashes the serving process, and moves the clock forward while it is down."""
        self._server.send_request("simulate_outage", duration_ms=convert_to_ms("duration", duration))

    def crash(self) -> None:
        """Crashes the serving process, which also makes the worker forget its workflows and abandon its attempts."""
        self._server.send_request("crash")

    def set_crash_plan(self, plan: Literal["never", "at_every_commit"]) -> None:
        """With "at_every_commit", it crashes just before and just after each commit becomes durable."""
        self._server.send_request("set_crash_plan", plan=plan)

    def crash_after_commits(self, commit_count: int) -> None:
        """Crashes once: after `commit_count` further commits, just before the next one becomes durable."""
        self._server.send_request("set_crash_plan", plan={"after_commits": commit_count})

    def get_crash_count(self) -> int:
        """Returns the number of crashes so far."""
        return int(self._server.send_request("get_state")["crash_count"])

    def set_eviction(self, is_at_every_step: bool) -> None:
        """Chooses whether a workflow leaves memory after each journal entry, so that every step follows a replay."""
        self._server.send_request("set_eviction", is_at_every_step=is_at_every_step)

    def set_replay_checks(self, is_enabled: bool) -> None:
        """Chooses whether a workflow is replayed after each of its first 64 journal entries, and then at each doubling.

        That is the default. It finds code that gives a step other values in a replay. It also checks all that a closure
        captures, including instances, and not only what a worker checks in production.
        """
        self._has_replay_checks = is_enabled
        self._worker.set_thorough_checks(is_enabled)
        self._server.send_request("set_replay_checks", is_enabled=is_enabled)

    def deploy(self, app: App) -> None:
        """Kills the worker, and starts one that runs `app`."""
        self._worker.kill()
        self._worker = WorkerThread(app, self.url, self._has_replay_checks)
        self._server.send_request("wait_for_worker")

    def execute(self, session_id: str, *statements: Statement) -> None:
        """Commits `statements` as one transaction."""
        self.client.get_session(session_id).transact(*statements)

    def query(self, session_id: str, sql: str, parameters: Parameters = ()) -> list[tuple[SqlValue, ...]]:
        """Runs until idle, and returns the rows of `sql`."""
        self.run_until_idle()
        return self.client.get_session(session_id).query((sql, parameters)).results[0].rows

    def start_workflow(
        self,
        session_id: str,
        workflow_id: str,
        workflow: WorkflowDefinition[T, Any] | str,
        workflow_input: T | None = None,
    ) -> Workflow:
        """Returns once the start is durable."""
        name = workflow.name if isinstance(workflow, WorkflowDefinition) else workflow
        return self.client.get_session(session_id).start_workflow(workflow_id, name, workflow_input)

    def send_signal(self, session_id: str, workflow_id: str, name: str, payload: object = None) -> None:
        self.client.get_session(session_id).signal_workflow(workflow_id, name, payload)

    def cancel_workflow(self, session_id: str, workflow_id: str) -> Workflow:
        return self.client.get_session(session_id).cancel_workflow(workflow_id)

    def resume_workflow(self, session_id: str, workflow_id: str) -> Workflow:
        return self.client.get_session(session_id).resume_workflow(workflow_id)

    def retry_workflow(self, session_id: str, workflow_id: str) -> Workflow:
        """Continues a failed workflow from the step that failed."""
        return self.client.get_session(session_id).retry_workflow(workflow_id)

    def get_workflow(self, session_id: str, workflow_id: str) -> Workflow:
        """Runs until idle, and returns the workflow's state."""
        self.run_until_idle()
        return self.client.get_session(session_id).get_workflow(workflow_id)

    @overload
    def get_output(self, session_id: str, workflow_id: str, output_type: type[T]) -> T: ...

    @overload
    def get_output(self, session_id: str, workflow_id: str, output_type: object = ...) -> Any: ...

    def get_output(self, session_id: str, workflow_id: str, output_type: object = Any) -> Any:
        """Runs until idle, and returns the workflow's output. Raises `AssertionError` if it has not completed."""
        workflow = self.get_workflow(session_id, workflow_id)
        if workflow.status != "completed":
            raise AssertionError(f"workflow {workflow_id!r} is {workflow.status}: {workflow.error or 'no error'}")
        return get_codec(output_type).convert(workflow.output)

    def get_journal(self, session_id: str, workflow_id: str) -> list[dict[str, Any]]:
        """Runs until idle, and returns the workflow's whole journal."""
        self.run_until_idle()
        return list(self.client.get_session(session_id).list_workflow_journal(workflow_id))

    def list_workflows(self, session_id: str, status: str = "") -> list[Workflow]:
        """Runs until idle, and returns the session's workflows that have `status`, or all of them, oldest first."""
        self.run_until_idle()
        return list(self.client.get_session(session_id).list_workflows(status=status))

    def _check_pauses(self) -> None:
        if self._allows_pauses:
            return
        for session_id, workflow in self.client.search_workflows(status="paused"):
            report = f"workflow {workflow.id!r} of session {session_id!r} is paused: {workflow.error}"
            if report not in self._reported_pauses:
                self._reported_pauses.add(report)
                raise AssertionError(report)
