"""Checks the workflow's variables that the functions of its steps can reach.

A replay calls none of those functions, so they must not change a variable, and must have been given the values that the
replay has. Workflow code runs only in turns, so whatever changes between two turns is changed by the function of a step.
In production it reads a bounded part of a bounded number of functions. A thorough watch, for tests, reads everything.
See journal/closures-and-replay.md and journal/bounded-closure-checks.md.
"""

from collections import deque
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import cached_property, lru_cache
from types import FunctionType
from typing import TYPE_CHECKING, Any, NamedTuple

from .argument_hash import ValueHasher
from .capture_limits import FUNCTION_BUDGET, read_captures, read_value
from .change_filter import ChangeFilter
from .errors import Defect
from .members import SCALAR_TYPES, SERVICE_ADVICE, Members, OuterValues, RefusedValueError, is_atomic_type, is_record

if TYPE_CHECKING:
    from .steps import Command, Step


# From this many functions in progress on, a `ChangeFilter` costs less than it saves.
_MIN_FILTERED_FUNCTION_COUNT = 8
# In production, an attempt is not watched if it begins beside functions with this many values, which each turn may read.
_MAX_WATCHED_VALUE_COUNT = 4 * FUNCTION_BUDGET
_MIN_VALUE_COUNT_PER_FUNCTION = 32


class _Baseline(NamedTuple):
    value: object
    element_limit: int | None
    members: Members
    variable_name: str
    step: "Step"
    absent_cache_names: frozenset[str]
    """The cached properties that had no value."""


@lru_cache(maxsize=4096)
def _list_cached_properties(value_type: type) -> frozenset[str]:
    attributes = {name: attribute for base in reversed(value_type.__mro__) for name, attribute in vars(base).items()}
    return frozenset(name for name, attribute in attributes.items() if _is_cached_property(attribute))


def _is_cached_property(attribute: object) -> bool:
    type_name = type(attribute).__module__, type(attribute).__name__
    return isinstance(attribute, cached_property) or type_name == ("django.utils.functional", "cached_property")


def _is_same_member(member: tuple[Any, Any], other: tuple[Any, Any]) -> bool:
    """The contents of a `bytearray`, a native object or a SQL expression, and a length, are a new object at each reading."""
    value, other_value = member[1], other[1]
    is_same_value = value is other_value or (
        type(value) in (bytes, str, int) and type(other_value) is type(value) and value == other_value
    )
    return is_same_value and (member[0] is other[0] or member[0] == other[0])


class VariableWatch:
    def __init__(self, outer_values: OuterValues, may_be_replayed: bool, is_thorough: bool = False) -> None:
        self._is_thorough = is_thorough
        self._may_be_replayed = may_be_replayed
        self.mistake: str | None = None
        """The reason to pause."""
        self._outer_values = outer_values
        self._unhashed_starts: list[tuple[Step, object, Command]] = []
        self._running_functions: dict[Step, object] = {}
        self._value_counts: dict[Step, int] = {}
        self._baselines: dict[int, _Baseline] = {}
        self._filter: ChangeFilter | None = None
        self._unfiltered_baselines: list[_Baseline] = []
        # Of the functions whose variables are still in `_baselines`.
        self._ended_call_count = 0
        # The values of cached properties, which a function in progress may still hold and change.
        self._discarded_values: list[tuple[Step, object, str]] = []

    def add_step(self, step: "Step", function: object, start_command: "Command") -> None:
        """The command gets its hash at the end of the turn."""
        if self._may_be_replayed and function not in self._outer_values:
            self._unhashed_starts.append((step, function, start_command))

    def begin_turn(self) -> None:
        if self._baselines:
            self._check_variables()

    def end_turn(self) -> None:
        if self._baselines and (
            self._filter is None or self._ended_call_count > len(self._running_functions) or self._may_have_changed()
        ):
            self._renew_baselines()
        if not self._unhashed_starts:
            return
        hasher = ValueHasher(self._outer_values)
        for step, function, command in self._unhashed_starts:
            with self._catch_errors(step):
                command["argument_hash"] = hasher.hash_function(
                    function, command.get("argument_hash"), self._is_thorough
                )
        self._unhashed_starts.clear()

    def begin_call(self, step: "Step", function: object) -> None:
        if self._exceeds_budget(step):
            return
        if self._may_be_replayed and function not in self._outer_values:
            self._running_functions[step] = function
            self._add_value(step, function)
            if self._filter is None and len(self._running_functions) >= _MIN_FILTERED_FUNCTION_COUNT:
                self._filter = ChangeFilter()
                for baseline in self._baselines.values():
                    self._add_to_filter(baseline)
                # The filter has only the current contents.
                self._compare_baselines()

    def end_call(self, step: "Step") -> None:
        """Raises `Defect` if a variable has changed."""
        if step in self._running_functions:
            self._check_variables()
            self.abandon_call(step)
            if not self._running_functions:
                self._renew_baselines()
        if self.mistake:
            raise Defect(self.mistake)

    def abandon_call(self, step: "Step") -> None:
        """The next turn still checks what it has changed so far."""
        self._value_counts.pop(step, None)
        self._ended_call_count += self._running_functions.pop(step, None) is not None

    def _exceeds_budget(self, step: "Step") -> bool:
        return sum(self._value_counts.values()) >= _MAX_WATCHED_VALUE_COUNT and step.key[0] == "run"

    def _renew_baselines(self) -> None:
        self._baselines.clear()
        self._value_counts.clear()
        self._unfiltered_baselines.clear()
        self._filter = ChangeFilter() if len(self._running_functions) >= _MIN_FILTERED_FUNCTION_COUNT else None
        self._ended_call_count = 0
        if not self._running_functions:
            self._discarded_values.clear()
        for step, function in list(self._running_functions.items()):
            if self._exceeds_budget(step):
                # The values of the earlier functions have grown.
                del self._running_functions[step]
            else:
                self._add_value(step, function)
        for discarded_value in self._discarded_values:
            self._add_value(*discarded_value)

    def _add_to_filter(self, baseline: _Baseline) -> None:
        if self._filter is None:
            return
        value, element_limit = baseline.value, baseline.element_limit
        # The filter would read all elements.
        is_long = (
            element_limit is not None and isinstance(value, list | set | deque | dict) and len(value) > element_limit
        )
        if is_long or not self._filter.add_value(value, is_record(value, self._outer_values)):
            self._unfiltered_baselines.append(baseline)

    def _may_have_changed(self) -> bool:
        return self._filter is None or self._filter.has_changed() or bool(self._find_change(self._unfiltered_baselines))

    def _add_value(self, step: "Step", root: object, root_name: str = "an attribute") -> None:
        with self._catch_errors(step):
            if self._is_thorough:
                return self._add_all_members(step, root, root_name)
            captures = read_captures(root, self._outer_values)
            value_count = sum(len(capture.reading.members) for capture in captures.values())
            self._value_counts[step] = min(max(value_count, _MIN_VALUE_COUNT_PER_FUNCTION), FUNCTION_BUDGET)
            for key, (value, name, element_limit, reading) in captures.items():
                if (known := self._baselines.get(key)) is None or (known.element_limit or 0) < element_limit:
                    self._baselines[key] = _Baseline(value, element_limit, reading.members, name, step, frozenset())
                    self._add_to_filter(self._baselines[key])

    def _add_all_members(self, step: "Step", root: object, root_name: str) -> None:
        pending_values = [(root, root_name)]
        while pending_values:
            value, variable_name = pending_values.pop()
            if is_atomic_type(type(value)) or value is None or id(value) in self._baselines:  # type: ignore[arg-type]
                continue
            members = read_value(value, self._outer_values, None).members
            if cache_names := _list_cached_properties(type(value)):  # type: ignore[arg-type]
                is_inspected = is_record(value, self._outer_values)
                cache_names = cache_names - vars(value).keys() if is_inspected else frozenset()
            baseline = self._baselines[id(value)] = _Baseline(value, None, members, variable_name, step, cache_names)
            self._add_to_filter(baseline)
            has_variables = type(value) is FunctionType or value is root
            pending_values += [
                (member, name if has_variables else variable_name)
                for name, member in members
                if type(member) not in SCALAR_TYPES
            ]

    def _check_variables(self) -> None:
        if self._may_have_changed():
            self._compare_baselines()

    def _compare_baselines(self) -> None:
        if self.mistake is None and self._find_change(self._baselines.values()):
            self._discard_cached_values()
            if baseline := self._find_change(self._baselines.values()):
                self._report_change(baseline)

    def _find_change(self, baselines: Iterable[_Baseline]) -> _Baseline | None:
        for baseline in baselines:
            try:
                members = read_value(baseline.value, self._outer_values, baseline.element_limit).members
            except Exception:  # noqa: BLE001 - it could be read before the change
                return baseline
            if len(members) != len(baseline.members) or not all(map(_is_same_member, baseline.members, members)):
                return baseline
        return None

    def _discard_cached_values(self) -> None:
        """Empties the cached properties that functions have filled, as they are in a replay.

        One that does not compute the same value again is no mere cache, and counts as a change.
        """
        entries = self._pop_cached_values()
        for baseline, name, value in entries:
            with self._catch_errors(baseline.step):
                new_value, hasher = getattr(baseline.value, name), ValueHasher(self._outer_values)
                if hasher.compute_digest(value).text != hasher.compute_digest(new_value).text:
                    self._report_change(baseline)
        self._pop_cached_values()
        for baseline, _, value in entries:
            self._discarded_values.append((baseline.step, value, baseline.variable_name))
            self._add_value(*self._discarded_values[-1])

    def _pop_cached_values(self) -> list[tuple[_Baseline, str, object]]:
        return [
            (baseline, name, vars(baseline.value).pop(name))
            for baseline in self._baselines.values()
            if baseline.absent_cache_names
            for name in baseline.absent_cache_names & vars(baseline.value).keys()
        ]

    def _report_change(self, baseline: _Baseline) -> None:
        self.mistake = self.mistake or (
            f"a step's function changed {baseline.variable_name}, a variable of the workflow that {baseline.step} uses; a "
            f"replay would lack that change, so return the value from the function, or, {SERVICE_ADVICE}"
        )

    @contextmanager
    def _catch_errors(self, step: "Step") -> Iterator[None]:
        try:
            yield
        except RefusedValueError as error:
            self.mistake = self.mistake or f"the function of {step} uses {error}"
        except Exception as error:  # noqa: BLE001 - an attribute or `__str__` can raise any
            self.mistake = self.mistake or f"the variables of {step} cannot be checked: {error!r}"
