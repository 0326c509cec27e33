"""A TCP relay that can be cut. A cut holds bytes back in silence, as a lost network does."""

import asyncio
import contextlib


class Relay:
    @classmethod
    async def start(cls, target):
        self = cls()
        self.target = target.rsplit(":", 1)
        self.whole = asyncio.Event()
        self.whole.set()
        self.server = await asyncio.start_server(self.serve, "127.0.0.1", 0)
        self.address = "127.0.0.1:%d" % self.server.sockets[0].getsockname()[1]
        return self

    async def serve(self, near_reader, near_writer):
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(near_writer):
            await self.whole.wait()
            far_reader, far_writer = await asyncio.open_connection(*self.target)
            await asyncio.gather(self.pump(near_reader, far_writer), self.pump(far_reader, near_writer))

    async def pump(self, reader, writer):
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 16):
                await self.whole.wait()
                writer.write(data)
                await writer.drain()
