"""A small fleet of real processes, driven only through the program's commands, HTTP and signals."""

import base64
import json
import os
import secrets
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.server import BaseHTTPRequestHandler

from addresses import addresses_at, own_host
from file_systems import records_in
from layout import PORTS, role_of, settings, write_with_fixed_id
from processes import Process
from program import PROGRAM, run
from proxies import Proxy
from waits import require, within
from web import get, metrics_in, serve

PRICE = 250
FEE = 1000
#: A presentation window of 40 s. Silence is still a day.
SHORT_WINDOW = "lease_s = 36\npresentation = 20\nbacklog = 2"
VALIDATORS = [f"validator-{index}" for index in range(4)]


def until(what, condition, seconds=90):
    require(found := within(seconds, condition), f"waited in vain for {what}")
    return found


class Api(BaseHTTPRequestHandler):
    """`/work` answers at once. `/work?crash=N` sends N bytes of a longer answer, and then closes."""

    def do_GET(self):
        self.server.on_work()
        sent = int(self.path.partition("crash=")[2] or 0)
        self.send_response(200)
        self.send_header("content-length", str(2 * sent or 4))
        self.end_headers()
        self.wfile.write(b"x" * sent or b"work")

    def log_message(self, *_):
        pass


class Fleet:
    """One ledger, four validators and some hubs. shop.key is provider 0, and payer.key has account 0/0."""

    def __init__(self, folder):
        self.folder, self.network = folder, "out/network.toml"
        self.host = own_host()
        self.addresses = addresses_at(self.host, 12000)
        self.processes, self.folders, self.monitors, self.api = {}, {}, {}, None
        # pytest uses a path again once a run has passed, and that run's records are still there.
        for place in "/dev/shm", "/var/tmp":
            for record, of in list(records_in(place)):
                if of.is_relative_to(folder) and not of.exists():
                    record.unlink(missing_ok=True)
                    record.with_suffix(".folder").unlink(missing_ok=True)

    def launch(self, terms="", hubs=1, replicas=1, relays=0, epoch_ms=500, one_owner=False, fixed_id=False):
        self.terms, self.epoch_ms, self.hubs = terms, epoch_ms, []
        self.keys = {name: self.new_key(name) for name in ("shop", "payee", "payer", "other", "owner")}
        self.ledger = [self.site(*PORTS["ledger"])]
        self.validators = [self.site(*PORTS["validator"]) for _ in VALIDATORS]
        self.relays = [self.site(*PORTS["relay"]) for _ in range(relays)]
        for _ in range(hubs):
            self.plan_hub(replicas, one_owner)
        self.write_file()
        if fixed_id:
            self.start_folders(write_with_fixed_id(self.do, self.folder / "fleet.toml", self.folder / "out"))
        # First the ledger, and then the rest. Earlier releases write all at once.
        while not (self.folder / "out/network.toml").exists():
            self.start_folders(self.do("fleet write fleet.toml out").split())
        # One block takes both.
        lines = [f"register --key shop.key --payee {self.keys['payee']}", "deposit 1000000 --hub 0 --key payer.key"]
        with ThreadPoolExecutor() as threads:
            list(threads.map(self.json, lines))

    def close(self):
        self.kill(*self.processes)
        if self.api:
            self.api.shutdown()

    # The fleet file

    def address(self):
        return next(self.addresses)

    def site(self, *names):
        return {name: self.address() for name in names}

    def plan_hub(self, replicas, has_owner):
        self.hubs.append(([self.site(*PORTS["hub"]) for _ in range(replicas)], has_owner))

    def write_file(self):
        balances = [[self.keys[name], 10**10] for name in ("shop", "payer", "other")]
        text = settings(epoch_ms=self.epoch_ms, balances=balances, ledger=self.ledger, validators=self.validators)
        text += settings(relays=self.relays) + f"[terms]\n{self.terms}\n"
        for sites, has_owner in self.hubs:
            text += "[[hub]]\n" + settings(replicas=sites) + settings(owner=self.keys["owner"]) * has_owner
        (self.folder / "fleet.toml").write_text(text)

    # Processes

    def command(self, line):
        return [PROGRAM, "--network", self.network, *line.split()]

    def spawn(self, name, line, **options):
        """Call it from the main thread, since the process ends with the thread that started it."""
        options = {"cwd": self.folder, "appends": True, "text": False, **options}
        self.processes[name] = Process(self.folder / f"{name}.log", *self.command(line), **options).child
        return self.processes[name]

    def log(self, name):
        return (self.folder / f"{name}.log").read_text()

    def monitor(self, name):
        return self.monitors.setdefault(name, self.address())

    def start_folders(self, folders):
        for folder in folders:
            self.folders[os.path.basename(folder)] = folder
            self.start(os.path.basename(folder))

    def start(self, *nodes):
        for node in nodes:
            self.spawn(node, f"{role_of(node)} run {self.folders[node]}/node.toml --http {self.monitor(node)}")

    def kill(self, *names, how=signal.SIGKILL):
        for name in names:
            self.processes[name].send_signal(how)
            if how in (signal.SIGKILL, signal.SIGTERM):
                self.processes[name].wait()
            elif how == signal.SIGSTOP:
                within(10, lambda name=name: self.is_still(name), 0.001)

    def is_still(self, name):
        """One thread takes a signal to pause, and the others go on working until that one has had a turn."""
        process, states = self.processes[name], os.WSTOPPED | os.WEXITED | os.WNOHANG | os.WNOWAIT
        with suppress(ChildProcessError):
            return process.returncode is not None or os.waitid(os.P_PID, process.pid, states)
        return True

    def look(self, name, path):
        try:
            answer = get(f"http://{self.monitors[name]}{path}", timeout=5)
            return answer.status, answer.read().decode().strip()
        except OSError as error:
            return 0, str(error)

    def is_ready(self, name):
        return self.look(name, "/readyz")[0] == 200

    def metrics(self, name):
        return metrics_in(self.look(name, "/metrics")[1])

    # Commands

    def run(self, line, text=None, seconds=150):
        return run(self.folder, *self.command(line), text=text, seconds=seconds)

    def do(self, line):
        said = self.run(line)
        require(said.code == 0, f"{line}: {said}")
        return said.out.strip()

    def json(self, line):
        return json.loads(self.do(f"{line} --json"))

    def new_key(self, name):
        return self.json(f"keys new {name}.key")["public"]

    def balance(self, name):
        return int(self.json(f"status --key {name}.key")["balance"])

    def float(self):
        return self.json("float --provider 0")

    def earned(self):
        """All that the ledger has paid out for provider 0: what its payee has, and what its float has kept."""
        while True:
            before, payee, it = self.float(), self.balance("payee"), self.float()
            if before == it:
                return payee + it["kept"] - it["released"]

    def leave_fees(self, count):
        """Takes all but so many fees off the hot key."""
        self.do(f"transfer {self.balance('shop') - (count + 1) * FEE} --to {self.keys['owner']} --key shop.key")

    def spent(self):
        """What payer.key has been charged, on its hub's word."""
        return self.json("status --key payer.key")["account"]["spent"]

    def status(self):
        return json.loads(self.run("status --json").out)

    def height(self):
        return self.status()["ledger"]["replicas"][0]["status"]["newest"]["height"]

    def reach(self, height):
        until(f"block {height}", lambda: self.height() >= height)

    def voucher(self, amount, payer="payer"):
        return self.do(f"pay {amount} --to 0 --key {payer}.key")

    def request(self):
        """The option that names a new request to `accept`."""
        return f"--request {secrets.token_hex(8)}"

    def accept(self, amount):
        self.do(f"accept {self.voucher(amount)} {self.request()} --key shop.key")

    def claim(self, store=None):
        """Waits for a root that holds all that is receipted, and claims it."""
        self.do("claim --wait --key shop.key" + (f" --receipts {store}" if store else ""))

    def as_owner(self, hub=0):
        return f"--hub {hub} --key " + ("owner.key" if self.hubs[hub][1] else f"out/cold-keys/hub{hub}-owner.key")

    def freeze(self):
        """Freezes hub 0. Returns the last block of the window."""
        return self.json(f"hub freeze {self.as_owner()}")["freeze"]["closes"]

    def lose_the_hub(self, sell):
        """Hub 0 dies with what `sell` took in no root."""
        self.kill(*VALIDATORS)
        sell()
        self.kill("hub0-0")
        self.start(*VALIDATORS)

    def proxy_hub(self, kind=Proxy):
        """Has all clients reach hub 0 through a proxy."""
        address = self.address()
        proxy = kind(address, self.hubs[0][0][0]["clients"])
        self.do(f"hub set-addresses {address} {self.as_owner()}")
        return proxy

    # Gateways

    def write_gate_config(self, name="gate", port=8402, settings="", price=PRICE):
        (self.folder / f"{name}.toml").write_text(f"""
            listen = "{self.host}:{port}"
            upstream = "http://{self.host}:8000"
            network_file = "out/network.toml"
            key_file = "shop.key"
            folder = "{name}-data"
            route = [{{ path = "/work", per_request = {price} }}]
            {settings}
        """)

    def start_api(self, handler=Api):
        self.api = self.api or serve(handler, f"{self.host}:8000", on_work=lambda: None)
        return self.api

    def gate(self, name="gate", port=8402, settings="", price=PRICE, **options):
        self.start_api()
        self.write_gate_config(name, port, settings, price)
        (self.folder / f"{name}.log").write_text("")
        self.spawn(name, f"gate {name}.toml --http {self.monitor(name)}", **options)
        until("the gateway", lambda: "listening on" in self.log(name))
        return f"http://{self.host}:{port}"

    def store(self, name="gate"):
        return next(self.folder.glob(f"{name}-data/*/provider.receipts"))

    def received(self, name="gate"):
        """All that a gateway has turned into work or credit."""
        sales = self.json(f"sales --key shop.key --receipts {self.store(name)}")
        return sum(int(day["amount"]) for day in sales["received"])

    def get(self, url, payment=None, timeout=60):
        answer = get(url, payment, timeout)
        return answer.status, answer.read().decode()

    def offer(self, gate):
        return json.loads(self.get(f"{gate}/work")[1])["accepts"][0]

    def payment(self, gate, step=PRICE, origin=None, payer="payer"):
        payload = self.json(f"pay {step} --to 0 --origin {origin or gate} --key {payer}.key")
        payment = {"x402Version": 2, "accepted": self.offer(gate), "payload": payload}
        return base64.b64encode(json.dumps(payment).encode())

    def buy(self, gate, payment=None):
        return self.get(f"{gate}/work", payment or self.payment(gate))

    def sell(self, gate, payment=None):
        """A purchase that the scenario needs to succeed."""
        answer = self.buy(gate, payment)
        require(answer[0] == 200, answer)
