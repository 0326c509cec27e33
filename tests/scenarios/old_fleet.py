"""A fleet whose files an earlier release wrote. samples/README.md says what is in them."""

import json
import os
import re
import socket
import subprocess
import tarfile
from collections import Counter
from contextlib import suppress
from pathlib import Path

import httpx

from addresses import addresses_at
from file_systems import records_in
from fleet import PRICE, Fleet, until

SAMPLES = Path(__file__).with_name("samples")
#: Each provider's key, in the order of their numbers, with its gateways.
PROVIDERS = {"shop": ["holder", "member"], "solo": ["lone"], "counter": []}
#: Each has an account at every hub, with this index.
PAYERS = ["payer", "other"]
#: Hub 0 lives on. Hub 1 died owing answers to payments that its root holds, and hub 2 with receipts in no root.
HUBS = [0, 1, 2]
#: The paying proxy's account, and how many calls its budget covers.
PROXY_ACCOUNT, PROXY_CALLS = "0/2", 5


def record_places():
    """Where the machine keeps its records of folders, and how their names begin, by their folder in a sample."""
    boot = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
    own = f"meterline-{os.geteuid()}"
    return {"memory": (Path("/dev/shm", own), f"{boot}-"), "disk": (Path("/var/tmp", own), "")}


def add_up(reports):
    """The rows of several stores' `sales`, as one table."""
    table = Counter()
    for row in (row for report in reports for row in report["sold"]):
        for column in "calls", "charged", "written_off":
            table[row["day"], row["route"][:20], len(row["route"]), row["payer"], column] += int(row[column])
    return table


class SampleFleet(Fleet):
    """What the making of a sample and its tests both need."""

    def start_gate(self, name):
        self.start_api()
        (self.folder / f"{name}.log").write_text("")
        gate = self.spawn(name, f"gate {name}.toml --http {self.monitor(name)}")
        until(name, lambda: "listening on" in self.log(name) or gate.poll() is not None)
        assert gate.poll() is None, self.log(name)

    def url(self, gate):
        return f"http://{self.host}:{8401 + ['lone', 'holder', 'member'].index(gate)}"

    def ledgers(self):
        return [node for node in self.folders if node.startswith("ledger")]

    def ask_proxy(self, calls):
        """Starts the paying proxy, and returns the status of each call to the lone gateway."""
        files = "--key agent.key --state proxy-state --api-key-file api.keys"
        account = f"--account {PROXY_ACCOUNT} --budget {PROXY_CALLS * PRICE}"
        self.spawn("proxy", f"proxy --to {self.url('lone')} --listen {self.host}:8405 {account} {files}")
        until("the proxy", lambda: "listening on" in self.log("proxy"))
        options = {"headers": {"x-api-key": (self.folder / "api.keys").read_text().strip()}, "trust_env": False}
        return [httpx.get(f"http://{self.host}:8405/work", timeout=90, **options).status_code for _ in range(calls)]

    def proofs(self):
        """Every pair's total and proof, under its hub's newest root."""
        accounts = [f"{hub}/{index}" for hub in HUBS for index in range(len(PAYERS))]
        until("the validators", lambda: all(self.run(f"proof {hub}/0 --key shop.key").code == 0 for hub in HUBS))
        return {key: {it: self.json(f"proof {it} --key {key}.key") for it in accounts} for key in PROVIDERS}

    def balances(self):
        return {key: self.balance(key) for key in [*PAYERS, *PROVIDERS, *(f"{it}-payee" for it in PROVIDERS)]}

    def forget_records(self):
        for directory, _ in record_places().values():
            for record, folder in records_in(directory.parent):
                if self.folder.name in folder.parts:
                    record.unlink(missing_ok=True)
                    record.with_suffix(".folder").unlink()

    def close(self):
        super().close()
        self.forget_records()
        if self.api:
            self.api.server_close()


class OldFleet(SampleFleet):
    """An unpacked sample, with nothing running, on a machine that knows only its replicas' folders."""

    def __init__(self, folder, name):
        super().__init__(folder / name)
        with tarfile.open(SAMPLES / f"{name}.tar.xz") as sample:
            sample.extraction_filter = getattr(tarfile, "data_filter", None)
            sample.extractall(self.folder)
        self.facts = json.loads((self.folder / "facts.json").read_text())
        self.host, self.folders = self.facts["host"], self.facts["folders"]
        self.addresses = addresses_at(self.host, 12500)
        # Its addresses are on its ledger, and its records go by its ids. So the tests of one sample take turns.
        self.turn = until("another test of this sample to end", self.take_turn, seconds=900)
        self.forget_records()
        self.restore_records(of_replicas=True)

    def take_turn(self):
        with suppress(OSError):
            return socket.create_server((self.host, 11999))

    def restore_records(self, of_replicas=False):
        """Makes this the machine that wrote the sample's stores, or its replicas' folders."""
        for place, (directory, prefix) in record_places().items():
            directory.mkdir(mode=0o700, exist_ok=True)
            for name, (folder, content) in self.facts["records"][place].items():
                if folder.startswith("out/") != of_replicas:
                    continue
                (directory / f"{prefix}{name}.folder").symlink_to((self.folder / folder).resolve())
                (directory / f"{prefix}{name}").write_bytes(bytes.fromhex(content))

    def failing_after(self, good_writes, fault):
        """The environment of a process whose disk then fills, or that is then killed."""
        library, source = self.folder / "failing_writes.so", Path(__file__).with_name("failing_writes.c")
        if not library.exists():
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        settings = {"LD_PRELOAD": str(library), "GOOD_WRITES": str(good_writes)}
        return os.environ | settings | ({"KILL": "1"} if fault == "kill" else {})

    def gates(self, key):
        return [gate for gate in PROVIDERS[key] if gate in self.facts["sales"]]

    def migration(self, options="", members=("member",)):
        members = "".join(f" --member {self.store(it)}" for it in members)
        return f"migrate-store --key shop.key --receipts {self.store('holder')}{members} {options}"

    def replace_count_settings(self, setting=""):
        for file in (self.folder / f"{gate}.toml" for gate in self.gates("shop")):
            file.write_text(f"{setting}\n{re.sub('count_.*', '', file.read_text())}")

    def sales(self, key, store=None):
        return self.json(f"sales --key {key}.key --receipts {store or self.store(PROVIDERS[key][0])}")

    def has_its_sales(self, key, store=None, gates=None):
        before = add_up(self.facts["sales"][gate] for gate in gates or self.gates(key))
        return add_up([self.sales(key, store)]) == before

    def resume_hubs(self):
        """Starts hub 0, and freezes the dead ones."""
        replicas = [node for node in self.folders if node.startswith("hub0")]
        self.start(*replicas)
        for hub in HUBS[1:]:
            self.do(f"hub freeze --hub {hub} --key out/cold-keys/hub{hub}-owner.key")
        until("hub 0", lambda: all(map(self.is_ready, replicas)))

    def close(self):
        super().close()
        self.turn.close()
