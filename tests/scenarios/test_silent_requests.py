"""Each wallet gets its call past an instance that hangs, and past the other wallets of its account."""

import asyncio
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPConnection
from http.server import ThreadingHTTPServer
from itertools import chain, cycle
from threading import Barrier, Thread

import httpx2
import pytest

from fleet import PRICE, require, until, within
from gateways import Api, Gateway
from meterline import Wallet, async_paying_client, paying_client

ROUTE = f'route = [{{ path = "/work", per_request = {PRICE} }}, {{ path = "/free", per_request = 0 }}]'
NODE = """
import { createInterface } from "node:readline";
import { payingFetch, Wallet } from "meterline";
const paying = payingFetch(Wallet.fromKeyFile(process.argv[1], { account: "0/0", perRun: 100000 }));
for await (const url of createInterface(process.stdin)) console.log((await paying(url)).status);
"""


class Balancer(Api):
    def do_GET(self):
        self.close_connection, link = True, HTTPConnection(self.server.server_address[0], next(self.server.ports))
        with suppress(OSError):
            link.request("GET", self.path, headers=self.headers)
            answer = link.getresponse()
            headers = {name: value for name, value in answer.getheaders() if name.startswith(("payment", "meterline"))}
            self.send(answer.read().decode(), answer.status, connection="close", **headers)


def wallet_of(fleet, **options):
    return Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5, **options)


def start_proxy(fleet, origin, limits="", state="proxy-state", budget=100_000):
    (keys := fleet.folder / "api.keys").touch(0o600)
    keys.write_text((key := "k" * 32) + limits)
    files = f"--key payer.key --state {state} --api-key-file api.keys"
    fleet.spawn("proxy", f"proxy --to {origin} --listen {fleet.host}:8405 --account 0/0 --budget {budget} {files}")
    until("the proxy", lambda: "listening on" in fleet.log("proxy"))
    return httpx2.Client(base_url=f"http://{fleet.host}:8405", headers={"x-api-key": key}, timeout=90, trust_env=False)


@pytest.fixture(params=["python", "asyncio", "node", "proxy"])
def buy(request, fleet):
    """Makes one call through the balancer, and gives its status."""
    fleet.launch()
    origin = f"http://{fleet.host}:8410"
    if request.param == "python":
        with paying_client(wallet_of(fleet)) as client:
            yield lambda: client.get(f"{origin}/work").status_code
    elif request.param == "asyncio":
        client, loop = async_paying_client(wallet_of(fleet)), asyncio.new_event_loop()
        yield lambda: loop.run_until_complete(client.get(f"{origin}/work")).status_code
    elif request.param == "node":
        command = ["node", "--input-type=module", "--eval", NODE, fleet.folder / "payer.key"]
        with subprocess.Popen(command, bufsize=0, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as node:
            yield lambda: node.stdin.write(f"{origin}/work\n".encode()) and int(node.stdout.readline())
    else:
        with start_proxy(fleet, origin) as client:
            yield lambda: client.get("/work").status_code


def test_a_call_that_reaches_a_hung_instance_is_served_within_10_s_or_ends_uncharged(fleet, shop, buy):
    settings = f'origins = ["http://{fleet.host}:8410"]\n{ROUTE}'
    gate = Gateway(fleet, store=shop.database.url()).start(settings)
    Gateway(fleet, name="hung", port=8403, store=shop.database.url()).start(settings)
    balancer = ThreadingHTTPServer((fleet.host, 8410), Balancer)
    Thread(target=balancer.serve_forever, daemon=True).start()
    for port in 8402, 8403:
        balancer.ports = cycle([port])
        require(buy() == 200)

    def status_in_a_hang(has_begun):
        if has_begun:
            gate.api.may_answer.clear()
        else:
            fleet.kill("hung", how=signal.SIGSTOP)
        balancer.ports = cycle([8403] if has_begun else [8403, 8402])
        with ThreadPoolExecutor() as threads:
            call = threads.submit(buy)
            if has_begun:
                until("the work", lambda: len(gate.api.seen) == 4)
                balancer.ports = cycle([8402])
                fleet.kill("hung", how=signal.SIGSTOP)
            # A call that has begun ends with the lease, which a busy machine extends.
            is_in_time = within(30 if has_begun else 10, call.done)
            fleet.kill("hung", how=signal.SIGCONT)
            gate.api.may_answer.set()
        until("the instance", lambda: fleet.is_ready("hung"))
        return is_in_time and call.result()

    assert [status_in_a_hang(has_begun) for has_begun in (False, True)] == [200, 502]
    fleet.kill("hung", how=signal.SIGTERM)
    balancer.shutdown()
    assert (len(gate.api.seen), shop.books()[1]) == (4, 3 * PRICE)
    assert gate.send("/free", headers={"meterline-copy": "1"}).status == 503


def test_a_read_that_learns_a_price_is_repeated_but_not_for_long(fleet, buy):
    gate, dead = Gateway(fleet).start(f'origins = ["http://{fleet.host}:8410"]\n{ROUTE}'), 8403

    class Failing(Balancer):
        def do_GET(self):
            return self.send("", errors.pop()) if errors else super().do_GET()

    balancer, errors = ThreadingHTTPServer((fleet.host, 8410), Failing), [502] + [503] * 5
    balancer.ports = chain([dead], cycle([8402]))
    Thread(target=balancer.serve_forever, daemon=True).start()
    statuses = [buy(), buy()]
    balancer.shutdown()
    assert (statuses, len(gate.api.seen)) == ([503, 200], 1)


def test_many_wallets_on_one_account_are_all_served(fleet):
    fleet.launch()
    gate, start = Gateway(fleet).start(ROUTE), Barrier(40)

    def statuses(_):
        with paying_client(wallet_of(fleet, per_call=2 * PRICE)) as client:
            start.wait()
            return [client.get(f"{gate.url}/work").status_code for _ in range(3)]

    with ThreadPoolExecutor(40) as threads:
        assert list(threads.map(statuses, range(40))) == [[200] * 3] * 40
