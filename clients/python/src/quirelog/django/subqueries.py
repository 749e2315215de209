"""Fails a subquery that yields several rows where one value is expected. SQLite would use its first row."""

from typing import Any

from django.db.models import ExpressionWrapper, Func
from django.db.models.expressions import ExpressionList
from django.db.models.lookups import In

from .conversions import build_failure
from .operations import Fragment, fill_template
from .value_types import Conversion

# The result is a bare column, which keeps the affinity and the declared type of the subquery's.
_SINGLE_ROW_TEMPLATE = (
    "(WITH unchecked(value) AS {0} SELECT value FROM "
    "(SELECT value, count(*) AS row_count FROM (SELECT value FROM unchecked LIMIT 2)) "
    f"WHERE CASE WHEN row_count > 1 THEN {build_failure('a subquery that is used as a value has several rows')} ELSE 1 END)"
)


def has_application_sql(node: Any) -> bool:
    """Whether the application defines the SQL of `node`, which may then use every row of a subquery."""
    return type(node) is Func or not type(node).__module__.startswith(("django.", f"{__package__}."))


def list_row_set_operands(node: Any) -> list[Any]:
    """Returns the operands of which `node`, one of Django's own, uses every row."""
    return [_unwrap_operand(node.rhs)] if isinstance(node, In) else []


def check_single_row(node: Any, fragment: Fragment) -> Fragment:
    """`fragment` is the SQL of `node`, which is a plain subquery."""
    query = getattr(node, "query", node)
    is_limited = query.high_mark is not None and query.high_mark - query.low_mark <= 1
    column_count = len(query.select) + len(query.annotation_select) + len(query.extra_select)
    return fragment if is_limited or column_count != 1 else fill_template(_SINGLE_ROW_TEMPLATE, fragment)


def _unwrap_operand(node: Any) -> Any:
    """`IN ((SELECT ...))` uses every row too."""
    while isinstance(node, Conversion | ExpressionWrapper | ExpressionList) and len(node.get_source_expressions()) == 1:
        (node,) = node.get_source_expressions()
    return node
