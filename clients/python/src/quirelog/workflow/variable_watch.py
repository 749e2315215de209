"""Checks the workflow's variables that the functions of its steps can reach.

A replay calls none of those functions, so they must not change a variable, and must have been given the values that the
replay has. Workflow code runs only in turns, so whatever changes between two turns is changed by the function of a step.
See journal/closures-and-replay.md.
"""

from collections.abc import Iterator
from contextlib import contextmanager
from types import FunctionType
from typing import TYPE_CHECKING, Any, NamedTuple

from .argument_hash import ValueHasher
from .errors import Defect
from .members import SCALAR_TYPES, Members, OuterValues, RefusedValueError, list_members

if TYPE_CHECKING:
    from .steps import Command, Step


class _Baseline(NamedTuple):
    value: object
    members: Members
    variable_name: str
    step: "Step"


def _includes_instances(step: "Step") -> bool:
    """An attempt uses instances to call the outside world, which changes them. A transaction must change nothing."""
    return step.key[0] == "transact"


def _is_same_member(member: tuple[Any, Any], other: tuple[Any, Any]) -> bool:
    """The contents of a `bytearray` are a new object at each reading."""
    value, other_value = member[1], other[1]
    is_same_value = value is other_value or (type(value) is bytes and value == other_value)
    return is_same_value and (member[0] is other[0] or member[0] == other[0])


class VariableWatch:
    def __init__(self, outer_values: OuterValues, may_be_replayed: bool) -> None:
        self._may_be_replayed = may_be_replayed
        self.mistake: str | None = None
        """The reason to pause."""
        self._outer_values = outer_values
        self._unhashed_starts: list[tuple[Step, object, Command]] = []
        self._running_functions: dict[Step, object] = {}
        # By the object's id and `_includes_instances`.
        self._baselines: dict[tuple[int, bool], _Baseline] = {}

    def add_step(self, step: "Step", function: object, start_command: "Command") -> None:
        """The command gets its hash at the end of the turn."""
        if self._may_be_replayed and function not in self._outer_values:
            self._unhashed_starts.append((step, function, start_command))

    def begin_turn(self) -> None:
        if self._baselines:
            self._check_variables()
            self._baselines.clear()

    def end_turn(self) -> None:
        for step, function in self._running_functions.items():
            self._add_function(step, function)
        if not self._unhashed_starts:
            return
        hashers = [ValueHasher(self._outer_values, includes_instances) for includes_instances in (False, True)]
        for step, function, command in self._unhashed_starts:
            with self._catch_errors(step):
                argument_hash = hashers[_includes_instances(step)].hash_function(function, command.get("argument_hash"))
                command["argument_hash"] = argument_hash
        self._unhashed_starts.clear()

    def begin_call(self, step: "Step", function: object) -> None:
        if self._may_be_replayed and function not in self._outer_values:
            self._running_functions[step] = function
            self._add_function(step, function)

    def end_call(self, step: "Step") -> None:
        """Raises `Defect` if a variable has changed."""
        if step in self._running_functions:
            self._check_variables()
            self.abandon_call(step)
            if not self._running_functions:
                self._baselines.clear()
        if self.mistake:
            raise Defect(self.mistake)

    def abandon_call(self, step: "Step") -> None:
        """The next turn still checks what it has changed so far."""
        self._running_functions.pop(step, None)

    def _add_function(self, step: "Step", function: object) -> None:
        includes_instances = _includes_instances(step)
        pending_values = [(function, "an attribute")]
        with self._catch_errors(step):
            while pending_values:
                value, variable_name = pending_values.pop()
                if type(value) in SCALAR_TYPES or (id(value), includes_instances) in self._baselines:
                    continue
                members = list_members(value, self._outer_values, includes_instances)
                self._baselines[id(value), includes_instances] = _Baseline(value, members, variable_name, step)
                has_variables = type(value) is FunctionType or value is function
                pending_values += [(member, name if has_variables else variable_name) for name, member in members]

    def _check_variables(self) -> None:
        for (_, includes_instances), (value, members, variable_name, step) in self._baselines.items():
            new_members = list_members(value, self._outer_values, includes_instances)
            if len(members) != len(new_members) or not all(map(_is_same_member, members, new_members)):
                self.mistake = self.mistake or (
                    f"a step's function changed {variable_name}, a variable of the workflow that {step} uses; a replay "
                    "would lack that change, so return the value from the function"
                )
                return

    @contextmanager
    def _catch_errors(self, step: "Step") -> Iterator[None]:
        try:
            yield
        except RefusedValueError as error:
            self.mistake = self.mistake or f"the function of {step} uses {error}"
        except Exception as error:  # noqa: BLE001 - an attribute or `__str__` can raise any
            self.mistake = self.mistake or f"the variables of {step} cannot be checked: {error!r}"
