"""The session of the current context. Django's threads and connections are shared by requests, and contexts are not."""

import sys
from collections import UserDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from contextvars import Context, ContextVar, copy_context
from dataclasses import dataclass, field
from functools import cache
from types import FrameType
from typing import Any, TypeVar

from django.apps import apps

T = TypeVar("T")


@dataclass(frozen=True)
class Scope:
    session_id: str | None
    import_depth: int = 0
    """The number of imports that were running when the block began."""
    content_type_caches: dict[type, dict[str, Any]] = field(default_factory=dict)
    """By model class, since each state of a migration has its own."""
    site_cache: dict[Any, Any] = field(default_factory=dict)


_default_scope = Scope(None)
_current_scope = ContextVar("quirelog_scope", default=_default_scope)


def get_scope_session_id() -> str | None:
    return _current_scope.get().session_id


def is_importing_in_scope() -> bool:
    """Returns whether the caller runs in the import of a module that began inside the current block."""
    return _count_running_imports() > _current_scope.get().import_depth


def _count_running_imports() -> int:
    import_count = 0
    frame: FrameType | None = sys._getframe()
    while frame:
        import_count += frame.f_code.co_name == "_find_and_load"
        frame = frame.f_back
    return import_count


def iterate_in_scope(iterator: Iterator[T]) -> Iterator[T]:
    """Produces each item in the session that was selected for the first."""
    scope = _current_scope.get()
    while True:
        token = _current_scope.set(scope)
        try:
            item = next(iterator)
        except StopIteration:
            return
        finally:
            _current_scope.reset(token)
        yield item


def create_context_getter() -> Callable[[], Context]:
    """The getter's first call copies its caller's context, and selects the session of this call in that copy."""
    scope = _current_scope.get()

    @cache
    def get_context() -> Context:
        context = copy_context()
        context.run(_current_scope.set, scope)
        return context

    return get_context


@contextmanager
def use_session(session_id: str | None) -> Iterator[None]:
    """Sends the block's queries to `session_id`, or with None to the database's `NAME`."""
    if session_id == "":
        raise ValueError("session_id must not be empty")
    _isolate_content_types()
    _isolate_sites()
    token = _current_scope.set(_default_scope if session_id is None else Scope(session_id, _count_running_imports()))
    try:
        yield
    finally:
        _current_scope.reset(token)


@cache
def _isolate_content_types() -> None:
    """Django caches them by database alias, but their ids differ between sessions. It has no hook for that."""
    if apps.is_installed("django.contrib.contenttypes"):
        from django.contrib.contenttypes.models import ContentTypeManager

        ContentTypeManager._cache = property(
            lambda manager: _current_scope.get().content_type_caches.setdefault(manager.model, {}), lambda *_: None
        )


class _SiteCache(UserDict[Any, Any]):
    def __init__(self) -> None:
        pass

    @property
    def data(self) -> dict[Any, Any]:  # type: ignore[override]
        return _current_scope.get().site_cache

    def __delitem__(self, key: Any) -> None:
        """A block may have selected the database's `NAME`, whose cache outlasts it."""
        for scope in (_current_scope.get(), _default_scope):
            scope.site_cache.pop(key, None)


@cache
def _isolate_sites() -> None:
    """Django caches the current `Site` for the whole process."""
    if apps.is_installed("django.contrib.sites"):
        from django.contrib.sites import models

        models.SITE_CACHE = _SiteCache()
        models.SiteManager.clear_cache = lambda _: models.SITE_CACHE.clear()
