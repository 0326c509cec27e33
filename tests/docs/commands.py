"""Checks the documents' `meterline` commands against the program's help, and writes the reference from it."""

import os
import re
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from functools import cache

from pages import ROOT, Page

REFERENCE = ROOT / "docs/commands.md"
GENERATED = re.compile(r"(?<=<!-- tests/docs/run --write begins -->\n).*(?=<!-- tests/docs/run --write ends -->)", re.S)
#: `meterline` where a shell would run it, and its arguments up to the end of that command.
INVOCATION = re.compile(r"(?:^|[|;&(]) *(?:\$ )?(?:[A-Z_]+=\S* )*meterline(?= ([^|;&()#>\n]*))", re.M)
#: The reference has a table for each, by how a command's summary begins.
ROLES = {"As a payer: ": "For payers", "As a provider: ": "For providers"}


@dataclass(frozen=True)
class Help:
    usage: str
    #: Each one's summary, by its name.
    subcommands: dict[str, str]
    #: Whether each takes a value, by its name.
    options: dict[str, bool]


@cache
def help_of(*path: str) -> Help | None:
    # The environment is empty, since the help shows the values of some variables.
    done = subprocess.run([os.environ["METERLINE"], "help", *path], capture_output=True, encoding="utf-8", env={})
    if done.returncode != 0:
        return None
    usage = re.findall(r"^Usage: \S+ (.*)", done.stdout, re.M)[0]
    listed = "".join(re.findall(r"^Commands:\n((?:.+\n)+)", done.stdout, re.M))
    subcommands = {name: summary for name, summary in re.findall(r"^  (\S+) *(.*)", listed, re.M) if name != "help"}
    options = re.findall(r"^(?:  -\w, | {6})(--[\w-]+)( <)?", done.stdout, re.M)
    return Help(usage, subcommands, {name: bool(value) for name, value in options})


def mistake(arguments: list[str]) -> str | None:
    path: list[str] = []
    words = iter(arguments)
    while (known := help_of(*path)) and (word := next(words, None)):
        option, has_value, _ = word.strip("[]").partition("=")
        if option.startswith("--"):
            if option not in known.options:
                return f"`{' '.join(['meterline', *path])}` has no option {option}"
            if known.options[option] and not has_value:
                next(words, None)
        elif known.subcommands:
            if word == "help" or not word[0].islower():
                return None  # A placeholder, such as COMMAND.
            path.append(word)
    return None if known else f"there is no command `meterline {' '.join(path)}`"


def wrong_commands(source: Page) -> Iterator[str]:
    for code in source.spans() + source.blocks("sh", ""):
        # A substitution is checked by itself, and is one word of the command around it.
        joined, substitution = code.replace("\\\n", " "), r"\$\(([^()]*)\)"
        for part in re.sub(substitution, "VALUE", joined), *re.findall(substitution, joined):
            for arguments in INVOCATION.findall(part):
                if problem := mistake(arguments.split()):
                    yield f"{source.name}: {problem}"


def rows(path: tuple[str, ...], summary: str) -> Iterator[str]:
    known, top = help_of(*path), help_of()
    assert known and top
    for name, its_summary in known.subcommands.items():
        yield from rows((*path, name), its_summary)
    if not known.subcommands:
        usage = re.sub(r" \[OPTIONS\]|[<>]", "", known.usage).replace("|", r"\|")
        shown = {*re.findall(r"--[\w-]+", usage), *top.options}
        others = " ".join(f"`{it}`" for it in known.options if it not in shown)
        yield f"| `{usage}` | {summary[:1].upper()}{summary[1:]} | {others} |\n"


def tables() -> str:
    top = help_of()
    assert top
    sections: dict[str, list[str]] = {title: [] for title in ("For anyone", *ROLES.values())}
    for name, summary in top.subcommands.items():
        role = next((it for it in ROLES if summary.startswith(it)), "")
        is_group = (known := help_of(name)) and known.subcommands
        title = f"`meterline {name}`" if is_group else ROLES.get(role, "For anyone")
        sections.setdefault(title, []).extend(rows((name,), summary.removeprefix(role)))
    head = "| Command | What it does | Other options |\n|---|---|---|\n"
    return "".join(f"\n## {title}\n\n{head}{''.join(lines)}" for title, lines in sections.items()) + "\n"


def current_reference() -> str:
    text, count = GENERATED.subn(lambda _: tables(), REFERENCE.read_text(encoding="utf-8"))
    assert count == 1, "docs/commands.md has lost the comments around its tables"
    return text


def write_reference() -> None:
    REFERENCE.write_text(current_reference(), encoding="utf-8")


def stale_reference() -> Iterator[str]:
    if REFERENCE.read_text(encoding="utf-8") != current_reference():
        yield "docs/commands.md differs from the program's help: run tests/docs/run --write"
