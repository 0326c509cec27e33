"""The faults. Each group of replicas suffers its own, one after another, while the other groups suffer theirs."""

import asyncio
import contextlib
import itertools
import json
import shutil
import signal
import subprocess
import time

from borsh import a

LEASE_S, HEALING_S = 30, 60
LONGEST_REIGN_S = 60  # longer than `silence`, so that a leader which clings on has its hub frozen
LONGEST_HOLD_S = 12  # longer than the promise, so that a group which only waits for its victims is caught
QUORUM_AWAY_S = 8  # time for several roots, and for a leader to give way if it wrongly would
NUMBERS = itertools.count()


class Nemesis:
    def __init__(self, rng, group, nodes):
        self.rng, self.group, self.nodes = rng, group, nodes
        self.record = nodes[0].record
        self.minority = len(nodes) // 2

    async def run(self, seconds):
        """Deals every fault once, in a random order, and goes on so until the time is up."""
        deadline = time.monotonic() + seconds
        while True:
            await asyncio.sleep(1)
            await self.copy_disks()
            deck = self.minority_faults()
            deck += [self.kill_all, self.power_loss, self.ambush] + ([] if self.group.hub is None else [self.isolate])
            await self.deal(deck)
            if time.monotonic() > deadline:
                return

    async def deal(self, deck):
        for fault in self.rng.sample(deck, len(deck)):
            await asyncio.sleep(self.rng.uniform(0.3, 1))
            await self.inflict(fault)

    def upkeep_faults(self):
        deck = [self.restart_a_second, self.damage_checkpoint, self.damage_log, self.shun, self.hang_disk]
        deck.append(self.damage_layer)
        return deck if self.group.hub is None else [*deck, self.black_hole]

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
        if self.rng.random() < 0.7 or fault in (self.deafen, self.shun, self.black_hole):
            victims.sort(key=lambda node: node is not leader)
        majority = fault in (self.kill_all, self.power_loss, self.ambush, self.isolate)
        victims = victims if majority else victims[: self.minority]
        await self.inflict_on(victims, fault, self.group.name, majority, leader=leader.name)

    async def inflict_on(self, victims, fault, group, majority, **details):
        about = {"fault": next(NUMBERS), "group": group, "kind": fault.__name__, "majority": majority}
        self.record.write("fault", **about, nodes=[node.name for node in victims], **details)
        await fault(victims)
        self.record.write("undone", **about)
        await self.whole()
        self.record.write("healed", **about)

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
        """Keeps a fault on until the other replicas follow a new leader, and have shown that they work."""
        others = [replica for replica, node in enumerate(self.nodes) if node not in victims]
        began, deposed = self.record.now(), False
        while not deposed and self.record.now() < began + LONGEST_REIGN_S:
            await asyncio.sleep(0.5)
            statuses = await asyncio.gather(*map(self.group.status, others))
            deposed = all(status and status["leader"] in others for status in statuses)
        self.record.write("reigned", node=victims[0].name, seconds=self.record.now() - began, deposed=deposed)
        await self.hold()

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
            for peer, proxy in node.proxies.items():
                proxy.keep(whole=(node in nodes) == (self.nodes[peer] in nodes))

    def proxies_touching(self, nodes):
        return [
            proxy
            for node in self.nodes
            for peer, proxy in node.proxies.items()
            if node in nodes or self.nodes[peer] in nodes
        ]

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

    async def shun(self, victims):
        """Nobody's calls reach the leader, though its own calls, and so its heartbeats, still get through."""
        for node in self.nodes:
            for peer, proxy in node.proxies.items():
                proxy.keep(whole=self.nodes[peer] not in victims)
        await self.hold_while_leading(victims)
        self.cut([])

    async def black_hole(self, victims):
        """The leader's links lose every large packet, so its heartbeats get through and its log does not."""
        for proxy in self.proxies_touching(victims):
            proxy.narrow(True)
        await self.hold_while_leading(victims)
        for proxy in self.proxies_touching(victims):
            proxy.narrow(False)

    async def hang_disk(self, _):
        """The leader's syncs never return. That takes `faulty-node`, so the group is restarted before and after."""
        for node in self.nodes:
            await node.end(signal.SIGTERM)
            await node.start("faulty-node")
            leader = await self.whole()
        impose(leader, hung_disk=True)
        await self.hold_while_leading([leader])
        impose(leader)
        for node in self.nodes:
            await self.whole()
            await node.end(signal.SIGTERM)
            shutil.rmtree(node.folder / "data.faults")
            await node.start()

    async def restart_a_second(self, victims):
        """With a largest minority down, one more replica is killed and started at once. The group must go on."""
        await self.crash(victims)
        await self.hold()
        second = self.rng.choice([node for node in self.nodes if node not in victims])
        await second.end()
        await second.start()
        await self.hold()
        for node in victims:
            await node.start()

    async def damage_log(self, victims):
        await self.restart(victims, lambda node: self.damage(self.rng.choice(sorted(node.data.glob("log-*")))))

    async def damage_checkpoint(self, victims):
        await self.damage_alone(victims, lambda node: node.data / "checkpoint")

    async def damage_layer(self, victims):
        await self.damage_alone(victims, lambda node: self.rng.choice(layers_of(node)))

    async def damage_alone(self, victims, choose_file):
        """The victim starts cut off from its peers, so it has no other copy, and it must keep the damaged file."""
        (node,) = victims
        async with asyncio.timeout(HEALING_S):
            while not (node.data / "checkpoint").exists():  # a young group has none yet
                await asyncio.sleep(0.25)
        await self.crash(victims)
        self.cut(victims)
        damaged = await asyncio.to_thread(self.damage, choose_file(node))
        await node.start()
        await self.hold()
        await node.pause()
        kept = any(path.read_bytes() == damaged for path in node.data.iterdir() if path.is_file())
        self.record.write("damaged", node=node.name, kept=kept)
        node.resume()
        self.cut([])

    def damage_disk(self, node):
        files = sorted(path for path in node.data.rglob("*") if path.is_file() and path.stat().st_size)
        if files:
            self.damage(self.rng.choices(files, [path.stat().st_size ** 0.25 for path in files])[0])

    def damage(self, path):
        """Flips a byte of a file, or tears off its end, and returns what is left."""
        data = bytearray(path.read_bytes()) or bytearray(1)
        place = self.rng.randrange(len(data.rstrip(b"\0")) or 1)
        data[place] ^= 0xFF
        damaged = data[:place] if self.rng.random() < 0.3 else data
        path.write_bytes(damaged)
        return damaged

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
            self.record.write("power back", group=self.group.name)
            await self.whole()
            await self.hold()
            self.record.write("power lost", group=self.group.name)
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


class ValidatorNemesis(Nemesis):
    """Deals the same faults to validators. They are whole when each holds the newest root of each of its hubs."""

    def __init__(self, rng, hubs, nodes):
        super().__init__(rng, None, nodes)
        self.hubs = hubs
        self.forgetful = nodes  # those whose stores may be harmed
        self.is_quorum_away = False
        self.roots_to_outlast = 0  # how many roots of the first hub must land while one validator is away

    def minority_faults(self):
        return [self.kill, self.stop, self.pause, self.wipe, self.rewind, self.corrupt]

    async def inflict(self, fault, victims=None):
        harms_store = fault in (self.wipe, self.rewind, self.corrupt)
        victims = victims or [self.rng.choice(self.forgetful if harms_store else self.nodes)]
        self.is_quorum_away = len(victims) > 1
        await self.whole()
        await self.inflict_on(victims, fault, "validators", self.is_quorum_away)
        if self.is_quorum_away:
            await self.await_roots(2)

    async def whole(self):
        names = {node.name for node in self.nodes}

        async def catch_up(hub, validator):
            epoch = hub.epoch
            while validator in hub.validators and validator.name in names:
                found = await validator.ask(hub, a("Status"), epoch)
                if found and found["status"]["held"] >= epoch:
                    return
                await asyncio.sleep(0.25)

        async with asyncio.timeout(HEALING_S):
            await asyncio.gather(*(catch_up(hub, validator) for hub in self.hubs for validator in hub.validators))

    async def hold(self):
        began = self.record.now()
        await asyncio.sleep(QUORUM_AWAY_S if self.is_quorum_away else self.rng.uniform(2, 5))
        if self.is_quorum_away:
            self.record.write("quorum was away", began=began)
        else:
            await self.await_roots(self.roots_to_outlast)

    async def await_roots(self, count):
        hub = self.hubs[0]
        epoch = hub.epoch + count
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(count * LONGEST_HOLD_S):
                while hub.epoch < epoch:
                    await asyncio.sleep(0.1)


def reach_ledger(nodes, whole):
    for node in nodes:
        for proxy in node.ledger_proxies:
            proxy.keep(whole)


def impose(node, **conditions):
    draft = node.folder / "wanted.json"
    draft.write_text(json.dumps(conditions))
    draft.replace(node.folder / "data.faults" / "wanted.json")


def layers_of(node):
    """The layer files that the manifest lists. It holds each one's id as 8 bytes, least significant first."""
    manifest = (node.data / "checkpoint").read_bytes()
    paths = sorted(node.data.glob("checkpoint-*"))
    return [path for path in paths if bytes.fromhex(path.name.removeprefix("checkpoint-"))[::-1] in manifest]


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
