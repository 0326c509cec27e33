"""TCP proxies that lose or hold what passes between a client and a server."""

import queue
import socket
import struct
import threading
import time
from contextlib import suppress
from pathlib import Path


def parse(address):
    host, port = address.rsplit(":", 1)
    return host, int(port)


def in_background(job, *arguments):
    threading.Thread(target=job, args=arguments, daemon=True).start()


class Listener:
    def __init__(self, address, target):
        self.target = parse(target)
        in_background(self.serve, socket.create_server(parse(address)))

    def serve(self, listener):
        while True:
            client = listener.accept()[0]
            try:
                self.join(client, socket.create_connection(self.target))
            except OSError:
                client.close()


class Proxy(Listener):
    """While `mutes_after` is set, a connection loses all answers once its client has spoken that many times.

    With 3, the handshake and the greeting pass, and the answer to the voucher does not."""

    mutes_after = None

    def join(self, client, server):
        state = {"turns": 0, "last": None, "client": client}
        in_background(self.pump, client, server, True, state)
        in_background(self.pump, server, client, False, state)

    def pump(self, source, sink, is_up, state):
        with suppress(OSError):
            while data := source.recv(65536):
                state["turns"] += is_up and state["last"] is not True
                state["last"] = is_up
                if is_up or not self.is_mute(state):
                    sink.sendall(data)
        sink.close()

    def is_mute(self, state):
        return self.mutes_after is not None and state["turns"] >= self.mutes_after


class MutesSome(Proxy):
    """Only the processes in `muted` lose the answers to their vouchers."""

    muted, mutes_after = (), 3

    def is_mute(self, state):
        return super().is_mute(state) and any(is_peer(it, state["client"]) for it in self.muted)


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

    def join(self, client, server):
        if not self.is_first:
            return super().join(client, server)
        self.is_first = False
        with client, server:
            time.sleep(0.5)
            request = client.recv(65536)
            if self.is_delivered:
                server.sendall(request)
                server.recv(65536)
            self.before_the_break()


class Delay(Listener):
    """After `stall`, the connections that are open keep what their clients send until `release`."""

    def __init__(self, address, target):
        self.gates = []
        super().__init__(address, target)

    def stall(self):
        for gate in self.gates:
            gate.clear()

    def release(self):
        for gate in self.gates:
            gate.set()

    def join(self, client, server):
        gate, sent = threading.Event(), queue.Queue()
        gate.set()
        self.gates.append(gate)
        in_background(self.read, client, sent.put)
        in_background(self.write, sent, gate, server)
        in_background(self.read, server, client.sendall)

    def read(self, source, deliver):
        with suppress(OSError):
            while data := source.recv(65536):
                with suppress(OSError):
                    deliver(data)

    def write(self, sent, gate, server):
        with suppress(OSError):
            while data := sent.get():
                gate.wait()
                server.sendall(data)


class Narrow(Listener):
    """While `pause_s` is set, it waits that long after each 100 bytes of the answers."""

    pause_s = 0

    def join(self, client, server):
        in_background(self.pump, client, server, True)
        in_background(self.pump, server, client, False)

    def pump(self, source, sink, is_up):
        with suppress(OSError):
            while data := source.recv(65536 if is_up else 100):
                sink.sendall(data)
                time.sleep(0 if is_up else self.pause_s)
        sink.close()
