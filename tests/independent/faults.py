"""The faults. Each group of replicas suffers its own, one after another, while the other groups suffer theirs."""

import asyncio
import contextlib
import itertools
import shutil
import signal
import subprocess
import time

LEASE_S, HEALING_S = 30, 60
LONGEST_REIGN_S = 60  # longer than a hub has to answer a demand, so that a leader which clings on has it frozen
LONGEST_HOLD_S = 12  # longer than the promise, so that a group which only waits for its victims is caught
NUMBERS = itertools.count()


class Nemesis:
    def __init__(self, rng, group, nodes):
        self.rng, self.group, self.nodes = rng, group, nodes
        self.minority = len(nodes) // 2

    async def run(self, seconds):
        """Deals every fault once, in a random order, and goes on so until the time is up."""
        deadline = time.monotonic() + seconds
        while True:
            await asyncio.sleep(1)
            await self.copy_disks()
            deck = self.minority_faults()
            deck += [self.kill_all, self.power_loss, self.ambush] + ([] if self.group.hub is None else [self.isolate])
            for fault in self.rng.sample(deck, len(deck)):
                await asyncio.sleep(self.rng.uniform(0.3, 1))
                await self.inflict(fault)
            if time.monotonic() > deadline:
                return

    def minority_faults(self):
        return [self.kill, self.stop, self.pause, self.cut_off, self.wipe, self.rewind, self.corrupt]

    async def harry(self, until, first=()):
        """Deals these faults, and then any that leave a majority up, until the event is set."""
        await self.copy_disks()
        decks = (self.rng.sample(deck, len(deck)) for deck in itertools.repeat(self.minority_faults()))
        more = itertools.takewhile(lambda _: not until.is_set(), itertools.chain.from_iterable(decks))
        for fault in itertools.chain(first, more):
            await asyncio.sleep(self.rng.uniform(0.3, 1))
            await self.inflict(fault)

    async def inflict(self, fault):
        leader = await self.whole()
        victims = self.rng.sample(self.nodes, len(self.nodes))
        if self.rng.random() < 0.7 or fault in (self.deafen, self.forbid_writes):
            victims.sort(key=lambda node: node is not leader)
        majority = fault in (self.kill_all, self.power_loss, self.ambush, self.isolate)
        victims = victims if majority else victims[: self.minority]
        about = {"fault": next(NUMBERS), "group": self.group.name, "kind": fault.__name__, "majority": majority}
        self.group.record.write("fault", **about, nodes=[node.name for node in victims], leader=leader.name)
        await fault(victims)
        self.group.record.write("undone", **about)
        await self.whole()
        self.group.record.write("healed", **about)

    async def whole(self):
        """Waits until every replica serves under one leader, and returns that leader."""
        async with asyncio.timeout(HEALING_S):
            while True:
                statuses = await asyncio.gather(*map(self.group.status, range(len(self.nodes))))
                leaders = {status["leader"] if status and status["serving"] else None for status in statuses}
                if len(leaders) == 1 and None not in leaders:
                    return self.nodes[leaders.pop()]
                await asyncio.sleep(0.25)

    async def hold(self):
        """Keeps a fault on for a while, and then until the group has shown that it works without its victims."""
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_HOLD_S):
                await asyncio.sleep(self.rng.uniform(0.5, 2.5))
                before = self.group.progress
                while self.group.progress == before:
                    await asyncio.sleep(0.1)

    async def hold_while_leading(self, victims):
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(LONGEST_REIGN_S):
                while await self.whole() in victims:
                    await asyncio.sleep(1)

    async def copy_disks(self):
        for node in self.nodes:
            await node.pause()
            await asyncio.to_thread(replace_folder, node.old_data, node.data)
            node.resume()

    async def crash(self, nodes, tamper=lambda node: None, how=signal.SIGKILL):
        await asyncio.gather(*(node.end(how) for node in nodes))
        for node in nodes:
            await asyncio.to_thread(tamper, node)

    async def restart(self, nodes, tamper=lambda node: None, how=signal.SIGKILL):
        await self.crash(nodes, tamper, how)
        await self.hold()
        for node in nodes:
            await node.start()

    def cut(self, nodes):
        """Parts these nodes from the rest of their group, or heals it if there are none. Clients reach them all."""
        for node in self.nodes:
            for peer, relay in node.relays.items():
                relay.keep(whole=(node in nodes) == (self.nodes[peer] in nodes))

    # Faults of a minority

    async def kill(self, victims):
        await self.restart(victims)

    async def stop(self, victims):
        await self.restart(victims, how=signal.SIGTERM)

    async def wipe(self, victims):
        await self.restart(victims, empty_disk)

    async def rewind(self, victims):
        await self.restart(victims, old_disk)

    async def corrupt(self, victims):
        await self.restart(victims, self.damage_disk)

    async def pause(self, victims):
        await asyncio.gather(*(node.pause() for node in victims))
        await self.hold()
        for node in victims:
            node.resume()

    async def cut_off(self, victims):
        self.cut(victims)
        await self.hold()
        self.cut([])

    async def deafen(self, victims):
        """Cuts a hub's leader off from the ledger, but not from its fellows."""
        reach_ledger(victims, False)
        await self.hold_while_leading(victims)
        reach_ledger(victims, True)

    async def forbid_writes(self, victims):
        """Gives a hub's leader an archive that answers reads, but in which not even root can write."""
        self.point_archive(victims, "/proc")
        await self.hold_while_leading(victims)
        self.point_archive(victims, self.group.archive.folder)

    def point_archive(self, nodes, target):
        for node in nodes:
            node.point_archive(self.group, target)

    def damage_disk(self, node):
        """Flips a byte of a file, or tears off its end."""
        files = sorted(path for path in node.data.rglob("*") if path.is_file() and path.stat().st_size)
        path = self.rng.choices(files, [path.stat().st_size ** 0.25 for path in files])[0]
        data = bytearray(path.read_bytes())
        place = self.rng.randrange(len(data.rstrip(b"\0")) or 1)
        data[place] ^= 0xFF
        path.write_bytes(data[:place] if self.rng.random() < 0.3 else data)

    # Faults of a majority, which may stop service but must lose nothing

    async def kill_all(self, victims):
        await self.crash(victims)
        for node in victims:
            await node.start()

    async def power_loss(self, victims):
        """Twice kills them all and drops what they had not synced, which `faulty-node` keeps track of."""
        await self.crash(victims)
        for _ in range(2):
            for node in victims:
                await node.start("faulty-node")
            await self.whole()
            await self.hold()
            await self.crash(victims, unsynced_writes_lost)
        for node in victims:
            await node.start()

    async def ambush(self, victims):
        """Leaves a majority that lacks the newest receipts: some missed them, and one has forgotten them."""
        *frozen, forgetful = victims[: -self.minority]
        self.cut(victims[-self.minority :])
        await self.hold()
        await asyncio.gather(self.crash([forgetful], old_disk), *(node.pause() for node in frozen))
        await forgetful.start()
        self.cut(frozen)
        await asyncio.sleep(4)
        self.cut([])
        for node in frozen:
            node.resume()

    async def isolate(self, victims):
        """Cuts a whole hub off from the ledger for longer than its lease. It must serve until then, and no longer."""
        reach_ledger(victims, False)
        await asyncio.sleep(LEASE_S + 3)
        reach_ledger(victims, True)


def reach_ledger(nodes, whole):
    for node in nodes:
        for relay in node.ledger_relays:
            relay.keep(whole)


def replace_folder(folder, source):
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(source, folder)


def old_disk(node):
    replace_folder(node.data, node.old_data)


def unsynced_writes_lost(node):
    subprocess.run([node.program, "faulty-node", "lose-power", node.data], check=True)
    shutil.rmtree(node.folder / "data.faults")


def empty_disk(node):
    shutil.rmtree(node.data)
    node.data.mkdir()
