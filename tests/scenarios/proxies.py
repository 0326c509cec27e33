"""TCP proxies that lose or hold what passes between a client and a server."""

import socket
import struct
import time
from contextlib import suppress
from pathlib import Path

from tcp_proxy import Connection, Poller, Stream, TcpProxy
from web import in_background


class OnThread(TcpProxy):
    """It runs on a thread of its own. When one end leaves, the other learns of it only once it has spoken again."""

    def __init__(self, address, target):
        super().__init__(Poller(), address, target)
        self.waker, self.woken = socket.socketpair()
        self.woken.setblocking(False)
        self.poller.watch(self.woken, self.on_wake)
        in_background(self.run)

    def run(self):
        while True:
            self.poller.poll()

    def wake(self):
        """Has it look again at all that it holds back. Any thread may call this."""
        self.waker.send(b".")

    def on_wake(self):
        with suppress(BlockingIOError):
            self.woken.recv(1 << 16)
        self.flow_all()

    def on_read(self, stream):
        stream.has_ended = any(it.has_ended for it in stream.connection.streams)

    def on_end(self, stream):
        if all(it.has_ended and not it.held for it in stream.connection.streams):
            stream.connection.close()


class Proxy(OnThread):
    """While `mutes_after` is set, a connection loses all answers once its client has spoken that many times.

    With 3, the handshake and the greeting pass, and the answer to the voucher does not."""

    mutes_after = None

    def on_read(self, stream):
        super().on_read(stream)
        if stream.is_answer and self.is_mute(stream.connection):
            stream.held = b""

    def is_mute(self, connection):
        return (turns := self.mutes_after) is not None and connection.turns >= turns


class MutesSome(Proxy):
    """Only the processes in `muted` lose the answers to their vouchers."""

    muted, mutes_after = (), 3

    def is_mute(self, connection):
        return super().is_mute(connection) and any(is_peer(it, connection.client) for it in self.muted)


def peer_inode(connection):
    """The inode of the socket at the other end of a connection within this machine, or None if that is gone.

    It asks sock_diag(7) for that one socket. /proc/net/tcp lists all the machine's, and floods open very many."""
    netlink_sock_diag, sock_diag_by_family, nlm_f_request = 4, 20, 1
    (source, source_port), (target, target_port) = connection.getpeername(), connection.getsockname()
    request = struct.pack("=BB2xi", socket.AF_INET, socket.IPPROTO_TCP, -1)
    request += struct.pack("!HH", source_port, target_port)
    request += struct.pack("=16s16s4xq", socket.inet_aton(source), socket.inet_aton(target), -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, netlink_sock_diag) as kernel:
        kernel.send(struct.pack("=IHH8x", 16 + len(request), sock_diag_by_family, nlm_f_request) + request)
        kind, inode = struct.unpack_from("=4xH78xI", kernel.recv(4096))
    return inode if kind == sock_diag_by_family else None


def is_peer(process, connection):
    wanted = f"socket:[{peer_inode(connection)}]"
    for link in Path(f"/proc/{process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if str(link.readlink()) == wanted:
                return True
    return False


class BreakFirst(Proxy):
    """The first connection breaks: once its server has answered if `is_delivered`, and else before it has heard."""

    def __init__(self, address, target, is_delivered, before_the_break):
        self.is_delivered, self.before_the_break, self.is_first = is_delivered, before_the_break, True
        super().__init__(address, target)

    def join(self, client):
        if not self.is_first:
            return super().join(client)
        with suppress(OSError), client, socket.create_connection(self.target) as server:
            self.is_first = False
            time.sleep(0.5)
            request = client.recv(65536)
            if self.is_delivered:
                server.sendall(request)
                server.recv(65536)
            self.before_the_break()


class Delay(OnThread):
    """After `stall`, the connections that are open keep what their clients send until `release`.

    Neither end ever learns that the other has left."""

    def __init__(self, address, target):
        self.stalled, self.kept = set(), {}
        super().__init__(address, target)

    def stall(self):
        self.stalled = set(self.connections)

    def release(self):
        self.stalled = set()
        self.wake()

    def on_read(self, stream):
        if not stream.is_answer and (stream.connection in self.stalled or stream.connection in self.kept):
            self.kept.setdefault(stream.connection, []).append(stream.held)
            stream.held = b""

    def flow(self, connection):
        if connection in self.kept and connection not in self.stalled:
            connection.streams[0].held += b"".join(self.kept.pop(connection))
        super().flow(connection)

    def send(self, stream):
        try:
            return super().send(stream)
        except (BrokenPipeError, ConnectionResetError):
            return len(stream.held)

    def on_end(self, stream):
        pass


class Pooler(Delay):
    """After `stall`, each of PostgreSQL's processes is reset and kept busy, as if a pooler had handed it on."""

    def __init__(self, address: str, target: str) -> None:
        self.handed_on: set[Connection] = set()
        super().__init__(address, target)

    def stall(self) -> None:
        super().stall()
        self.wake()

    def holds_back(self, stream: Stream) -> bool:
        return stream.is_answer and stream.connection in self.stalled

    def flow(self, connection: Connection) -> None:
        if connection in self.stalled - self.handed_on:
            self.handed_on.add(connection)
            for sql in b"ROLLBACK", b"DISCARD ALL", b"SELECT pg_sleep(60)":
                connection.streams[0].held += b"Q" + struct.pack("!I", len(sql) + 5) + sql + b"\0"
        super().flow(connection)


class Narrow(OnThread):
    """While `pause_s` is set, it waits that long after each 100 bytes of the answers."""

    pause_s = 0

    def __init__(self, address, target):
        self.pausing = set()
        super().__init__(address, target)

    def read_size(self, stream):
        return 100 if stream.is_answer else super().read_size(stream)

    def holds_back(self, stream):
        return stream in self.pausing

    def send(self, stream):
        sent = super().send(stream)
        if stream.is_answer and self.pause_s:
            self.pausing.add(stream)
            in_background(self.end_pause, stream)
        return sent

    def end_pause(self, stream):
        time.sleep(self.pause_s)
        self.pausing.remove(stream)
        self.wake()
