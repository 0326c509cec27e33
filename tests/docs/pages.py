"""Finds the project's files, and reads as much of Markdown as its documents use."""

import os
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
SOURCE_FOLDERS = ("crates", "deploy", "docs", "examples", "sdk", "solana", "tests", "workloads")
NOT_SOURCE = {"target", "node_modules", "dist", "build", "__pycache__"}
FENCE = re.compile(r"^ *```(\w*)\n(.*?)^ *```$", re.M | re.S)
SPAN = re.compile(r"`([^`\n]+)`")


@dataclass(frozen=True)
class Page:
    #: Its path from the project's root.
    name: str
    text: str

    def prose(self) -> str:
        return FENCE.sub("", self.text)

    def blocks(self, *languages: str) -> list[str]:
        return [code for language, code in FENCE.findall(self.text) if language in languages]

    def spans(self) -> list[str]:
        """All that it has between single backticks."""
        return SPAN.findall(self.prose())

    def links(self) -> list[str]:
        return re.findall(r"\]\(([^)\s]+)\)", SPAN.sub("", self.prose()))

    def headings(self, level: str = "#+") -> list[str]:
        return re.findall(rf"^{level} (.+)$", self.prose(), re.M)

    def anchors(self) -> set[str]:
        """As GitHub makes them from the headings."""
        slugs = Counter(re.sub(r"[^\w -]", "", it.lower()).replace(" ", "-") for it in self.headings())
        return {f"{slug}-{n}" if n else slug for slug, count in slugs.items() for n in range(count)}

    def column(self, title: str) -> set[str]:
        """The code spans in each table's columns whose title matches this pattern."""
        found: set[str] = set()
        for table in re.findall(r"(?:^\|.*\n?)+", self.prose(), re.M):
            titles, *rows = (re.split(r"(?<!\\)\|", line) for line in table.splitlines())
            for row in rows:
                for its_title, cell in zip(titles, row, strict=False):
                    if re.fullmatch(title, its_title.strip(" `"), re.I):
                        found.update(SPAN.findall(cell))
        return found


@cache
def read(name: str) -> str:
    return (ROOT / name).read_text(encoding="utf-8")


def page(name: str) -> Page:
    return Page(name, read(name))


def walk(top: str) -> Iterator[str]:
    for folder, folders, names in os.walk(ROOT / top):
        folders[:] = [it for it in folders if it not in NOT_SOURCE and not it.startswith(".")]
        yield from (str(Path(folder, it).relative_to(ROOT)) for it in names)


@cache
def all_files() -> list[str]:
    return sorted(name for top in (*SOURCE_FOLDERS, "journal") for name in walk(top))


def files(pattern: str) -> list[str]:
    return [name for name in all_files() if re.fullmatch(pattern, name)]


def find_in(names: list[str], pattern: str) -> set[str]:
    return {found for name in names for found in re.findall(pattern, read(name))}
