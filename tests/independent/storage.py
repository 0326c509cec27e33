"""A story about checkpoints and queues: the files of a hub and of the ledger are harmed, while payers flood the hub.

The harms are those that a checkpoint in layers makes possible. The floods fill the fair queues of the hub and its relay.
"""

import asyncio
import contextlib
import re
import shutil

from exits import PATIENCE_S, acting, streamers
from faults import HEALING_S, Nemesis, empty_disk, impose, layers_of, unsynced_writes_lost
from links import CHOKE_AFTER_BYTES
from load import PROVIDERS, RICH

HUBS = [dict(replicas=3)]
VALIDATORS, RELAYS = 4, 1
TERMS = {}
TUNING = {"scrub_interval_ms": 1000, "checkpoint_floor_bytes": 1 << 15}
HUB_TUNING = {"intake_threads": 1, "window": 512}  # so that a flood has to wait in the fair queue
LIGHT_PAYERS, FLOOD = 6, 1000
RESUME_S = 15  # time for a leader to give up a transfer that is stuck, and to begin the next
CHOKED_LINK_BYTES = 6 * (CHOKE_AFTER_BYTES + 65_536)  # a link has six streams, and each may pass one more read
SET_ASIDE = re.compile(r"damaged-\d+-(.*)")


def set_aside(node):
    return [path for path in node.data.iterdir() if SET_ASIDE.fullmatch(path.name)]


def state_of(node):
    """The contents of the manifest, the layers and the log, by name."""
    paths = [*node.data.glob("checkpoint*"), *node.data.glob("log-*")]
    return {path.name: path.read_bytes() for path in paths}


def are_all_kept(node, contents):
    return set(contents) <= {path.read_bytes() for path in node.data.iterdir() if path.is_file()}


def resumed_transfers(node):
    return len(re.findall("resumed_bytes=[1-9]", (node.folder / "log").read_text()))


def is_too_large_for_a_choked_link(node):
    """Whether a transfer of this running replica's checkpoint would stick partway."""
    with contextlib.suppress(FileNotFoundError):
        return sum(path.stat().st_size for path in layers_of(node)) > CHOKED_LINK_BYTES
    return False


async def until(condition, seconds=HEALING_S):
    """Returns whether the condition came true in time."""
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds):
            while not condition():
                await asyncio.sleep(0.01)
            return True
    return False


class StorageNemesis(Nemesis):
    def peer_of(self, node):
        return self.rng.choice([each for each in self.nodes if each is not node])

    # Harms to one stopped replica's files

    def flip_layer(self, node):
        self.damage(self.rng.choice(layers_of(node)))

    def lose_layer(self, node):
        self.rng.choice(layers_of(node)).unlink()

    def swap_layers(self, node):
        """Two layers trade places. A checkpoint that has only one gets a peer's layer in its place."""
        layers = layers_of(node)
        if len(layers) == 1:
            shutil.copy(self.rng.choice(sorted(self.peer_of(node).old_data.glob("checkpoint-*"))), layers[0])
            return
        first, second = self.rng.sample(layers, 2)
        contents = first.read_bytes()
        first.write_bytes(second.read_bytes())
        second.write_bytes(contents)

    def flip_manifest(self, node):
        self.damage(node.data / "checkpoint")

    def lose_manifest(self, node):
        (node.data / "checkpoint").unlink()

    def old_manifest(self, node):
        shutil.copy(node.old_data / "checkpoint", node.data)

    def old_checkpoint(self, node):
        """The manifest and its layers are sound, but older than the log's beginning."""
        for path in node.old_data.glob("checkpoint*"):
            shutil.copy(path, node.data)

    def foreign_checkpoint(self, node):
        for path in self.peer_of(node).old_data.glob("checkpoint*"):
            shutil.copy(path, node.data)

    # Faults

    def on_one(self, harm):
        async def fault(victims):
            await self.restart(victims, harm)

        fault.__name__ = harm.__name__
        return fault

    def on_all(self, harm):
        """Every replica is harmed. None may serve or remove anything, and the operator can then undo the harm."""

        async def fault(victims):
            await self.crash(victims)
            sound = {node: state_of(node) for node in victims}
            for node in victims:
                harm(node)
            harmed = {node: state_of(node) for node in victims}
            for _ in range(2):
                for node in victims:
                    await node.start()
                await asyncio.sleep(1.5)
                statuses = await asyncio.gather(*map(self.group.status, range(len(victims))))
                await self.crash(victims)
                self.record.write("stranded", served=any(status and status["serving"] for status in statuses))
            for node in victims:
                self.record.write("damaged", node=node.name, kept=are_all_kept(node, harmed[node].values()))
                for path in [*set_aside(node), *node.data.glob("log-*"), *node.data.glob("lost-data")]:
                    path.unlink()
                for name, contents in sound[node].items():
                    (node.data / name).write_bytes(contents)
                await node.start()

        fault.__name__ = f"{harm.__name__}_everywhere"
        return fault

    async def rot(self, victims):
        """A layer, the manifest and the log rot while every replica runs. After the scrub's repair, all can be restarted."""
        for node in victims:
            await node.pause()
            rotten = self.rng.choice(layers_of(node))
            self.damage(rotten)
            self.flip_manifest(node)
            self.damage(self.rng.choice(sorted(node.data.glob("log-*"))))
            node.resume()
            await until(lambda: not rotten.exists())
        await asyncio.sleep(6 * TUNING["scrub_interval_ms"] / 1000)
        await self.kill_all(victims)

    async def lose_power_while_saving(self, victims):
        """Slow syncs leave time to strike in the middle of a checkpoint."""
        await self.crash(victims)
        for _ in range(3):
            for node in victims:
                await node.start("faulty-node")
            await self.whole()
            for node in victims:
                impose(node, slow_disk=True)
            watched = self.rng.choice(victims)
            found = await until(lambda: any(watched.data.glob("unfinished-*")))
            await asyncio.sleep(self.rng.uniform(0, 0.6))
            self.record.write("interrupted", node=watched.name, found=found)
            await self.crash(victims, unsynced_writes_lost)
        for node in victims:
            await node.start()

    def choke(self, nodes, is_choked):
        for proxy in self.proxies_touching(nodes):
            proxy.choke(is_choked)

    async def break_transfer(self, victims):
        """An empty replica's transfer sticks and resumes, and then the power fails. The next one resumes and ends."""
        (node,) = victims
        await self.crash(victims, empty_disk)
        for is_last in False, True:
            before = resumed_transfers(node)
            self.choke(victims, True)
            await node.start("faulty-node")
            has_resumed = await until(lambda: resumed_transfers(node) > before, RESUME_S)
            self.record.write("transferred", node=node.name, resumed=has_resumed)
            self.choke(victims, False)
            if is_last:
                await self.whole()
            else:
                await asyncio.sleep(self.rng.uniform(0, 0.1))
            await self.crash(victims, unsynced_writes_lost)
        await node.start()

    async def keep_last_copy(self, victims):
        """One disk is damaged and one is empty, so the operator overrides the barrier. The damaged files must stay.

        The sound disk has every receipt, since the damaged replica stops first. But no replica can know that.
        """
        damaged, *others = victims
        await self.crash([damaged])
        await self.hold()
        await self.crash(others)
        empty_disk(others[0])
        self.flip_manifest(damaged)
        harmed = state_of(damaged)
        await damaged.start()
        await asyncio.sleep(1)
        await damaged.end()
        for node in others:
            await node.start(flags=["--unsafe-skip-restart-barrier"])
        await self.hold()
        await damaged.start()
        await self.whole()
        await asyncio.sleep(2)
        await damaged.pause()
        self.record.write("damaged", node=damaged.name, kept=are_all_kept(damaged, harmed.values()))
        damaged.resume()

    async def suffer_all(self):
        await until(lambda: all((node.data / "checkpoint").exists() for node in self.nodes))
        await self.copy_disks()
        everywhere = [self.flip_layer, self.lose_layer, self.swap_layers, self.flip_manifest]
        harms = [*everywhere, self.lose_manifest, self.old_manifest, self.old_checkpoint, self.foreign_checkpoint]
        of_one = [*map(self.on_one, harms), self.kill]
        if self.group.hub is not None:  # the ledger's state is too small for a transfer to stick partway
            of_one.append(self.break_transfer)
        of_all = [*map(self.on_all, self.rng.sample(everywhere, 2)), self.rot, self.lose_power_while_saving]
        of_all.append(self.keep_last_copy)
        faults = self.rng.sample(of_one + of_all, len(of_one + of_all))
        while faults:
            fault = faults.pop(0)
            await until(lambda: all((node.data / "checkpoint").exists() for node in self.nodes))
            if fault == self.break_transfer and faults and not all(map(is_too_large_for_a_choked_link, self.nodes)):
                faults.append(fault)  # the state grows meanwhile
                continue
            if fault in of_one:
                await self.inflict(fault)
            else:
                await self.inflict_on(self.rng.sample(self.nodes, len(self.nodes)), fault, self.group.name, True)
            is_tidy = await until(lambda: not any(map(set_aside, self.nodes)))
            self.record.write("tidied", after=fault.__name__, is_tidy=is_tidy)


def flood(load, heavy, light, provider):
    """Many vouchers of one payer, with a few of each of the others among them. Each payer's are in order."""
    runs = [load.steps(heavy, provider, FLOOD, priced=load.rng.random() < 0.5)]
    runs += [load.steps(payer, provider, 10, priced=True) for payer in light]
    for payer, run in zip([heavy, *light], runs):
        payer.totals[provider] = run[-1]["voucher"]["total"]
    turns = [vouchers for vouchers, run in zip(map(iter, runs), runs) for _ in run]
    load.rng.shuffle(turns)
    return [next(vouchers) for vouchers in turns]


async def flooder(load, heavy, light, providers, relay):
    """These providers' floods all reach one replica, or the relay, at the same moment."""
    async for _ in load.rounds(15):
        replica = load.rng.randrange(len(heavy.hub.addresses))
        floods = [flood(load, heavy, light, provider) for provider in providers]
        with contextlib.ExitStack() as stack:
            links = [stack.enter_context(contextlib.closing(load.link(heavy.hub, it, replica))) for it in providers]
            for link in links:
                link.relay = relay
                link.return_to_relay()
            await asyncio.gather(*(link.submit(submissions) for link, submissions in zip(links, floods)))


async def story(cluster, load, nemeses, validators, seconds):
    (hub,) = load.hubs
    nemeses = [StorageNemesis(each.rng, each.group, each.nodes) for each in nemeses]
    async with asyncio.timeout(2 * PATIENCE_S):
        opening = asyncio.gather(*(load.open_account(hub, RICH) for _ in range(3 + LIGHT_PAYERS)))
        await asyncio.gather(*(load.register_provider() for _ in range(PROVIDERS)))
        whale, trader, heavy, *light = await opening
        await load.posted_root(hub, seen=load.ledger.height)

        def cast(troupe):
            ways = [(range(PROVIDERS - 1), None), ([PROVIDERS - 1], hub.relays[0])]
            floods = [flooder(troupe, heavy, light, providers, relay) for providers, relay in ways]
            readers = [troupe.inquirer(whale), troupe.proof_reader(whale), troupe.claimant(0)]
            return [*streamers(whale)(troupe), troupe.twins(trader, 0), *floods, *readers]

        load.record.write("load began")
        async with acting(load, cast):
            await asyncio.gather(*(nemesis.suffer_all() for nemesis in nemeses))
            load.record.write("load ended")
        await load.cash_out(hub)
