"""A provider whose instances share one store in PostgreSQL."""

import base64
import json
import signal
import time
from contextlib import suppress

from callers import Signer
from fleet import PRICE, require, until, within
from servers import Nginx, Postgres
from web import get


class Shop:
    """Instance `n` listens on port 8402 + `n`. Each start of it is a new process with a new folder."""

    def __init__(self, fleet):
        self.fleet, self.names, self.starts = fleet, {}, 0
        self.database = Postgres(fleet.address())
        self.servers = [self.database]

    def close(self):
        self.fleet.kill(*self.names.values())
        for server in self.servers:
            (self.fleet.folder / f"server-{server.port}.log").write_text(server.log())
            server.close()

    def another_database(self):
        self.servers.append(Postgres(self.fleet.address()))
        return self.servers[-1]

    def nginx(self, instances):
        self.servers.append(Nginx(self.fleet.address(), [f"{self.fleet.host}:{8402 + n}" for n in range(instances)]))
        return self.servers[-1].url

    def serve(self, handler):
        self.fleet.start_api(handler).socket.listen(512)
        return self.fleet.api

    # Instances

    def settings(self, n, settings, url):
        self.starts += 1
        self.names[n] = f"gate{n}-{self.starts}"
        return self.names[n], 8402 + n, f'store = "{url or self.database.url()}"\n{settings}'

    def start(self, n, settings="", url=None, **options):
        return self.fleet.gate(*self.settings(n, settings, url), **options)

    def spawn(self, n, settings="", url=None, **options):
        """It does not wait for the instance, and starts no API."""
        self.fleet.write_gate_config(*self.settings(n, settings, url))
        self.fleet.spawn(name := self.names[n], f"gate {name}.toml --http {self.fleet.monitor(name)}", **options)

    def has_started(self, n):
        until("the instance", lambda: self.has_ended(n) or "listening on" in self.log(n))
        return "listening on" in self.log(n)

    def refusal(self, url=None, **options):
        """What a new instance says as it refuses to start."""
        self.spawn(9, url=url, **options)
        assert not self.has_started(9), "it started"
        return self.log(9)

    def has_ended(self, n):
        return self.fleet.processes[self.names[n]].poll() is not None

    def kill(self, *instances, how=signal.SIGKILL):
        self.fleet.kill(*(self.names[n] for n in instances), how=how)

    def stop(self, *instances):
        self.kill(*instances, how=signal.SIGTERM)

    def log(self, n):
        return self.fleet.log(self.names[n])

    def metrics(self, n):
        return self.fleet.metrics(self.names[n])

    def readiness(self, n):
        return self.fleet.look(self.names[n], "/readyz")

    # Commands

    def line(self, command):
        return f"{command} --key shop.key --receipts {self.database.url()}"

    def run(self, command):
        return self.fleet.run(self.line(command))

    def do(self, command):
        return self.fleet.do(self.line(command))

    def books(self):
        """All that became work or credit, and all that was charged for work."""
        sales = self.fleet.json(self.line("sales"))
        return sum(int(it["amount"]) for it in sales["received"]), sum(int(it["charged"]) for it in sales["sold"])

    # Payers

    def signer(self, gate, payer="payer"):
        return Signer(self.fleet, self.fleet.offer(gate), gate, payer, ["payer", "other"].index(payer))

    def sell(self, gate, total, payer="payer"):
        """Sells one call for a voucher whose total is that many times the price."""
        self.fleet.sell(gate, self.signer(gate, payer).header(total * PRICE))

    def buy(self, gate, total, payer="payer"):
        """It will not retry, and so keeps no place in the queue if it is short."""
        return self.fleet.buy(gate, self.signer(gate, payer).header(total * PRICE, seq=0))

    def credit(self, gate, payer="payer"):
        answer = get(f"{gate}/work", self.signer(gate, payer).header(0, 0), 60)
        return int(json.loads(base64.b64decode(answer.headers["payment-response"]))["extra"]["credit"])

    def spend_credit(self, gate, payer="payer"):
        """Returns how many calls the payer gets without paying more."""
        return next(calls for calls in range(1000) if self.buy(gate, 0, payer)[0] != 200)

    def lose_an_answer(self, proxy, gate, total, payer="payer"):
        """The hub takes the voucher, and its answer is lost. So are later ones, until the proxy is unmuted."""
        proxy.mutes_after = 3
        with suppress(TimeoutError):
            self.fleet.get(f"{gate}/work", self.signer(gate, payer).header(total * PRICE), timeout=2)

    def await_last_anchor(self):
        """A copy from before it is an old one, although it has every sale."""
        version = "SELECT version FROM meterline.record WHERE name = 'history'"
        until("the last anchor", lambda: self.database.sql(version) == (time.sleep(2) or self.database.sql(version)))

    def require_rooted(self, calls):
        """Waits until the provider has been paid that many times the price."""
        is_paid = lambda: self.fleet.claim() or self.fleet.earned() == calls * PRICE  # noqa: E731
        require(within(30, is_paid), f"the provider has {self.fleet.earned()}")
