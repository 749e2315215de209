"""Drives one workflow instance without a server."""

import json
from collections.abc import Callable
from typing import Any

from quirelog.workflow.definition import WorkflowDefinition
from quirelog.workflow.guards import install_guards
from quirelog.workflow.instance import WorkflowInstance


class FakeCore:
    def __init__(self, function: Callable[..., Any], input_json: str = "null", **activation: Any) -> None:
        install_guards()
        definition = function if isinstance(function, WorkflowDefinition) else WorkflowDefinition("main", function)
        self.instance = WorkflowInstance(definition, "acme", "main", input_json)
        self.commands: list[dict[str, Any]] = []
        self.pending_steps: list[dict[str, Any]] = []
        self.activate({"type": "start"}, **activation)

    def activate(self, job: dict[str, Any], **activation: Any) -> list[dict[str, Any]]:
        (commands,) = self.instance.activate([{"job": job, "is_replay": False, "time_ms": 0, **activation}])
        self.commands += commands
        for command in commands:
            if command["type"] == "start":
                self.pending_steps.append(command["step"])
            elif command["type"] == "drop":
                self.pending_steps.remove(command["step"])
        return commands

    def deliver(self, value_json: str = "null", index: int = 0) -> list[dict[str, Any]]:
        return self.activate({"type": "deliver", "step": self.pending_steps.pop(index), "outcome": {"Ok": value_json}})

    def deliver_error(self, kind: str, index: int = 0) -> list[dict[str, Any]]:
        outcome = {"Err": {"kind": kind, "message": kind}}
        return self.activate({"type": "deliver", "step": self.pending_steps.pop(index), "outcome": outcome})

    def get_output(self) -> Any:
        assert self.commands[-1]["type"] == "finish", self.commands[-1]
        return json.loads(self.commands[-1]["outcome"]["Ok"])

    def get_pause_reason(self) -> str:
        assert self.commands[-1]["type"] == "pause", self.commands[-1]
        return str(self.commands[-1]["reason"])
