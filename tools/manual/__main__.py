"""Rewrites the generated pages, and then checks all links."""

import argparse
import sys

from manual.generators import GENERATOR_BY_PATH
from manual.links import find_broken_links
from manual.repository import ROOT


def main() -> int:
    parser = argparse.ArgumentParser(prog="manual", description=__doc__)
    parser.add_argument("--links-only", action="store_true", help="rewrite no page, so that no binary is needed")
    if not parser.parse_args().links_only:
        for path, generate_page in GENERATOR_BY_PATH.items():
            (ROOT / path).write_text(generate_page(), encoding="utf-8")
    messages = find_broken_links(ROOT)
    for message in messages:
        print(message, file=sys.stderr)
    return 1 if messages else 0


if __name__ == "__main__":
    sys.exit(main())
