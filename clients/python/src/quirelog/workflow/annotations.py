"""Reads the types of inputs and results from the application's functions."""

import inspect
import sys
from collections.abc import Callable
from functools import lru_cache, partial
from types import FunctionType, SimpleNamespace
from typing import Any, get_type_hints

from ..payloads import PayloadCodec, PayloadError, get_codec


@lru_cache(maxsize=4096)
def _resolve_codec(annotation: Any, module_name: str) -> PayloadCodec:
    """Resolves only one annotation, because the others may name types that exist only for a type checker."""
    holder = SimpleNamespace(__annotations__={"value": annotation})
    try:
        hints = get_type_hints(holder, getattr(sys.modules.get(module_name), "__dict__", {}), include_extras=True)
    except NameError as error:
        raise PayloadError(f"annotation {annotation!r} is not defined in module {module_name}: {error}") from error
    return get_codec(hints["value"])


def get_annotation_codec(function: Callable[..., Any], name: str) -> PayloadCodec:
    """`name` is a parameter of `function`, or "return". Without an annotation, values are plain JSON."""
    if type(function) is not FunctionType:
        while isinstance(function, partial):
            function = function.func
        if not inspect.isroutine(function):
            function = type(function).__call__
    annotation = getattr(function, "__annotations__", {}).get(name, Any)
    return _resolve_codec(annotation, getattr(function, "__module__", ""))


def is_async_function(function: Callable[..., Any]) -> bool:
    """`inspect` takes five calls for what is nearly always one flag."""
    if type(function) is FunctionType:
        return bool(function.__code__.co_flags & inspect.CO_COROUTINE)
    return inspect.iscoroutinefunction(function) or inspect.iscoroutinefunction(type(function).__call__)
