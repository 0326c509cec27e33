"""A harm that did nothing would let every fault test pass."""

import socket
from collections.abc import Callable, Iterator
from contextlib import ExitStack

import pytest

import addresses
from links import CHOKE_AFTER_BYTES, MTU, Links, set_harms
from waits import PATIENCE_S

Link = tuple[socket.socket, socket.socket, Callable[..., None]]


@pytest.fixture
def link() -> Iterator[Link]:
    """A client, its server, and a function that sets the harms between them."""
    links = Links()
    with socket.create_server(("127.0.0.1", 0)) as listener, links.process:
        address = links.open("127.0.0.1:0", f"127.0.0.1:{listener.getsockname()[1]}")
        with socket.create_connection(addresses.parse(address)) as client, listener.accept()[0] as server:
            yield client, server, lambda *harms: set_harms([(links, address, harms)])


def hear(end: socket.socket, count: int) -> bytes:
    end.settimeout(PATIENCE_S)
    with end.makefile("rb") as stream:
        return stream.read(count)


def assert_silent(end: socket.socket) -> None:
    end.settimeout(0.2)
    with pytest.raises(TimeoutError):
        end.recv(1)


@pytest.mark.parametrize("name, passed", [("cut", 0), ("held", 0), ("narrow", MTU), ("choked", CHOKE_AFTER_BYTES + 1)])
def test_a_harm_holds_bytes_back_and_loses_none(link: Link, name: str, passed: int) -> None:
    client, server, harm = link
    harm(name)
    client.sendall(b"a" * passed)
    assert hear(server, passed) == b"a" * passed
    client.sendall(large := b"b" * (MTU + 1))
    assert_silent(server)
    harm()
    assert hear(server, len(large)) == large


def test_a_close_passes_a_held_link_but_not_a_cut_one(link: Link) -> None:
    client, server, harm = link
    harm("cut")
    client.close()
    assert_silent(server)
    harm("held")
    assert hear(server, 1) == b""


def test_a_mute_link_passes_the_request_and_never_the_answer(link: Link) -> None:
    client, server, harm = link
    harm("mute")
    server.sendall(b"answer")
    # The proxy has looked at the answer by the time that a second order holds.
    harm("mute"), harm("mute")
    client.sendall(b"request")
    assert hear(server, 7) == b"request"
    assert_silent(client)
    harm()
    assert hear(client, 1) == b""


def test_a_subnet_is_given_out_once_even_if_it_is_drawn_twice(monkeypatch: pytest.MonkeyPatch) -> None:
    first, draw = addresses.own_subnet(), addresses.secrets.randbelow
    again = [int(number) - 1 for number in first.split(".")[1:]]
    monkeypatch.setattr(addresses.secrets, "randbelow", lambda most: again.pop(0) if again else draw(most))
    assert addresses.own_subnet() != first and not again


def test_a_reserved_port_goes_to_no_other_server_or_client() -> None:
    reserved = {int(addresses.reserve_port()) for _ in range(500)}
    assert len(reserved) == 500
    for _ in range(500):
        with ExitStack() as stack:
            server = stack.enter_context(socket.create_server(("127.0.0.1", 0)))
            client = stack.enter_context(socket.create_connection(server.getsockname()))
            assert not {server.getsockname()[1], client.getsockname()[1]} & reserved
    socket.create_server(("127.0.0.1", reserved.pop())).close()
