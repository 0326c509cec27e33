"""Addresses that no other test can take, even while their server is down. They are held until this process ends."""

import errno
import secrets
import socket
from collections.abc import Iterator

#: Linux gives the ports from this one on to outgoing connections, and to servers that ask for any.
FIRST_EPHEMERAL_PORT = 32768
_held: list[socket.socket] = []


def parse(address: str) -> tuple[str, int]:
    host, port = address.rsplit(":", 1)
    return host, int(port)


def claim(name: str) -> socket.socket | None:
    """A lock among all the machine's tests, which lasts until it is closed. None if another test has it."""
    lock = socket.socket(socket.AF_UNIX)
    try:
        lock.bind(f"\0meterline-tests/{name}")
    except OSError as error:
        lock.close()
        if error.errno == errno.EADDRINUSE:
            return None
        raise
    return lock


def own_subnet() -> str:
    """The first three numbers of addresses, all of which are loopback."""
    while True:
        subnet = f"127.{1 + secrets.randbelow(250)}.{1 + secrets.randbelow(250)}"
        if lock := claim(subnet):
            _held.append(lock)
            return subnet


def own_host() -> str:
    return f"{own_subnet()}.{1 + secrets.randbelow(250)}"


def addresses_at(host: str, first_port: int) -> Iterator[str]:
    return map(f"{host}:{{}}".format, range(first_port, FIRST_EPHEMERAL_PORT))


def reserve_port() -> str:
    """A port of 127.0.0.1, for a server that is yet to start."""
    reservation = socket.socket()
    # With this option on both sockets, the server can bind the port too, since this one never listens.
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    _held.append(reservation)
    return str(reservation.getsockname()[1])
