"""Has the program in $METERLINE write a sample of its data. samples/README.md says how to run this."""

import base64
import json
import os
import shutil
import signal
import sys
import tarfile
import tempfile
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from file_systems import records_in
from fleet import PRICE, VALIDATORS, require
from old_fleet import HUBS, PAYERS, PROVIDERS, PROXY_ACCOUNT, SAMPLES, SampleFleet, record_places
from proxies import Proxy

#: A store logs its route with each sale, so a few sales of this one fill a log that compresses well.
LONG_ROUTE = "/" + "a" * 16_000


def set_clock_back(days):
    """For the processes that start from now on. So every test finds all leases ended, as it will in later years."""
    library = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
    os.environ.update(LD_PRELOAD=str(library), FAKETIME=f"-{days}d", FAKETIME_DONT_FAKE_MONOTONIC="1")


class Maker(SampleFleet):
    """It keeps books of its own, so that a test does not take the old program's word for the money."""

    def __init__(self, folder, replicas):
        super().__init__(folder)
        self.replicas, self.receipts = replicas, []
        self.has_orders = "provider_store" in self.do("--version")
        self.gates = {gate: key for key, gates in PROVIDERS.items() for gate in gates[: 1 if self.has_orders else None]}
        self.paid, self.credit = ({key: Counter() for key in PROVIDERS} for _ in range(2))

    def plan_hub(self, _, has_owner):
        super().plan_hub(1 if self.hubs else self.replicas, has_owner)

    def write_file(self):
        self.ledger += [self.site("clients", "admitted", "peers") for _ in range(self.replicas - len(self.ledger))]
        super().write_file()

    def start_folders(self, folders):
        """A group's second replica saves no checkpoint, so a later program must replay it to the others' results."""
        for file in (self.folder / it / "node.toml" for it in folders if "validator" not in it):
            floor = 1 << (40 if file.parent.name.endswith("-1") else 17)
            tuning = f"[replica.tuning]\nsegment_bytes = 1048576\ncheckpoint_floor_bytes = {floor}\n"
            file.write_text(f"{file.read_text()}\n{tuning}")
        super().start_folders(folders)

    def set_up(self):
        self.launch(hubs=len(HUBS))
        shutil.move(self.folder / "payee.key", self.folder / "shop-payee.key")
        for key in list(PROVIDERS)[1:]:
            self.do(f"transfer 100000000 --to {self.new_key(key)} --key shop.key")
            self.do(f"register --key {key}.key --payee {self.new_key(f'{key}-payee')}")
        for hub, payer in [(hub, payer) for hub in HUBS for payer in PAYERS][1:]:
            self.do(f"deposit 1000000 --hub {hub} --key {payer}.key")
        self.proxies = {hub: self.proxy_replicas(hub) for hub in (0, 1)}
        sharing = {} if self.has_orders else {"holder": "count_listen", "member": "count_address"}
        for gate, key in self.gates.items():
            lines = [
                f'listen = "{self.url(gate).removeprefix("http://")}"',
                f'upstream = "http://{self.host}:8000"',
                f'network_file = "out/network.toml"\nkey_file = "{key}.key"\nfolder = "{gate}-data"',
                f'{sharing[gate]} = "{self.host}:8404"' if gate in sharing else "",
                *(f'[[route]]\npath = "{path}"\nper_request = {PRICE}' for path in ("/work", LONG_ROUTE)),
            ]
            (self.folder / f"{gate}.toml").write_text("\n".join(lines) + "\n")
            self.start_gate(gate)

    def proxy_replicas(self, hub):
        proxies = {self.address(): site["clients"] for site in self.hubs[hub][0]}
        self.do(f"hub set-addresses {' '.join(proxies)} {self.as_owner(hub)}")
        return [Proxy(address, target) for address, target in proxies.items()]

    def sign(self, key, hub, payer, step, options=""):
        account = f"{hub}/{PAYERS.index(payer)}"
        self.paid[key][account] += step
        return self.do(f"pay {step} --to {list(PROVIDERS).index(key)} --account {account} --key {payer}.key {options}")

    def header(self, gate, hub, payer, step):
        payload = json.loads(self.sign(self.gates[gate], hub, payer, step, f"--origin {self.url(gate)} --json"))
        self.credit[self.gates[gate]][payer] += step
        payment = {"x402Version": 2, "accepted": self.offer(self.url(gate)), "payload": payload}
        return base64.b64encode(json.dumps(payment).encode())

    def call(self, gate, hub, payer, surplus=0, route="/work"):
        answer = self.get(self.url(gate) + route, self.header(gate, hub, payer, PRICE + surplus))
        require(answer[0] == 200, answer)
        self.credit[self.gates[gate]][payer] -= PRICE

    def trade(self, hubs):
        """Everyone pays everyone, and leaves a different amount of credit at each gateway."""
        for hub in hubs:
            for index, payer in enumerate(PAYERS):
                for place, gate in enumerate(self.gates):
                    self.call(gate, hub, payer, surplus=100 * place + 10 * hub + index + 1)
                voucher = self.sign("counter", hub, payer, 700 + hub)
                receipt = self.json(f"accept {voucher} {self.request()} --key counter.key")["receipt"]
                self.receipts.append({"voucher": voucher, "receipt": receipt})

    def lose_answers(self, hub):
        """The hub takes one payment through each gateway, and from then on none of them hears from it."""
        steps = [("lone", "payer", 411), ("holder", "payer", 522), ("member", "other", 633)]
        headers = {gate: self.header(gate, hub, payer, step + hub) for gate, payer, step in steps if gate in self.gates}
        for proxy in self.proxies[hub]:
            proxy.mutes_after = 3
        for gate, header in headers.items():
            with suppress(TimeoutError):
                require(False, self.get(f"{self.url(gate)}/work", header, timeout=1))

    def withdraw(self):
        self.do("withdraw 1000 --account 0/1 --key other.key")

    def announce_replacement(self, hub):
        self.do(f"transfer 100000000 --to {(new := self.new_key('incoming'))} --key shop.key")
        self.validators[2] = {**self.site("hubs", "proofs"), "key": new}
        self.write_file()
        self.do("fleet add-validator fleet.toml more --index 2 --key incoming.key")
        old = self.json("keys show out/validator-2/validator.key")["public"]
        proposal = self.do(f"hub propose-replacement --hub {hub} --old {old} --new {new}")
        approvals = [self.do(f"validator approve {proposal} --key out/{it}/validator.key") for it in VALIDATORS]
        self.do(f"hub replace-validator {proposal} {' '.join(approvals)} --key out/cold-keys/hub{hub}-owner.key")

    def buy_through_proxy(self, ending):
        self.do(f"transfer 100000000 --to {self.new_key('agent')} --key shop.key")
        self.do("deposit 1000000 --hub 0 --key agent.key")
        require(self.ask_proxy(3) == [200] * 3)
        self.paid["solo"][PROXY_ACCOUNT] += 3 * PRICE
        self.kill("proxy", how=ending)

    def compact_stores(self):
        for gate in self.gates:
            for _ in range(135):
                self.call(gate, 0, "payer", route=LONG_ROUTE)
        time.sleep(3)

    def play(self, ending):
        set_clock_back(800)
        self.set_up()
        self.trade(HUBS)
        for key in PROVIDERS:
            self.do(f"claim --wait --key {key}.key")
        self.withdraw()
        self.announce_replacement(2)
        # A day later, so that the sales so far go to segments of their own.
        nodes = list(self.folders)
        self.kill(*reversed(self.gates), *reversed(nodes), how=signal.SIGTERM)
        set_clock_back(799)
        self.start(*nodes)
        self.do("claim --wait --key counter.key")
        for gate in self.gates:
            self.start_gate(gate)
        self.compact_stores()
        self.trade(HUBS)
        if self.has_orders:
            self.buy_through_proxy(ending)
        self.withdraw()
        self.lose_answers(1)
        self.do("claim --wait --key counter.key")
        self.kill(*VALIDATORS, how=ending)
        self.trade([0, 2])
        self.lose_answers(0)
        for gate in self.gates:
            require(self.metrics(gate)["till_undecided"] == 2, gate)
        self.kill(*reversed(self.gates), *(it for it in nodes if it.startswith("hub")), how=ending)
        self.do(f"hub set-addresses {' '.join(it['clients'] for it in self.hubs[0][0])} {self.as_owner(0)}")
        self.kill(*self.ledgers(), how=ending)

    def records(self, directory, prefix):
        ours = [(file, folder) for file, folder in records_in(directory.parent) if folder.is_relative_to(self.folder)]
        return {
            file.name.removeprefix(prefix): [str(folder.relative_to(self.folder)), file.read_bytes().hex()]
            for file, folder in ours
        }

    def pack(self, archive):
        """Packs the files as their processes left them. Then it adds what the same program reads in them."""
        self.folders = {node: it for node, it in self.folders.items() if not node.startswith(("hub1", "hub2"))}

        def select(entry):
            is_output = entry.name.endswith(".log") and entry.name.count("/") == 1
            if not is_output and not entry.name.startswith(("./out/hub1", "./out/hub2")):
                return entry.replace(uid=0, gid=0, uname="", gname="", deep=False)

        facts = {"host": self.host, "folders": self.folders, "paid": self.paid, "credit": self.credit}
        facts["records"] = {name: self.records(*place) for name, place in record_places().items()}
        with tarfile.open(archive, "w:xz", preset=9) as sample:
            sample.add(self.folder, ".", filter=select)
            self.start(*self.ledgers(), *VALIDATORS)
            facts |= {"receipts": self.receipts, "balances": self.balances(), "proofs": self.proofs()}
            facts["sales"] = {
                gate: self.json(f"sales --key {key}.key --receipts {self.store(gate)}")
                for gate, key in self.gates.items()
            }
            facts["payments"] = self.has_orders and self.json("payments --state proxy-state")
            (self.folder / "facts.json").write_text(json.dumps(facts, indent=1))
            sample.add(self.folder / "facts.json", "facts.json", filter=select)


def main(commit, name):
    ending, replicas = {"stopped": (signal.SIGTERM, 1), "killed": (signal.SIGKILL, 3)}[name]
    folder = Path(tempfile.mkdtemp()).resolve()
    print(f"The logs are in {folder} until the sample is made")
    maker = Maker(folder, replicas)
    try:
        maker.play(ending)
        maker.pack(SAMPLES / f"{commit}-{name}.tar.xz")
    finally:
        maker.close()
    shutil.rmtree(folder)


if __name__ == "__main__":
    main(*sys.argv[1:])
