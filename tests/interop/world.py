"""A real cluster, the providers that charge through it, and the agents that pay them.

Provider 0 runs two gates. Provider 1 runs two facilitators, each serving one Express and one FastAPI
service. The two instances of a kind share their key, their store, and the upstream that counts their work.
"""

import json
import os
import re
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

import httpx
from prometheus_client.openmetrics.parser import text_string_to_metric_families

from databases import Databases
from meterline import Signer
from processes import PATIENCE_S, Process, reserve_port, send_signal, until
from program import PROGRAM, run
from receipts import Receipts, decode, encode

HERE = Path(__file__).parent
EXAMPLES = Path(os.environ.get("EXAMPLES", HERE.parents[1] / "examples"))
PRICE = 250
#: Enough for the fees of registering or opening an account, and of some thousand claims.
FEE_MONEY = 3_000_000
#: What a payer has beside its deposit. There are hundreds of payers, so FEE_MONEY for each would empty the spare key.
PAYER_FEE_MONEY = 500_000
GATE = """
listen = "127.0.0.1:0"
upstream = "{upstream}"
network_file = ".meterline/network.toml"
key_file = "{key}"
store = "{store}"
claim_every_s = 2
server = "vllm"
model = [{{ name = "counter", input = 0, output = "$1 / 1M" }}]
route = [{{ path = "/work", per_request = 250 }}, {{ path = "/count", per_request = 700 }}]
"""


def numbered(tokens):
    """What the upstream streams."""
    return "".join(f"{token}é" for token in range(tokens))


def scrape(url):
    """A process's metrics, by name and the values of their labels."""
    families = text_string_to_metric_families(httpx.get(f"{url}/metrics").raise_for_status().text)
    return {(it.name, *it.labels.values()): it.value for family in families for it in family.samples}


@dataclass(frozen=True)
class Account:
    id: str
    key: Path


class World:
    def __init__(self, folder: Path):
        self.folder = folder
        self.processes = []
        self.accounts = []
        self.monitors = {}
        self.facilitators = []
        self.databases = Databases()
        self.http = httpx.Client(timeout=PATIENCE_S)

    def start_cluster(self):
        self.dev = self.spawn("dev", PROGRAM, "dev", "--hubs=3", "--epoch-ms=500")
        self.dev.prints("Ready")
        status = self.run("status")
        self.network = f"mline:{status['ledger']['id']}"
        self.receipts = Receipts(status["ledger"]["id"], {hub["id"]: hub["key"] for hub in status["hubs"]})

    def start(self):
        self.start_cluster()
        self.provider_keys = [self.folder / ".meterline/provider.key", self.folder / "provider-1.key"]
        self.payee_keys = [self.folder / ".meterline/payee.key", self.folder / "payee-1.key"]
        self.new_key(self.provider_keys[1])
        payee = self.run("keys", "new", self.payee_keys[1])["public"]
        self.run("register", "--key", self.provider_keys[1], "--payee", payee)

        self.upstream = self.spawn("upstream", "node", HERE / "servers/upstream.js").url
        self.dishonest = self.spawn("dishonest", "node", HERE / "servers/dishonest.js", self.network).url
        stores = [self.databases.new(name) for name in ("gates", "facilitators")]
        instances = [self._start_instance(index, stores) for index in range(2)]
        self.servers = {kind: [instance[kind].url for instance in instances] for kind in instances[0]}
        self.gate = self.servers["gate"][0]
        python, node = [sys.executable, HERE / "agents/agent.py"], ["node", HERE / "agents/agent.js"]
        self.agents = {
            name: Agent(self, name, self.spawn(name, *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE))
            for name, command in {
                "x402-python": [*python, "x402"],
                "x402-typescript": [*node, "x402"],
                "openai-python": [*python, "blocking"],
                "openai-python-async": [*python, "async"],
                "openai-typescript": [*node, "fetch"],
            }.items()
        }

    def _start_instance(self, index, stores):
        gate, facilitator = f"gate-{index}", f"facilitator-{index}"
        config = GATE.format(upstream=self.upstream, key=self.provider_keys[0], store=stores[0])
        (self.folder / f"{gate}.toml").write_text(config)
        options = ["--key", self.provider_keys[1], "--store", stores[1], "--listen=127.0.0.1:0", "--claim-every-s=2"]
        # A facilitator must know its services' origins, and they need it running before they can start.
        ports = {"express": reserve_port(), "fastapi": reserve_port()}
        options += [f"--origin=http://127.0.0.1:{port}" for port in ports.values()]
        self.facilitators.append(self._serve(facilitator, "facilitator", *options).url)
        urls = [self.facilitators[-1], self.upstream]
        return {
            "gate": self._serve(gate, "gate", f"{gate}.toml"),
            "express": self.spawn(f"express-{index}", "node", HERE / "servers/express.js", *urls, ports["express"]),
            "fastapi": self.spawn(
                f"fastapi-{index}", sys.executable, HERE / "servers/fastapi_app.py", *urls, ports["fastapi"]
            ),
        }

    def _serve(self, name, *arguments):
        process = self.spawn(name, PROGRAM, *arguments, "--http=127.0.0.1:0")
        self.monitors[name] = "http://" + process.prints(r"serving metrics and health address=(\S+)\s")[1]
        return process

    def stop(self):
        for process in reversed(self.processes):
            process.stop()
        self.databases.close()

    def spawn(self, name, *command, **options):
        self.processes.append(Process(self.folder / f"{name}.log", *command, cwd=self.folder, **options))
        return self.processes[-1]

    def run(self, *arguments):
        said = run(self.folder, PROGRAM, *arguments, "--json")
        assert said.code == 0, f"{arguments}: {said.out} {said.err}"
        return json.loads(said.out)

    def new_key(self, key, balance=FEE_MONEY):
        public = self.run("keys", "new", key)["public"]
        self.run("transfer", balance, "--to", public, "--key", ".meterline/spare.key")
        return public

    def new_provider(self, key):
        """Its hot key is its own payee."""
        self.run("register", "--key", key, "--payee", self.new_key(key))

    def open_accounts(self, deposits, hub=0):
        """All at once, since each takes two blocks."""

        def open_one(number, deposit):
            key = self.folder / f"payer-{number}.key"
            self.new_key(key, deposit + PAYER_FEE_MONEY)
            return Account(self.run("deposit", deposit, "--hub", hub, "--key", key)["account"], key)

        first = len(self.accounts)
        with ThreadPoolExecutor(128) as threads:
            self.accounts += threads.map(open_one, range(first, first + len(deposits)), deposits)
        return self.accounts[first:]

    def charged(self, account):
        """On the hub's own word, which `status` leaves out if the hub is slow to answer."""

        def ask():
            found = self.run("status", "--key", account.key)["account"]
            return "spent" in found and found

        return until(ask, "the hub's word")["spent"]

    def work(self, tag):
        return self.http.get(f"{self.upstream}/count", params={"tag": tag}).json()

    def payment(self, account, origin, terms, total, limit=None, **order):
        """A voucher for `total` and an order, made by hand. By default it is for a new call at the terms' price."""
        signer, ledger = Signer.from_file(account.key, account.id), bytes.fromhex(self.network.removeprefix("mline:"))
        limit = int(terms["amount"]) if limit is None else limit
        payload = signer.order(ledger, int(terms["payTo"]), total, origin, limit, **order)
        return {"x402Version": 2, "accepted": terms, "payload": payload}

    def credit(self, account, url=None):
        """What the server of that paid route owes the account, by an inquiry. By default that is the gate."""
        url = url or f"{self.gate}/work"
        inquiry = self.payment(account, url.rpartition("/")[0], self.terms(url), total=0, limit=0)
        return int(decode(self.get(url, encode(inquiry)).headers["payment-response"])["extra"]["credit"])

    def terms(self, url):
        [terms] = decode(self.http.get(url).headers["payment-required"])["accepts"]
        return terms

    def get(self, url, payment):
        """Sends a payment header as it is, with no SDK to put anything right."""
        response = self.http.get(url, headers={"PAYMENT-SIGNATURE": payment})
        self.receipts.note(response.headers.get("payment-response"))
        return response

    def leader(self, hub):
        statuses = (replica.get("status", {}) for replica in self.run("status")["hubs"][hub]["replicas"])
        return next((it["replica"] for it in statuses if it and it["leader"] == it["replica"]), None)

    def pids(self, nodes):
        """Of the nodes whose names begin so."""
        pids = [int(pid) for pid in re.findall(rf"{nodes}\S* +pid (\d+)", self.dev.log.read_text())]
        assert pids
        return pids

    def kill(self, hub, replica, how=signal.SIGKILL):
        send_signal(how, self.pids(f"hub{hub}-{replica}")[0])


class Agent:
    """One of the programs in agents/."""

    def __init__(self, world, name, process):
        self.world, self.name, self.process = world, name, process

    def begin(self, account, per_run=1_000_000, **limits):
        """Forgets all that it knew, as after a crash."""
        self._do(wallet={"key": str(account.key), "account": account.id, "per_run": per_run, **limits})
        return self

    def get(self, *urls, lose=()):
        return self._do(requests=[{"url": url} for url in urls], lose=lose)

    def post(self, url, body):
        [result] = self._do(requests=[{"url": url, "body": body}])
        return result

    def call(self, *calls, lose=()):
        """Calls models, all at once. Each call has the arguments of `ask` in agents/clients.py."""
        return self._do(calls=calls, lose=lose)

    def stream(self, url, tag, tokens, count=1, lose=(), script=""):
        """Has the stand-in model count, through the `openai` client. A token costs 1, and the prompt nothing."""
        call = {"way": "openai chat stream", "url": url, "model": "counter", "max_tokens": tokens}
        return self.call(*[{**call, "prompt": f"tag={tag} {script}"}] * count, lose=lose)

    def _do(self, **job):
        child = self.process.child
        print(json.dumps(job), file=child.stdin, flush=True)
        watchdog = threading.Timer(PATIENCE_S, child.kill)
        watchdog.start()
        line = child.stdout.readline()
        watchdog.cancel()
        assert line, f"the agent hung or ended:\n{self.process.log.read_text()}"
        answer = json.loads(line)
        self.spent = answer["spent"]
        self.exchanges = answer["exchanges"]
        self.payments = answer["payments"]
        for exchange in self.exchanges:
            self.world.receipts.note(exchange.get("settlement"))
        return [Result(**result) for result in answer["results"]]


@dataclass(frozen=True)
class Result:
    text: str
    status: int | None = None
    settlement: str | None = None
    #: The exception that the client raised.
    error: str | None = None
    #: The last error that the client gave to a callback.
    reported: str | None = None

    @property
    def served(self):
        return (self.status, self.text) == (200, "work")

    @property
    def complaint(self):
        """All that the agent's author is told: an exception, a body or a settlement, depending on the client."""
        return f"{self.error} {self.text} {decode(self.settlement)}"
