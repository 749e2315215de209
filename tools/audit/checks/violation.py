"""What the checks share: their result type and the grouping of attempts."""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator

from audit.record import Attempt

# Each item is the name of a rule and a description of one violation.
Violations = Iterator[tuple[str, str]]


def group_attempts(attempts: Iterable[Attempt], get_key: Callable[[Attempt], str]) -> defaultdict[str, list[Attempt]]:
    groups = defaultdict(list)
    for attempt in attempts:
        groups[get_key(attempt)].append(attempt)
    return groups
