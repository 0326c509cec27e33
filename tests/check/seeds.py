"""The seeds that the check plays: one that follows from the source and the tests, and those that have failed."""

import hashlib
import os
import tomllib
from collections.abc import Iterator
from functools import cache
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
FAILED = Path(__file__).with_name("failed-seeds.toml")
SOURCE = ("crates", "examples", "sdk", "solana", "tests", "workloads")
GENERATED = {"target", "node_modules", "dist", "build", "__pycache__"}
#: What plays one seed of each suite.
SUITES = {
    "promises": "tests/promises/run --seed {}",
    "independent": "tests/independent/run --seed {}",
    "storage": "tests/independent/run --storage --seed {}",
    "simulation": '"$METERLINE-sim" run 200 --from {}',
}


def sources(root: Path) -> Iterator[Path]:
    """No document is among them, so the last check of a change and CI's play the same seeds."""
    yield root / "Cargo.lock"
    for top in SOURCE:
        for folder, folders, files in os.walk(root / top):
            folders[:] = [it for it in folders if it not in GENERATED and not it.startswith(".")]
            yield from (Path(folder, it) for it in files if not it.endswith(".md"))


@cache
def digest(root: Path) -> bytes:
    each = sorted((str(it.relative_to(root)), hashlib.sha256(it.read_bytes()).digest()) for it in sources(root))
    return hashlib.sha256(repr(each).encode()).digest()


def fresh(suite: str, root: Path = ROOT) -> int:
    return int.from_bytes(hashlib.sha256(digest(root) + suite.encode()).digest()[:4])


def failed(table: str) -> list[tuple[str, int]]:
    return [(suite, seed) for suite, seeds in tomllib.loads(FAILED.read_text())[table].items() for seed in seeds]
