"""Makes a field's new name reach the indexes, constraints and generated fields that use it.

Django's migration state keeps the old name in those. PostgreSQL never reads them again, but each rebuild of a table does.
"""

from copy import copy
from functools import cache, wraps
from typing import Any

from django.db.migrations.state import ProjectState
from django.db.models import F, Q
from django.db.models.constants import LOOKUP_SEP

NewNames = dict[str, str]


def list_new_names(field: Any, old_name: str, new_name: str) -> NewNames:
    """An expression can also name a relation by the attribute of its key."""
    return {old_name: new_name, **({f"{old_name}_id": f"{new_name}_id"} if field.is_relation else {})}


def _rename_path(path: str, new_names: NewNames) -> str:
    prefix = "-" if path.startswith("-") else ""
    name, *lookups = path.removeprefix(prefix).split(LOOKUP_SEP)
    return f"{prefix}{LOOKUP_SEP.join([new_names.get(name, name), *lookups])}"


def _rename_in_expression(node: Any, new_names: NewNames) -> Any:
    if type(node) in (list, tuple):
        return type(node)(_rename_in_expression(element, new_names) for element in node)
    if not hasattr(node, "resolve_expression"):
        return node
    result = copy(node)
    if isinstance(node, F):
        result.name = _rename_path(node.name, new_names)
    elif isinstance(node, Q):
        result.children = [
            (_rename_path(child[0], new_names), _rename_in_expression(child[1], new_names))
            if isinstance(child, tuple)
            else _rename_in_expression(child, new_names)
            for child in node.children
        ]
    elif sources := node.get_source_expressions():
        result.set_source_expressions(_rename_in_expression(sources, new_names))
    return result


def rename_in_definition(definition: Any, new_names: NewNames) -> Any:
    """Returns a copy of an index, a constraint or a generated field."""
    result = copy(definition)
    for name in ("expression", "expressions", "condition"):
        if value := vars(definition).get(name):
            setattr(result, name, _rename_in_expression(value, new_names))
    for name in ("fields", "include"):
        if paths := vars(definition).get(name):
            setattr(result, name, type(paths)(_rename_path(path, new_names) for path in paths))
    if orders := vars(definition).get("fields_orders"):
        result.fields_orders = [(new_names.get(name, name), order) for name, order in orders]
    return result


@cache
def follow_renames_in_states() -> None:
    """Django has no hook for this."""
    rename_field = ProjectState.rename_field

    @wraps(rename_field)
    def rename_field_and_uses(state: Any, app_label: str, model_name: str, old_name: str, new_name: str) -> None:
        model = state.models[app_label, model_name]
        if old_name in model.fields:
            new_names = list_new_names(model.fields[old_name], old_name, new_name)
            for option in ("indexes", "constraints"):
                model.options[option] = [rename_in_definition(entry, new_names) for entry in model.options[option]]
            for name, field in model.fields.items():
                if field.generated:
                    model.fields[name] = rename_in_definition(field, new_names)
        rename_field(state, app_label, model_name, old_name, new_name)

    ProjectState.rename_field = rename_field_and_uses
