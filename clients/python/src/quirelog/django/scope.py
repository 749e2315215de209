"""The session of the current context. Django's threads and connections are shared by requests, and contexts are not."""

from collections.abc import Iterator
from contextlib import contextmanager
from contextvars import ContextVar
from dataclasses import dataclass, field
from functools import cache
from typing import Any

from django.apps import apps


@dataclass(frozen=True)
class Scope:
    session_id: str | None
    content_type_cache: dict[str, Any] = field(default_factory=dict)


_default_scope = Scope(None)
_current_scope = ContextVar("quirelog_scope", default=_default_scope)


def get_scope_session_id() -> str | None:
    return _current_scope.get().session_id


@contextmanager
def use_session(session_id: str | None) -> Iterator[None]:
    """Sends the block's queries to `session_id`, or with None to the database's `NAME`."""
    if session_id == "":
        raise ValueError("session_id must not be empty")
    _isolate_content_types()
    token = _current_scope.set(_default_scope if session_id is None else Scope(session_id))
    try:
        yield
    finally:
        _current_scope.reset(token)


@cache
def _isolate_content_types() -> None:
    """Django caches them by database alias, but their ids differ between sessions. It has no hook for that."""
    if apps.is_installed("django.contrib.contenttypes"):
        from django.contrib.contenttypes.models import ContentTypeManager

        ContentTypeManager._cache = property(lambda _: _current_scope.get().content_type_cache, lambda *_: None)
