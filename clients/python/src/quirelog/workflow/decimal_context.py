"""The context of the module `decimal`, which is mutable, so each workflow and each call of a step's function gets a copy."""

import decimal


def copy_custom_context() -> decimal.Context | None:
    """Returns None if the current context computes as that of a new thread does."""
    context, default = decimal.getcontext(), decimal.DefaultContext
    names = "prec", "rounding", "Emin", "Emax", "capitals", "clamp", "traps"
    if all(getattr(context, name) == getattr(default, name) for name in names):
        return None
    copy = context.copy()
    copy.clear_flags()
    return copy
