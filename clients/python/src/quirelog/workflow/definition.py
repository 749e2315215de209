"""A registered workflow function."""

import inspect
from collections.abc import Callable, Collection, Coroutine
from functools import cached_property, update_wrapper
from typing import TYPE_CHECKING, Any, Generic, TypeVar

from ..payloads import PayloadCodec, PayloadError, encode_payload
from .annotations import get_annotation_codec
from .members import OuterValues

if TYPE_CHECKING:
    from .context import Context

InputT = TypeVar("InputT")
OutputT = TypeVar("OutputT")

MAX_NAME_BYTES = 256


class WorkflowDefinition(Generic[InputT, OutputT]):
    """What `App.workflow` returns. In place of a name, it gives `Context.call` the types of the input and the output."""

    def __init__(self, name: str, function: Callable[..., Coroutine[Any, Any, OutputT]]) -> None:
        if not 1 <= len(name.encode()) <= MAX_NAME_BYTES:
            raise ValueError(f"workflow name {name!r} must have 1 to {MAX_NAME_BYTES} bytes")
        parameter_names = list(inspect.signature(function).parameters)
        if not inspect.iscoroutinefunction(function) or not 1 <= len(parameter_names) <= 2:
            raise TypeError(f"workflow {name!r} must be an `async def` that takes a Context and at most one input")
        update_wrapper(self, function)
        self.name = name
        self._function: Callable[..., Coroutine[Any, Any, OutputT]] = function
        self._input_name = parameter_names[1] if len(parameter_names) == 2 else None

    def __call__(self, context: "Context", workflow_input: InputT) -> Coroutine[Any, Any, OutputT]:
        """Runs the function as part of the workflow that `context` belongs to."""
        return self._function(context, workflow_input) if self._input_name else self._function(context)

    @cached_property
    def outer_values(self) -> OuterValues:
        return OuterValues([self._function])

    @staticmethod
    def record_outer_values(definitions: Collection["WorkflowDefinition[Any, Any]"]) -> None:
        """Call it before any of `definitions` runs. Steps' hashes omit those values, so they must not depend on earlier runs."""
        outer_values = OuterValues(definition._function for definition in definitions)
        for definition in definitions:
            vars(definition).setdefault("outer_values", outer_values)

    def encode_input(self, workflow_input: object) -> bytes:
        """Raises `PayloadError` if the function would get another value."""
        try:
            codec = self.input_codec
        except PayloadError:
            # The workflow itself pauses for its annotation.
            return encode_payload(workflow_input)
        return codec.encode_input(workflow_input)

    def encode_output(self, output: object) -> bytes:
        """Raises `PayloadError` if a caller would get another value."""
        try:
            codec = self.output_codec
        except PayloadError:
            # Only a caller needs an annotation that has a JSON form.
            return encode_payload(output)
        return codec.encode_output(output)

    # An annotation may name a class that is defined after the function.
    @cached_property
    def input_codec(self) -> PayloadCodec:
        return get_annotation_codec(self._function, self._input_name) if self._input_name else PayloadCodec(None)

    @cached_property
    def output_codec(self) -> PayloadCodec:
        return get_annotation_codec(self._function, "return")
