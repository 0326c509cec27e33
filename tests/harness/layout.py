"""A fleet's files."""

import json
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
