"""Checks that the pages, headings, files and tests that a document names exist."""

import os
import re
from collections.abc import Iterator
from functools import cache
from urllib.parse import unquote, urlsplit

from pages import ROOT, SOURCE_FOLDERS, Page, all_files, files, find_in, page

PATH = re.compile(rf"(?:{'|'.join(SOURCE_FOLDERS)})/[\w./-]*")
TEST_FILE = re.compile(r"test_\w+\.py")
#: A Rust test's name is a sentence, so it has five words or more.
TEST = re.compile(r"test_\w+|[a-z0-9]+(?:_[a-z0-9]+){4,}")


def broken_links(source: Page, into: str = "") -> Iterator[str]:
    """Only the links whose target's path begins with `into` are checked."""
    for link in source.links():
        url = urlsplit(link)
        relative = os.path.join(os.path.dirname(source.name), unquote(url.path))
        target = os.path.normpath(relative) if url.path else source.name
        if url.scheme or not target.startswith(into):
            continue
        if target.startswith(("..", "/")) or not (ROOT / target).exists():
            yield f"{source.name}: the link {link} leads to no file"
        elif url.fragment and target.endswith(".md") and url.fragment not in page(target).anchors():
            yield f"{source.name}: the link {link} leads to no heading"


@cache
def known_names() -> set[str]:
    """Every function, and the fields and strings, since a setting's or a metric's name can be as long as a test's."""
    return find_in(files(r"(?!tests/docs/).*\.(rs|py)"), r'(?:\bfn |\bdef |\bpub (?=\w+:)|"(?=\w+"))(\w+)')


def missing_tests(source: Page) -> Iterator[str]:
    for span in source.spans():
        if TEST.fullmatch(span) and not {span, span.removesuffix("_total")} & known_names():
            yield f"{source.name}: there is no test {span}"
        elif TEST_FILE.fullmatch(span) and not any(it.endswith(f"/{span}") for it in all_files()):
            yield f"{source.name}: there is no file {span}"
        elif PATH.fullmatch(span) and not (ROOT / span).exists():
            yield f"{source.name}: there is no path {span}"
