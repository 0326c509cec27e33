"""A real cluster, laid out by hand: a ledger of three replicas, and some hubs."""

import asyncio
import itertools
import json
import os
import signal
import subprocess
from pathlib import Path

from archive import Archive
from client import Group
from protocol import Key
from protocol_ledger import DEFAULT_TERMS, genesis_file, ledger_id
from relay import Relay

LEDGER_REPLICAS, EPOCH_MS = 3, 1000
# Small enough that this light load makes checkpoints, and that a replica which falls behind needs a snapshot.
TUNING = {"segment_bytes": 1 << 17, "checkpoint_floor_bytes": 1 << 18}


class Node:
    """One replica's folder and process."""

    def __init__(self, record, program, role, folder):
        self.record, self.program, self.role, self.folder = record, program, role, folder
        self.name, self.data, self.old_data = folder.name, folder / "data", folder / "old-data"
        self.relays = {}  # its own way to each peer
        self.ledger_relays = []  # and, in a hub, to each replica of the ledger
        self.process, self.ending = None, False

    def point_archive(self, hub, target):
        """A hub's replica reaches the archive through a link of its own, which can be turned at a stroke."""
        link = self.folder / "archive" / hub.ledger / str(hub.hub)
        link.parent.mkdir(parents=True, exist_ok=True)
        link.with_suffix(".new").symlink_to(Path(target).resolve())
        link.with_suffix(".new").replace(link)

    async def start(self, *layer):
        """Tethered to a pipe, the node cannot outlive us even if we are killed."""
        command = [self.program, *layer, self.role, "run", self.folder / "node.toml", "--tethered"]
        with open(self.folder / "log", "a") as log:
            self.process = await asyncio.create_subprocess_exec(*command, stdin=subprocess.PIPE, stdout=log, stderr=log)
        self.ending, self.watcher = False, asyncio.create_task(self.watch())

    async def watch(self):
        code = await self.process.wait()
        if not self.ending:
            self.record.write("exited", node=self.name, code=code)

    def tell(self, number):
        if self.process and self.process.returncode is None:
            os.kill(self.process.pid, number)

    async def end(self, how=signal.SIGKILL):
        if self.process:
            self.ending = True
            self.tell(how)
            await asyncio.shield(self.watcher)

    async def pause(self):
        self.tell(signal.SIGSTOP)
        await asyncio.sleep(0.05)  # for writes that are under way

    def resume(self):
        self.tell(signal.SIGCONT)


def toml(value):
    if isinstance(value, dict):
        return "{ " + ", ".join(f"{name} = {toml(inner)}" for name, inner in value.items()) + " }"
    return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def write_key(path, key):
    path.touch(0o600)
    path.write_text(key.secret.private_bytes_raw().hex() + "\n")


class Cluster:
    def __init__(self, record, program, folder, rng, hub_replicas, terms):
        self.record, self.program, self.folder, self.rng = record, program, folder, rng
        host = "127.%d.%d.%d" % tuple(byte % 250 + 1 for byte in os.urandom(3))  # so that runs cannot collide
        self.addresses = (f"{host}:{port}" for port in itertools.count(20000))
        self.bank, *self.keys = self.new_keys(2 + len(hub_replicas))
        ledger, *hubs = (list(itertools.islice(self.addresses, count)) for count in (LEDGER_REPLICAS, *hub_replicas))
        self.genesis = {
            "salt": rng.getrandbits(64),
            "terms": {**DEFAULT_TERMS, "root_gap": 0, **terms},
            "balances": [{"key": self.bank.public, "amount": 10**12}],
            "providers": [],
            "hubs": [
                {"key": key.public, "addresses": addresses, "bond": DEFAULT_TERMS["bond"], "accounts": []}
                for key, addresses in zip(self.keys[1:], hubs)
            ],
        }
        self.groups = [
            Group(record, ledger_id(self.genesis), hub, key.public, addresses)
            for hub, key, addresses in zip([None, *range(len(hubs))], self.keys, [ledger, *hubs])
        ]
        self.nodes = {}  # by group name
        for hub in self.groups[1:]:
            hub.archive = Archive(folder / f"{hub.name}-archive")
            hub.archive.folder.mkdir()

    def new_keys(self, count):
        return [Key(self.rng.randbytes(32)) for _ in range(count)]

    async def start(self):
        for group, key in zip(self.groups, self.keys):
            self.found(group, key)
        for node in itertools.chain(*self.nodes.values()):
            await node.start()

    async def end(self):
        await asyncio.gather(*(node.end() for node in itertools.chain(*self.nodes.values())))

    def found(self, group, key):
        role = "ledger" if group.hub is None else "hub"
        members = [(next(self.addresses), each) for each in self.new_keys(len(group.addresses))]
        self.nodes[group.name] = []
        for replica, (listen, replica_key) in enumerate(members):
            node = Node(self.record, self.program, role, self.folder / f"{group.name}-{replica}")
            self.nodes[group.name].append(node)
            node.folder.mkdir()
            node.relays = {peer: Relay(address) for peer, (address, _) in enumerate(members)}
            peers = [
                {"address": node.relays[peer].address, "key": each.public} for peer, (_, each) in enumerate(members)
            ]
            config = {
                "folder": "data",
                "listen": group.addresses[replica],
                "key_file": "group.key",
                "replica_key_file": "replica.key",
                "replica": {"id": replica, "listen": listen, "members": peers, "tuning": TUNING},
                **self.settings_of(group, node),
            }
            (node.folder / "node.toml").write_text("".join(f"{name} = {toml(each)}\n" for name, each in config.items()))
            (node.folder / "genesis.bin").write_bytes(genesis_file(self.genesis))
            write_key(node.folder / "group.key", key)
            write_key(node.folder / "replica.key", replica_key)
            subprocess.run(
                [self.program, role, "found", node.folder / "node.toml"], check=True, stdout=subprocess.DEVNULL
            )

    def settings_of(self, group, node):
        if group.hub is None:
            return {"genesis_file": "genesis.bin"}
        ledger = self.groups[0]
        node.ledger_relays = [Relay(address) for address in ledger.addresses]
        network = {"ledger": ledger.ledger, "key": ledger.key, "addresses": [it.address for it in node.ledger_relays]}
        node.point_archive(group, group.archive.folder)
        tuning = {"archive_old_roots": 0}  # so that it removes all that it may
        return {"hub": group.hub, "archive": "archive", "epoch_ms": EPOCH_MS, "network": network, "tuning": tuning}
