"""TCP relays that can be cut. A cut holds bytes back in silence, as a lost network does.

They run in a process of their own. In the recorder's, every heartbeat would queue behind its clients'
handshakes, so a failover would slow all the links of the majority, which no fault had asked for.
"""

import asyncio
import contextlib
import functools
import subprocess
import sys


class Relay:
    """The recorder's handle on one relay."""

    def __init__(self, target):
        self.address, self.is_whole = order("open", target), True

    def keep(self, whole):
        """Cuts or heals it, and returns once that holds."""
        if whole != self.is_whole:
            self.is_whole = whole
            order("heal" if whole else "cut", self.address)


@functools.cache
def exchange():
    """The relays' process. It ends when its input does, so it cannot outlive us."""
    return subprocess.Popen([sys.executable, __file__], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)


def order(verb, address):
    print(verb, address, file=exchange().stdin, flush=True)
    (answer,) = exchange().stdout.readline().split()
    return answer


async def obey():
    wholes = {}  # by the relay's address
    while line := await asyncio.to_thread(sys.stdin.readline):
        verb, address = line.split()
        if verb == "open":
            whole = asyncio.Event()
            server = await asyncio.start_server(functools.partial(serve, whole, address), "127.0.0.1", 0)
            address = "127.0.0.1:%d" % server.sockets[0].getsockname()[1]
            wholes[address] = whole
        (wholes[address].clear if verb == "cut" else wholes[address].set)()
        print(address, flush=True)


async def serve(whole, target, near_reader, near_writer):
    with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(near_writer):
        await whole.wait()
        far_reader, far_writer = await asyncio.open_connection(*target.rsplit(":", 1))
        await asyncio.gather(pump(whole, near_reader, far_writer), pump(whole, far_reader, near_writer))


async def pump(whole, reader, writer):
    with contextlib.suppress(OSError), contextlib.closing(writer):
        while data := await reader.read(1 << 16):
            await whole.wait()
            writer.write(data)
            await writer.drain()


if __name__ == "__main__":
    asyncio.run(obey())
