"""A silent name server, a name's dead address and a forgetful NAT cost a gateway's payers no call."""

import asyncio
import json
import random
import signal
import time
from contextlib import closing, suppress

import pytest

from fleet import PRICE, require, until, within
from gateways import CHAT, Api, Gateway
from networks import Network
from servers import PASSWORD, Postgres, program
from web import serve

WORK = f'route = [{{ path = "/work", per_request = {PRICE} }}]'
TWO_HOSTS = ["127.9.1.2", "127.9.1.3"]


@pytest.fixture(autouse=True)
def network(tmp_path):
    program("postgresql")
    try:
        network = Network(tmp_path)
    except PermissionError:
        pytest.skip("this process may not make a network namespace")
    with closing(network):
        network.start()
        yield network


@pytest.fixture
def fleet(network, fleet):
    plain = fleet.command
    fleet.command = lambda line: network.with_own_lookups(*plain(line))
    fleet.launch()
    return fleet


@pytest.fixture
def database(network):
    network.names["db"] = TWO_HOSTS
    settings = f"listen_addresses = '{','.join(TWO_HOSTS)}'"
    with closing(Postgres(f"{TWO_HOSTS[0]}:5432", settings)) as database:
        yield database


STORE = f"postgres://shop:{PASSWORD}@db.fleet.test:5432/shop?sslmode=disable"


def gateway_to(name, fleet, settings=WORK, api=Api):
    gate = Gateway(fleet, api)
    gate.head = gate.head.replace(f"http://{fleet.host}:8000", f"http://{name}.fleet.test:8000")
    return gate.start(settings)


def timed_purchase(fleet, gate, seconds):
    """The status, which is None if the payer gave up, and how long it took."""
    payment, began, status = fleet.payment(gate.url), time.time(), None
    with suppress(TimeoutError):
        status = fleet.get(f"{gate.url}/work", payment, seconds)[0]
    return status, time.time() - began


def test_a_silent_name_server_does_not_cut_instances_off_from_their_database(fleet, network, database, trigger):
    """Trigger: the first of two name servers is silent, so every lookup succeeds after 5 s."""
    running, redeployed = (Gateway(fleet, name=f"gate{n}", port=8402 + n, store=STORE).start(WORK) for n in (0, 1))
    fleet.sell(running.url)
    if trigger:
        network.is_first_server_silent.set()
    fleet.sell(running.url)

    fleet.kill(redeployed.name, how=signal.SIGTERM)
    fleet.spawn(redeployed.name, f"gate {redeployed.name}.toml --http {fleet.monitor(redeployed.name)}")
    books = fleet.run(f"books --receipts {STORE}")
    assert books.code == 0, books
    assert within(30, lambda: fleet.is_ready(redeployed.name)), redeployed.log()
    database.process.send_signal(signal.SIGINT), database.process.wait(), database.start()
    payment = fleet.payment(running.url)
    assert within(30, lambda: fleet.buy(running.url, payment)[0] == 200), running.log()


def test_a_silent_name_server_does_not_throttle_calls_to_the_api(fleet, network, trigger):
    """Trigger: as above. 2,500 clients make about 250 POSTs a second, each over a new connection to the API."""
    network.names["api"] = [fleet.host]
    fleet.do("deposit 1000000000 --hub 0 --key payer.key")
    gate = gateway_to("api", fleet)
    (keys := fleet.folder / "api.keys").touch(0o600)
    keys.write_text(key := "k" * 32)
    files = "--key payer.key --state proxy-state --api-key-file api.keys"
    fleet.spawn("proxy", f"proxy --to {gate.url} --listen {fleet.host}:8405 --account 0/0 --budget {10**9} {files}")
    until("the proxy", lambda: "listening on" in fleet.log("proxy"))
    request = f"POST /work HTTP/1.1\r\nHost: localhost\r\nX-Api-Key: {key}\r\nConnection: close\r\n"
    request += "Content-Length: 2\r\n\r\n{}"
    fault_at, calls = time.time() + 15, []

    async def client(rng):
        await asyncio.sleep(rng.uniform(0, 10))
        while (began := time.time()) < fault_at + 40:
            reader, writer = await asyncio.open_connection(fleet.host, 8405)
            with closing(writer):
                writer.write(request.encode())
                answer = await asyncio.wait_for(reader.read(), 100)
            calls.extend([(answer[9:12], time.time() - began)] * (began > fault_at))
            await asyncio.sleep(min(rng.uniform(0, 20), fault_at + 40 - time.time()))

    async def crowd():
        if trigger:
            asyncio.get_running_loop().call_later(fault_at - time.time(), network.is_first_server_silent.set)
        await asyncio.gather(*(client(random.Random(n)) for n in range(2500)))

    asyncio.run(crowd())
    failed, late = sum(status != b"200" for status, _ in calls), sum(took > 10 for _, took in calls)
    assert (failed, late) == (0, 0), f"of {len(calls)} calls, the longest took {max(took for _, took in calls)} s"
    require(len(calls) >= 2500, f"there were only {len(calls)} calls")


def test_a_databases_silent_first_address_does_not_hide_its_second(fleet, network, database, trigger):
    """Trigger: the first address falls silent, as when its machine dies. Else it is the second."""
    gate = Gateway(fleet, store=STORE).start(WORK)
    fleet.sell(gate.url)
    time.sleep(5)
    network.drop(f"ip daddr {network.look_up('db.fleet.test')[not trigger]}")
    status, took = timed_purchase(fleet, gate, 30)
    assert status == 200 and took < 10, (status, took)


@pytest.mark.parametrize("has_worked", [True, False], ids=["dies", "is dead from the start"])
def test_an_apis_silent_first_address_does_not_hide_its_second(fleet, network, trigger, has_worked):
    """Trigger: as above."""
    network.names["apis"] = TWO_HOSTS
    api = Gateway(fleet).api
    servers = [serve(Api, f"{host}:8000", seen=api.seen, may_answer=api.may_answer) for host in TWO_HOSTS]
    silence = f"ip daddr {network.look_up('apis.fleet.test')[not trigger]}"
    if not has_worked:
        network.drop(silence)
    gate = gateway_to("apis", fleet)
    if has_worked:
        fleet.sell(gate.url)
        time.sleep(5)
        network.drop(silence)
    status, took = timed_purchase(fleet, gate, 30)
    for server in servers:
        server.shutdown()
    assert status == 200 and took < 10, (status, took)


def test_a_nat_does_not_forget_a_call_that_waits_for_its_answer(fleet, network, trigger):
    """Trigger: a NAT before the model server forgets a connection after 75 s of silence, and the answer takes 85."""

    class SlowModel(Api):
        def answer(self, asked):
            time.sleep(85 if trigger else 5)
            self.send(json.dumps({"choices": [], "usage": {"prompt_tokens": 1, "completion_tokens": 400}}))

    network.names["model"] = [fleet.host]
    network.forget_idle(8000, 75)
    model = 'model = [{ name = "tiny", input = 0, output = "$1 / 1M", max_output = 400 }]'
    gate = gateway_to("model", fleet, f'upstream_timeout_s = 100\nserver = "generic"\n{model}', SlowModel)
    body = {"model": "tiny", "max_tokens": 400, "messages": [{"role": "user", "content": "Go on."}]}
    signer = gate.signer(CHAT, body)
    link = gate.ask(CHAT, signer.header(400, 400), body)
    link.sock.settimeout(150)
    status = link.getresponse().status
    assert (status, int(gate.standing(signer)["credit"]), fleet.spent(), len(gate.api.seen)) == (200, 0, 400, 1)
