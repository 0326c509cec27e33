"""A fleet's files."""

import hashlib
import json
import os
import shutil
from collections.abc import Callable
from pathlib import Path
from typing import Any

#: The addresses that a fleet file gives each role.
PORTS = {
    "ledger": ("clients", "admitted", "peers"),
    "hub": ("clients", "private", "peers"),
    "validator": ("hubs", "proofs"),
    "relay": ("address",),
}


def role_of(node: str) -> str:
    """By the name of its folder, such as hub0-1."""
    return node.partition("-")[0].rstrip("0123456789")


def toml(value: Any) -> str:
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{name} = {toml(inner)}" for name, inner in value.items()) + " }"
    return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def settings(**values: Any) -> str:
    return "".join(f"{name} = {toml(value)}\n" for name, value in values.items())


def write_secret(path: Path, content: bytes) -> Path:
    path.touch(0o600)
    path.write_bytes(content)
    return path


def write_key(path: Path, seed: bytes) -> None:
    write_secret(path, f"{seed.hex()}\n".encode())


def write_with_fixed_id(do: Callable[[str], str], file: Path, out: Path) -> list[str]:
    """Writes all folders before any node runs, with the ledger's id in its genesis, as earlier releases did."""
    ledgers, salt = do(f"fleet write {file} {out}").split(), os.urandom(8)
    for folder in map(Path, ledgers):
        genesis = (folder / "genesis.bin").read_bytes()
        genesis = genesis[:8] + salt + genesis[16:]
        (folder / "genesis.bin").write_bytes(genesis)
        shutil.rmtree(folder / "data")
        (folder / "data").mkdir()
        do(f"ledger found {folder}/node.toml")
    others = do(f"fleet write {file} {out} --ledger-id {hashlib.sha256(genesis).hexdigest()[:16]}").split()
    return ledgers + others
