"""A TCP proxy whose subclasses decide what it holds back or loses.

A proxy that falls behind is a fault that no test has dealt. So it does without asyncio, whose streams cost more than
the copying.
"""

from __future__ import annotations

import select
import socket
from collections.abc import Callable
from contextlib import suppress
from typing import Any

from addresses import parse


class Poller:
    """Calls a file's handler whenever it becomes readable or writable. A handler goes on until it would block."""

    def __init__(self) -> None:
        self.epoll = select.epoll()
        self.handlers: dict[int, Callable[[], None]] = {}

    def watch(self, file: Any, handler: Callable[[], None]) -> None:
        self.handlers[file.fileno()] = handler
        self.epoll.register(file, select.EPOLLIN | select.EPOLLOUT | select.EPOLLET)

    def close(self, file: socket.socket) -> None:
        self.handlers.pop(file.fileno(), None)
        file.close()

    def poll(self, seconds: float | None = None) -> None:
        for number, _ in self.epoll.poll(seconds):
            if handler := self.handlers.get(number):
                handler()


class TcpProxy:
    """As it is, it passes everything. All its methods run on the poller's thread."""

    def __init__(self, poller: Poller, address: str, target: str) -> None:
        self.poller, self.target = poller, parse(target)
        self.connections: list[Connection] = []
        self.listener = socket.create_server(parse(address), backlog=1024)
        self.listener.setblocking(False)
        self.address = "{}:{}".format(*self.listener.getsockname())
        poller.watch(self.listener, self.accept)

    def accept(self) -> None:
        with suppress(BlockingIOError):
            while True:
                self.join(self.listener.accept()[0])

    def join(self, client: socket.socket) -> None:
        self.connections.append(connection := Connection(self, client))
        self.flow(connection)

    def flow_all(self) -> None:
        for connection in list(self.connections):
            self.flow(connection)

    def flow(self, connection: Connection) -> None:
        """Passes on what it can. The target is dialled the first time."""
        if not connection.streams:
            connection.dial()
        for stream in connection.streams:
            if connection.is_open:
                stream.flow(self)

    def read_size(self, stream: Stream) -> int:
        return 1 << 16

    def on_read(self, stream: Stream) -> None:
        """May change what the stream has just read, and now holds."""

    def holds_back(self, stream: Stream) -> bool:
        return False

    def send(self, stream: Stream) -> int:
        return stream.sink.send(stream.held)

    def on_end(self, stream: Stream) -> None:
        stream.connection.close()


class Connection:
    def __init__(self, proxy: TcpProxy, client: socket.socket) -> None:
        self.proxy, self.client, self.is_open = proxy, client, True
        #: The client's, and then the server's.
        self.streams: list[Stream] = []
        #: How many times the client has begun to speak, and whether it was the last to do so.
        self.turns, self.client_spoke_last = 0, False

    def dial(self) -> None:
        server = socket.socket()
        self.streams = [Stream(self, self.client, server), Stream(self, server, self.client)]
        try:
            for end in self.client, server:
                end.setblocking(False)
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
                self.proxy.poller.watch(end, lambda: self.proxy.flow(self))
            with suppress(BlockingIOError):
                server.connect(self.proxy.target)
        except OSError:
            self.close()

    def close(self) -> None:
        self.is_open = False
        self.proxy.connections.remove(self)
        for stream in self.streams:
            self.proxy.poller.close(stream.source)


class Stream:
    """One direction of a connection."""

    def __init__(self, connection: Connection, source: socket.socket, sink: socket.socket) -> None:
        self.connection, self.source, self.sink = connection, source, sink
        self.is_answer = sink is connection.client
        self.held, self.carried, self.has_ended = b"", 0, False

    def flow(self, proxy: TcpProxy) -> None:
        try:
            while self.held or not self.has_ended:
                if not self.held:
                    self.read(proxy)
                elif proxy.holds_back(self):
                    return
                else:
                    sent = proxy.send(self)
                    self.held, self.carried = self.held[sent:], self.carried + sent
        except BlockingIOError:
            return
        except ConnectionRefusedError:
            return self.connection.close()
        except (OSError, EOFError):
            self.held, self.has_ended = b"", True
        proxy.on_end(self)

    def read(self, proxy: TcpProxy) -> None:
        self.held = self.source.recv(proxy.read_size(self))
        if not self.held:
            raise EOFError
        self.connection.turns += not (self.is_answer or self.connection.client_spoke_last)
        self.connection.client_spoke_last = not self.is_answer
        proxy.on_read(self)
