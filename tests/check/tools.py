"""What the check needs from the machine. The suites install their Python and npm packages inside the project."""

import os
import resource
import subprocess
import sys
from typing import NamedTuple


class Tool(NamedTuple):
    name: str
    #: A shell command that succeeds if the tool is there.
    probe: str
    #: Debian's packages for it, or else a command that installs it.
    packages: str = ""
    command: str = ""


BASIC = [
    Tool("a C compiler", "command -v cc", "build-essential"),
    Tool("Python's venv", "python3 -c 'import ensurepip'", "python3-venv"),
    Tool("Node and npm", "command -v node && command -v npm", "nodejs npm"),
    Tool("ps", "command -v ps", "procps"),
    Tool("flock, setpriv and taskset", "command -v flock && command -v setpriv && command -v taskset", "util-linux"),
    Tool("rustfmt", "cargo fmt --version", command="rustup component add rustfmt"),
    Tool("clippy", "cargo clippy --version", command="rustup component add clippy"),
    Tool("cargo-nextest", "cargo nextest --version", command="cargo install --locked cargo-nextest@0.9.143"),
]
#: What tests run beside the product.
PEERS = [
    Tool("mkfs.ext4", "command -v mkfs.ext4", "e2fsprogs"),
    Tool("Chromium", "command -v chromium", "chromium"),
    Tool("PostgreSQL's server", "command -v initdb || ls /usr/lib/postgresql/*/bin/initdb", "postgresql"),
    Tool("nginx", "command -v nginx", "nginx"),
    Tool("ip and nft", "command -v ip && command -v nft", "iproute2 nftables"),
    Tool("promtool", "command -v promtool", "prometheus"),
]


def missing(tools: list[Tool]) -> list[Tool]:
    return [it for it in tools if subprocess.run(it.probe, shell=True, capture_output=True).returncode != 0]


def installers(tools: list[Tool]) -> list[str]:
    commands = [it.command for it in tools if it.command]
    if packages := " ".join(it.packages for it in tools if it.packages):
        apt = "apt-get" if os.geteuid() == 0 else "sudo apt-get"
        commands[:0] = [f"{apt} update", f"{apt} install --yes --no-install-recommends {packages}"]
    return commands


def install() -> None:
    for command in installers(missing(BASIC + PEERS)):
        subprocess.run(command, shell=True, check=True, env=os.environ | {"DEBIAN_FRONTEND": "noninteractive"})


def require(tools: list[Tool]) -> None:
    if lacking := missing(tools):
        names = ", ".join(it.name for it in lacking)
        sys.exit("\n    ".join([f"This machine lacks {names}. `./check --install` runs:", *installers(lacking)]))


def require_descriptors(count: int) -> None:
    if (limit := resource.getrlimit(resource.RLIMIT_NOFILE)[1]) < count:
        sys.exit(f"The floods need a hard limit of {count} open files, and `ulimit -Hn` is {limit}.")
