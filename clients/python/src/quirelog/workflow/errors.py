"""The errors that a journal can hold, and the descriptions of those that it cannot."""

import sysconfig
import traceback
from collections.abc import Iterable, Iterator
from pathlib import Path
from types import FrameType
from typing import Any, ClassVar

MAX_MESSAGE_BYTES = 16 << 10

_LIBRARY_DIRECTORIES = (
    str(Path(__file__).parents[1]) + "/",
    "<",
    *(sysconfig.get_path(name) + "/" for name in ("stdlib", "purelib", "platlib")),
)


class WorkflowError(Exception):
    """The failure of a step or a workflow. The journal keeps its class and its message."""

    kind: ClassVar[str] = "failure"

    def __init_subclass__(cls) -> None:
        if cls.__module__ != __name__:
            raise TypeError(
                f"{cls.__qualname__} cannot derive from a WorkflowError, because a replay could not raise it again; "
                "raise TerminalError, or return a value that describes the failure"
            )


class TerminalError(WorkflowError):
    """Ends a `run` step without further attempts."""

    kind = "terminal"


class WorkflowCancelledError(WorkflowError):
    """The step was interrupted because its workflow was cancelled."""

    kind = "cancelled"


class NotRunError(WorkflowError):
    """A `send` or a `call` has had no effect and never will, so it is safe to compensate."""

    kind = "not_run"


class OutcomeUnknownError(WorkflowError):
    """A called workflow may have taken any of its steps, or a `run` step's result was too large. Do not compensate."""

    kind = "outcome_unknown"


class Defect(BaseException):
    """A bug in workflow code, which pauses the workflow. `except Exception` does not catch it."""


_ERROR_TYPES = {error_type.kind: error_type for error_type in WorkflowError.__subclasses__()}


def truncate_message(message: str) -> str:
    """Also replaces lone surrogates, which the protocol cannot carry."""
    return message.encode(errors="backslashreplace")[:MAX_MESSAGE_BYTES].decode(errors="ignore")


def _format_message(error: BaseException) -> str:
    try:
        return str(error)
    except Exception as format_error:  # noqa: BLE001 - the application's `__str__` can raise any
        return f"<its __str__ raised {type(format_error).__qualname__}>"


def encode_error(error: WorkflowError) -> dict[str, Any]:
    return {"Err": {"kind": error.kind, "message": truncate_message(_format_message(error))}}


def decode_error(fields: dict[str, Any]) -> WorkflowError:
    return _ERROR_TYPES.get(fields["kind"], WorkflowError)(fields["message"])


def _iterate_leaves(error: BaseException) -> Iterator[BaseException]:
    if isinstance(error, BaseExceptionGroup):
        for child in error.exceptions:
            yield from _iterate_leaves(child)
    else:
        yield error


def select_error(error: BaseException) -> BaseException:
    """Returns the member of an exception group that decides the outcome: a bug, else an unknown outcome, else the first."""
    return min(
        _iterate_leaves(error),
        key=lambda leaf: (isinstance(leaf, WorkflowError), not isinstance(leaf, OutcomeUnknownError)),
    )


def format_location(frames: Iterable[tuple[FrameType, int]]) -> str:
    """Names the first line of `frames`, which start at the innermost, that is the application's."""
    frames = list(frames)
    application_frames = (item for item in frames if not item[0].f_code.co_filename.startswith(_LIBRARY_DIRECTORIES))
    # An application that is installed as a package is beside its libraries.
    other_frames = (
        item for item in frames if item[0].f_globals.get("__name__", "").split(".")[0] not in ("quirelog", "asyncio")
    )
    found = next(application_frames, None) or next(other_frames, None)
    return f" at {found[0].f_code.co_filename}:{found[1]} in {found[0].f_code.co_name}" if found else ""


def describe_exception(error: BaseException) -> str:
    if isinstance(error, Defect):
        return str(error)
    location = format_location(reversed(list(traceback.walk_tb(error.__traceback__))))
    return f"{type(error).__qualname__}{location}: {_format_message(error)}"
