"""Makes the references that were taken before a function was wrapped, as by `from time import time`, reach its wrapper."""

import dataclasses
import gc
import sys
from collections.abc import Callable
from contextlib import suppress
from types import BuiltinFunctionType, CellType, FunctionType, ModuleType
from typing import Any


def replace_earlier_references(find_wrapper: Callable[[BuiltinFunctionType], Any]) -> None:
    """Replaces built-in functions in globals, closures, defaults and dataclass fields. `find_wrapper` may return None."""

    def replace_value(value: Any) -> Any:
        return (type(value) is BuiltinFunctionType and find_wrapper(value)) or value

    def replace_entries(dictionary: dict[str, Any]) -> None:
        dictionary.update(
            {name: new for name, old in dictionary.copy().items() if (new := replace_value(old)) is not old}
        )

    namespaces_by_id: dict[int, dict[str, Any]] = {}
    for holder in gc.get_objects():
        if type(holder) is CellType:
            with suppress(ValueError):
                if (wrapper := replace_value(value := holder.cell_contents)) is not value:
                    holder.cell_contents = wrapper
        elif type(holder) is dataclasses.Field:
            holder.default_factory = replace_value(holder.default_factory)
        elif type(holder) is ModuleType:
            namespaces_by_id[id(vars(holder))] = vars(holder)
        elif type(holder) is FunctionType:
            namespaces_by_id[id(holder.__globals__)] = holder.__globals__
            if BuiltinFunctionType in map(type, holder.__defaults__ or ()):
                holder.__defaults__ = tuple(map(replace_value, holder.__defaults__ or ()))
            replace_entries(holder.__kwdefaults__ or {})
    for namespace in namespaces_by_id.values():
        if str(namespace.get("__name__")).partition(".")[0] not in sys.stdlib_module_names:
            replace_entries(namespace)
