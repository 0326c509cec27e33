"""TCP proxies that can be cut. A cut holds bytes back in silence, as a lost network does.
A narrowed proxy is an MTU black hole: it passes small writes, and holds a stream back from its first large one.
A choked proxy holds a stream back once it has carried some tens of kilobytes, so that a transfer sticks partway.

They run in a process of their own. In the recorder's, every heartbeat would queue behind its clients'
handshakes, so a failover would slow all the links of the majority, which no fault had asked for.
"""

import asyncio
import contextlib
import functools
import subprocess
import sys

MTU = 1400
CHOKE_AFTER_BYTES = 30_000


class Proxy:
    """The recorder's handle on one proxy."""

    def __init__(self, target):
        self.address, self.is_whole = order("open", target), True

    def keep(self, whole):
        """Cuts or heals it, and returns once that holds."""
        if whole != self.is_whole:
            self.is_whole = whole
            order("heal" if whole else "cut", self.address)

    def narrow(self, is_narrow):
        order("narrow" if is_narrow else "widen", self.address)

    def choke(self, is_choked):
        order("choke" if is_choked else "free", self.address)


@functools.cache
def exchange():
    """The proxies' process. It ends when its input does, so it cannot outlive us."""
    return subprocess.Popen([sys.executable, __file__], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def order(verb, address):
    print(verb, address, file=exchange().stdin, flush=True)
    (answer,) = exchange().stdout.readline().split()
    return answer


class Path:
    """The state of one proxy, in the proxies' process."""

    def __init__(self):
        self.whole, self.wide, self.free = asyncio.Event(), asyncio.Event(), asyncio.Event()
        self.whole.set()
        self.wide.set()
        self.free.set()

    def obey(self, verb):
        harms = {"cut": self.whole.clear, "narrow": self.wide.clear, "choke": self.free.clear}
        cures = {"heal": self.whole.set, "widen": self.wide.set, "free": self.free.set}
        {**harms, **cures}[verb]()


async def obey():
    paths = {}  # by the proxy's address
    while line := await asyncio.to_thread(sys.stdin.readline):
        verb, address = line.split()
        if verb == "open":
            path = Path()
            server = await asyncio.start_server(functools.partial(serve, path, address), "127.0.0.1", 0)
            address = "127.0.0.1:%d" % server.sockets[0].getsockname()[1]
            paths[address] = path
        else:
            paths[address].obey(verb)
        print(address, flush=True)


async def serve(path, target, near_reader, near_writer):
    with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(near_writer):
        await path.whole.wait()
        far_reader, far_writer = await asyncio.open_connection(*target.rsplit(":", 1))
        await asyncio.gather(pump(path, near_reader, far_writer), pump(path, far_reader, near_writer))


async def pump(path, reader, writer):
    carried = 0
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 16):
            if len(data) > MTU:
                await path.wide.wait()
            if carried > CHOKE_AFTER_BYTES:
                await path.free.wait()
            await path.whole.wait()
            carried += len(data)
            writer.write(data)
            await writer.drain()


if __name__ == "__main__":
    asyncio.run(obey())
