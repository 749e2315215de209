"""Shows workflow code the time of its last event in place of the system clock, so that a replay reads the same value."""

import asyncio
import ctypes
import gc
import time
from collections.abc import Callable
from datetime import UTC, date, datetime, tzinfo
from typing import Any

from .event_loop import WorkflowLoop


def _find_recorded_time_ms() -> int | None:
    loop = asyncio._get_running_loop()
    return loop.time_ms if isinstance(loop, WorkflowLoop) else None


class _ClockFunction:
    """Like the built-in function that it replaces, it does not become a method as the attribute of a class."""

    def __init__(self, read_real_clock: Callable[[], float], convert_ms: Callable[[int], float]) -> None:
        self.__wrapped__, self.__name__ = read_real_clock, read_real_clock.__name__
        self._convert_ms = convert_ms

    def __call__(self) -> float:
        time_ms = _find_recorded_time_ms()
        return self.__wrapped__() if time_ms is None else self._convert_ms(time_ms)


class _FunctionWithDefaultTime:
    """Wraps a function of the module `time` whose argument at `time_index` defaults to the current time."""

    def __init__(self, function: Callable[..., Any], time_index: int, convert_s: Callable[[float], object]) -> None:
        self.__wrapped__, self.__name__ = function, function.__name__
        self._time_index, self._convert_s = time_index, convert_s

    def __call__(self, *arguments: Any) -> Any:
        index = self._time_index
        is_time_omitted = len(arguments) == index or (len(arguments) == index + 1 and arguments[index] is None)
        if is_time_omitted and (time_ms := _find_recorded_time_ms()) is not None:
            arguments = *arguments[:index], self._convert_s(time_ms / 1_000)
        return self.__wrapped__(*arguments)


def _wrap_class_method(owner: type, name: str, convert_s: Callable[..., date]) -> None:
    """`convert_s` takes the class, the recorded time and the method's arguments."""
    # A built-in class refuses `setattr`, and a subclass would miss every earlier `from datetime import datetime`.
    (attributes,) = gc.get_referents(vars(owner))
    original_method = attributes[name]

    def read_clock(cls: type, *arguments: Any, **keywords: Any) -> Any:
        time_ms = _find_recorded_time_ms()
        if time_ms is None:
            return original_method.__get__(None, cls)(*arguments, **keywords)
        return convert_s(cls, time_ms / 1_000, *arguments, **keywords)

    read_clock.__name__, read_clock.__doc__ = name, original_method.__doc__
    attributes[name] = classmethod(read_clock)
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(owner))


def _create_datetime(cls: type[datetime], time_s: float, tz: tzinfo | None = None) -> datetime:
    return cls.fromtimestamp(time_s, tz)


def wrap_system_clock() -> None:
    """Other code reads the real clock."""
    time.time = _ClockFunction(time.time, lambda time_ms: time_ms / 1_000)
    time.time_ns = _ClockFunction(time.time_ns, lambda time_ms: time_ms * 1_000_000)  # type: ignore[assignment]
    for name, time_index in ("asctime", 0), ("strftime", 1):
        setattr(time, name, _FunctionWithDefaultTime(getattr(time, name), time_index, time.localtime))
    for name in "ctime", "gmtime", "localtime":
        setattr(time, name, _FunctionWithDefaultTime(getattr(time, name), 0, float))
    _wrap_class_method(datetime, "now", _create_datetime)
    _wrap_class_method(datetime, "utcnow", lambda cls, time_s: _create_datetime(cls, time_s, UTC).replace(tzinfo=None))
    _wrap_class_method(date, "today", lambda cls, time_s: cls.fromtimestamp(time_s))
