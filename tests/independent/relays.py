"""A provider's connections to a relay, and the relays' faults."""

import asyncio
import contextlib
import itertools
from dataclasses import dataclass, field

import protocol
from borsh import a, u32
from client import SILENCE_S, hear
from connection import LARGEST_REPLY, LOST, Record, dial
from faults import HEALING_S, LONGEST_HOLD_S, Nemesis, reach_ledger

ENVELOPE_BYTES = 5


@dataclass(eq=False)
class Relay:
    """How to reach a relay. Each key has one connection to it, for all hubs."""

    record: Record
    name: str
    key: str
    address: str
    multiplexers: dict = field(default_factory=dict)

    @property
    def listing(self):
        return {"key": self.key, "address": self.address}

    def open_channel(self, hub, key):
        if key not in self.multiplexers or self.multiplexers[key].task.done():
            self.multiplexers[key] = Multiplexer(self, key)
        channel = Channel(self.record, self.multiplexers[key])
        about = dict(group=hub.name, address=self.address, key=key and key.public, relay=self.name)
        self.record.write("opened", connection=channel.id, **about)
        return channel


class Multiplexer:
    def __init__(self, relay, key):
        self.inboxes, self.numbers = {}, itertools.count()
        self.unsent = asyncio.Queue()
        self.task = asyncio.create_task(self.run(relay, key))

    async def run(self, relay, key):
        with contextlib.suppress(*LOST):
            async with asyncio.timeout(HEALING_S):
                stream = await dial(relay, relay.address, key)
            writing = asyncio.create_task(self.write(stream))
            try:
                await self.read(stream)
            finally:
                writing.cancel()
                stream.close()
        for inbox in self.inboxes.values():
            inbox.put_nowait(None)

    async def write(self, stream):
        while data := await self.unsent.get():
            stream.write(u32.encode(len(data)) + data)

    async def read(self, stream):
        while (length := u32.decode(await stream.read(4))) <= LARGEST_REPLY + ENVELOPE_BYTES:
            envelope = protocol.RELAY.Reply.decode(await stream.read(length))
            if inbox := self.inboxes.get(envelope["channel"]):
                inbox.put_nowait(envelope["message"])
        raise ValueError(f"a reply of {length} bytes")

    def send(self, channel, request):
        self.unsent.put_nowait(protocol.RELAY.Request.encode({"channel": channel, "message": request}))


class Channel:
    """One conversation with a hub. The record shows it as a connection of its own."""

    def __init__(self, record, multiplexer):
        self.record, self.multiplexer = record, multiplexer
        self.id, self.number = next(record.connections), next(multiplexer.numbers)
        self.inbox = multiplexer.inboxes[self.number] = asyncio.Queue()

    def send(self, request):
        self.record.write("sent", connection=self.id, message=request)
        self.multiplexer.send(self.number, request)

    async def receive(self):
        if not (reply := await self.inbox.get()):
            raise ConnectionResetError("the relay has gone")
        self.record.write("received", connection=self.id, message=reply)
        return reply

    def close(self):
        del self.multiplexer.inboxes[self.number]
        self.multiplexer.send(self.number, None)


class RelayNemesis(Nemesis):
    """Deals faults to one relay or to all. None of them excuses anything, since the hubs can still be reached."""

    def __init__(self, rng, load, owners, relays, nodes):
        super().__init__(rng, None, nodes)
        self.load, self.owners = load, owners
        self.relays = dict(zip(nodes, relays))

    async def copy_disks(self):
        """A relay has no data."""

    def minority_faults(self):
        return [self.kill, self.stop, self.pause, self.lose_ledger, self.lose_hubs, self.unlist]

    async def inflict(self, fault):
        await self.inflict_on(
            self.rng.sample(self.nodes, self.rng.choice([1, len(self.nodes)])), fault, "relays", False
        )

    async def whole(self):
        """Waits until each relay has reached the ledger, and a hub."""

        async def is_welcome(relay, hub):
            with contextlib.suppress(*LOST), contextlib.closing(relay.open_channel(hub, None)) as channel:
                channel.send(hub.hello(a("Anyone")))
                return await hear(channel)

        async with asyncio.timeout(HEALING_S):
            for relay in self.relays.values():
                while not any([await is_welcome(relay, hub) for hub in self.load.hubs]):
                    await asyncio.sleep(0.25)

    async def hold(self):
        await asyncio.sleep(self.rng.choice([0.5, SILENCE_S, 2 * SILENCE_S]))

    async def lose_ledger(self, victims):
        reach_ledger(victims, False)
        await self.hold()
        reach_ledger(victims, True)

    async def lose_hubs(self, victims):
        """It lasts longer than the promise, so that a provider which only waits for its relay is caught."""
        proxies = [proxy for node in victims for proxy in node.proxies.values()]
        for proxy in proxies:
            proxy.keep(whole=False)
        await asyncio.sleep(LONGEST_HOLD_S)
        for proxy in proxies:
            proxy.keep(whole=True)

    async def unlist(self, victims):
        await self.list_relays([node for node in self.nodes if node not in victims])
        await self.hold()
        await self.list_relays(self.nodes)

    async def list_relays(self, nodes):
        relays = [self.relays[node].listing for node in nodes]
        actions = (a("SetHubRelays", hub=hub.hub, relays=relays) for hub in self.load.hubs)
        await asyncio.gather(*map(self.load.ledger.execute, self.owners, actions))
