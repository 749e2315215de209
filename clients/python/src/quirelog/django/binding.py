"""Binds each model instance and `QuerySet` to its session, and refuses its use in another.

Django binds them to a database alias, which all sessions share. It has no hook for more, so this module wraps its methods.
"""

from collections.abc import Callable, Iterable
from functools import cache, wraps
from typing import Any, NamedTuple

from django.db import ProgrammingError, connections
from django.db.models import ForeignObject, Model, QuerySet
from django.db.models.base import ModelState
from django.db.models.manager import BaseManager
from django.db.models.query import ModelIterable, RawModelIterable
from django.db.models.sql import Query, RawQuery
from django.db.utils import ConnectionRouter

from .scope import get_scope_session_id, is_importing_in_scope, iterate_in_scope

_BINDING_ATTRIBUTE = "quirelog_binding"
_CHECKED_HINT = "quirelog_is_instance_checked"


class Binding(NamedTuple):
    session_id: str | None
    """None for the database's `NAME`."""
    has_instance: bool = False
    """Whether a query has the key of an instance."""


def check_query_session(query: Any, connection: Any) -> None:
    if binding := query.__dict__.get(_BINDING_ATTRIBUTE):
        _check_session(binding.session_id, connection, "this QuerySet")


def _check_session(session_id: str | None, connection: Any, description: str) -> None:
    default_id = connection.settings_dict["NAME"]
    own_id, selected_id = session_id or default_id, get_scope_session_id() or default_id
    if own_id != selected_id and connection.display_name == "Quirelog":
        selection = f"session {selected_id!r}" if selected_id else "no session"
        raise ProgrammingError(
            f"{description} belongs to session {own_id!r}, but {selection} is selected; "
            f"use it inside use_session({own_id!r}), or query the selected session again"
        )


def _is_bound_instance(value: Any) -> bool:
    """Release 0.4.0 shared the current `Site` among all sessions, so an application may keep one."""
    return (
        isinstance(value, Model) and _BINDING_ATTRIBUTE in value._state.__dict__ and value._meta.label != "sites.Site"
    )


def _check_instances(*values: Any) -> None:
    for value in filter(_is_bound_instance, values):
        if (session_id := value._state.__dict__[_BINDING_ATTRIBUTE]) != get_scope_session_id():
            description = f"the {value._meta.label} with primary key {value.pk!r}"
            _check_session(session_id, connections[value._state.db], description)


def _check_saved_instance(instance: Any, *_: Any, **__: Any) -> None:
    fields = [field for field in instance._meta.concrete_fields if field.is_relation]
    fields += [field for field in instance._meta.private_fields if field.is_relation and field.many_to_one]
    _check_instances(instance, *(field.get_cached_value(instance, None) for field in fields))


def _bind_filter(query: Any, value: Any, *_: Any, **__: Any) -> None:
    if _is_bound_instance(value):
        _check_instances(value)
        check_query_session(query, connections[value._state.db])
        query.__dict__[_BINDING_ATTRIBUTE] = Binding(get_scope_session_id(), has_instance=True)


def _bind_query(query: Any) -> None:
    session_id = get_scope_session_id()
    # A module's `QuerySet` serves all sessions, although Django imports the views during the first request.
    if session_id is not None and _BINDING_ATTRIBUTE not in query.__dict__ and not is_importing_in_scope():
        query.__dict__[_BINDING_ATTRIBUTE] = Binding(session_id)


def _check_queryset(queryset: Any, /, *_: Any, **__: Any) -> None:
    """For the methods that write with another `Query` than that of `queryset`."""
    binding = queryset._query.__dict__.get(_BINDING_ATTRIBUTE)
    if binding and binding.session_id != get_scope_session_id():
        check_query_session(queryset._query, connections[queryset.db])


def _combine_bindings(query: Any, other_query: Any, *_: Any, **__: Any) -> None:
    """The result of `|`, `&` or `^` keeps the more restrictive binding."""
    if bindings := [binding for part in (query, other_query) if (binding := part.__dict__.get(_BINDING_ATTRIBUTE))]:
        query.__dict__[_BINDING_ATTRIBUTE] = max(
            bindings, key=lambda binding: (binding.session_id != get_scope_session_id(), binding.has_instance)
        )


def _bind_related_manager(manager: Any, *_: Any, **__: Any) -> None:
    """These managers read the keys of instances directly. Django creates a class for each relation, on first use."""
    manager_class = type(manager)
    if not hasattr(manager_class, "_apply_rel_filters") or hasattr(manager_class, _BINDING_ATTRIBUTE):
        return
    apply_filters, replace_instances = manager_class._apply_rel_filters, manager_class.set

    @wraps(apply_filters)
    def apply_bound_filters(manager: Any, queryset: Any) -> Any:
        result = apply_filters(manager, queryset)
        _bind_filter(result._query, manager.instance)
        return result

    @wraps(replace_instances)
    def replace_checked_instances(manager: Any, objs: Iterable[Any], **options: Any) -> Any:
        instances = tuple(objs)
        _check_instances(*instances)
        return replace_instances(manager, instances, **options)

    manager_class._apply_rel_filters, manager_class.set = apply_bound_filters, replace_checked_instances
    for name in ("add", "remove"):
        if hasattr(manager_class, name):
            _run_before(manager_class, name, lambda _, *instances, **__: _check_instances(*instances))
    setattr(manager_class, _BINDING_ATTRIBUTE, True)


def _bind_rows_to_their_query(iterable_class: Any) -> None:
    """An iterator builds each instance on demand, perhaps after another session has been selected."""
    iterate = iterable_class.__iter__
    iterable_class.__iter__ = wraps(iterate)(lambda iterable: iterate_in_scope(iterate(iterable)))


class _DatabaseAlias:
    """Django sets an instance's `_state.db` when it loads or saves it."""

    def __get__(self, state: Any, _: type) -> Any:
        return state and state.__dict__.get("db")

    def __set__(self, state: Any, alias: str | None) -> None:
        state.__dict__["db"] = alias
        if alias is None:
            state.__dict__.pop(_BINDING_ATTRIBUTE, None)
        else:
            state.__dict__[_BINDING_ATTRIBUTE] = get_scope_session_id()


def _run_before(owner: type, name: str, hook: Callable[..., None]) -> None:
    method = getattr(owner, name)

    @wraps(method)
    def run_method(*arguments: Any, **options: Any) -> Any:
        hook(*arguments, **options)
        return method(*arguments, **options)

    setattr(owner, name, run_method)


def _check_instance_hints() -> None:
    """A hint from `_add_hints` is checked only in that call, since Django leaves it in the shared `QuerySet` of a `Prefetch`."""
    add_hints = QuerySet._add_hints

    @wraps(add_hints)
    def add_checked_hints(queryset: Any, **hints: Any) -> None:
        if "instance" in hints:
            _check_instances(hints["instance"])
            hints[_CHECKED_HINT] = True
        add_hints(queryset, **hints)

    def wrap_router_method(select_database: Callable[..., str]) -> Callable[..., str]:
        @wraps(select_database)
        def select_checked_database(*arguments: Any, **hints: Any) -> str:
            if not hints.pop(_CHECKED_HINT, False):
                _check_instances(hints.get("instance"))
            return select_database(*arguments, **hints)

        return select_checked_database

    QuerySet._add_hints = add_checked_hints
    for name in ("db_for_read", "db_for_write"):
        setattr(ConnectionRouter, name, wrap_router_method(getattr(ConnectionRouter, name)))


@cache
def bind_objects_to_sessions() -> None:
    ModelState.db = _DatabaseAlias()
    _check_instance_hints()
    _run_before(ConnectionRouter, "allow_relation", lambda *values, **_: _check_instances(*values))
    _run_before(ForeignObject, "get_foreign_related_value", lambda *values, **_: _check_instances(*values))
    for name in ("delete", "prepare_database_save", "refresh_from_db", "save_base"):
        _run_before(Model, name, lambda instance, *_, **__: _check_instances(instance))
    _run_before(Model, "_prepare_related_fields_for_save", _check_saved_instance)

    _run_before(BaseManager, "__init__", _bind_related_manager)
    for iterable_class in (ModelIterable, RawModelIterable):
        _bind_rows_to_their_query(iterable_class)

    for name in ("bulk_create", "bulk_update", "create"):
        _run_before(QuerySet, name, _check_queryset)
    _run_before(Query, "combine", _combine_bindings)
    _run_before(Query, "check_query_object_type", _bind_filter)
    _run_before(RawQuery, "__init__", lambda query, *_, **__: _bind_query(query))
    _run_before(RawQuery, "_execute_query", lambda query: check_query_session(query, connections[query.using]))
    initialize_queryset, copy_queryset = QuerySet.__init__, QuerySet.all

    @wraps(initialize_queryset)
    def initialize_bound_queryset(queryset: Any, *arguments: Any, **options: Any) -> None:
        initialize_queryset(queryset, *arguments, **options)
        _bind_query(queryset._query)

    @wraps(copy_queryset)
    def copy_into_selected_session(queryset: Any) -> Any:
        """Views and forms call `all` to reuse a `QuerySet` in each request."""
        result = copy_queryset(queryset)
        binding = result._query.__dict__.get(_BINDING_ATTRIBUTE)
        if binding and not binding.has_instance and binding.session_id != get_scope_session_id():
            del result._query.__dict__[_BINDING_ATTRIBUTE]
            _bind_query(result._query)
        return result

    QuerySet.__init__, QuerySet.all = initialize_bound_queryset, copy_into_selected_session
