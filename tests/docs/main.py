"""Checks the documents. docs/testing.md says what is checked."""

import argparse
import sys
from collections.abc import Iterator

import citations
import commands
import references
from pages import files, page


def manual() -> references.Manual:
    """Every page that describes the present product."""
    top = ["README.md", "ARCHITECTURE.md", "CONTRIBUTING.md", "SECURITY.md"]
    return {name: page(name) for name in top + files(r"(?!journal/).*\.md")}


def problems() -> Iterator[str]:
    pages = manual()
    for it in pages.values():
        yield from citations.broken_links(it)
        yield from citations.missing_tests(it)
        yield from commands.wrong_commands(it)
    # The changelog and the journal may name commands and tests that are gone.
    yield from citations.broken_links(page("CHANGELOG.md"))
    for name in files(r"journal/.*\.md"):
        yield from citations.broken_links(page(name), into="docs/")
    yield from commands.stale_reference()
    for check in references.CHECKS:
        yield from check(pages)


def main() -> int:
    parser = argparse.ArgumentParser(prog="tests/docs/run", description=__doc__)
    parser.add_argument("--write", action="store_true", help="first rewrite the tables of docs/commands.md")
    if parser.parse_args().write:
        commands.write_reference()
    found = list(problems())
    print("\n".join(found) or "The documents agree with each other, the source and the program.")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
