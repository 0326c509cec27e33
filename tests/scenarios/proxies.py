"""TCP proxies that lose or hold what passes between a client and a server."""

import queue
import socket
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
        return super().is_mute(state) and any(has_port(it, state["client"].getpeername()[1]) for it in self.muted)


def has_port(process, port):
    with open("/proc/net/tcp") as table:
        sockets = {f"socket:[{row[9]}]" for row in map(str.split, table) if row[1].endswith(f":{port:04X}")}
    for link in Path(f"/proc/{process.pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if str(link.readlink()) in sockets:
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
