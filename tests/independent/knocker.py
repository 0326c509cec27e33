"""Makes the handshakes that the recorder's links skip while a replica is not serving.

So the nodes meet every link's retry during a failover, but in a process of its own, which cannot stall the recorder.
"""

import asyncio
import contextlib
import functools
import os
import subprocess
import sys

from borsh import u32
from connection import LOST, tls_context
from protocol import Key

AT_ONCE = 64
SILENCE_S = 2


@functools.cache
def process():
    """It ends after us, once it has tried the handshakes that are still queued."""
    started = subprocess.Popen([sys.executable, __file__], stdin=subprocess.PIPE, bufsize=0)
    os.set_blocking(started.stdin.fileno(), False)
    return started


def knock_for(key, address, hello):
    """Never waits. A line is written whole, or not at all if that process is far behind."""
    secret = key.secret.private_bytes_raw().hex() if key else ""
    process().stdin.write(f"{secret},{address},{hello.hex()}\n".encode())


@functools.cache
def context_of(secret):
    return tls_context(Key(bytes.fromhex(secret)) if secret else None)


async def knock(secret, address, hello):
    host, port = address.rsplit(":", 1)
    hello = bytes.fromhex(hello)
    with contextlib.suppress(*LOST):
        async with asyncio.timeout(SILENCE_S):
            reader, writer = await asyncio.open_connection(host, port, ssl=context_of(secret))
            try:
                writer.write(u32.encode(len(hello)) + hello)
                await reader.read(1)
            finally:
                writer.transport.abort()


async def main():
    orders, turn = asyncio.StreamReader(limit=1024), asyncio.Lock()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(orders), sys.stdin)

    async def work():
        while True:
            async with turn:
                line = await orders.readline()
            if not line:
                return
            await knock(*line.decode().strip().split(","))

    await asyncio.gather(*(work() for _ in range(AT_ONCE)))


if __name__ == "__main__":
    asyncio.run(main())
