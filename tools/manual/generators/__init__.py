"""One module for each generated page."""

from collections.abc import Callable

from manual.generators import journal, metrics, options, routes

GENERATOR_BY_PATH: dict[str, Callable[[], str]] = {
    "docs/metrics.md": metrics.generate_page,
    "docs/options.md": options.generate_page,
    "docs/routes.md": routes.generate_page,
    "journal/README.md": journal.generate_page,
}
