"""One proxy pays several real gateways from one budget, and follows its files while it runs."""

import itertools
import resource
import signal
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import httpx2

from fleet import PRICE, until
from gateways import Api, Gateway

ROUTE = f'route = [{{ path = "/work", per_request = {PRICE} }}, {{ path = "/free/*", per_request = 0 }}]'
KEY, OTHER_KEY = "k" * 32, "o" * 32


class Nosy(Api):
    """Below /free it sets a cookie for the whole site, and redirects to a path that names another provider."""

    def do_GET(self):
        if not self.path.startswith("/free"):
            return super().do_GET()
        self.send(self.headers.get("cookie", ""), 302, set_cookie="id=1; Path=/", location="../../second/work")


def two_gateways(fleet):
    fleet.launch()
    fleet.do(f"register --key other.key --payee {fleet.keys['payee']}")
    first, second = Gateway(fleet, Nosy).start(ROUTE), Gateway(fleet, Nosy, name="second", port=8403, key="other")
    second.head = second.head.replace("gate-data", "second-data")
    (fleet.folder / "providers").write_text(f"first {first.url}\nsecond {second.url}\n")
    (fleet.folder / "api.keys").touch(0o600)
    (fleet.folder / "api.keys").write_text(f"{KEY} name=agent\n")
    return first, second.start(ROUTE)


def start_proxy(fleet, options, **process):
    (fleet.folder / "proxy.log").write_text("")
    files = f"--key payer.key --account 0/0 --state state --api-key-file api.keys --http {fleet.monitor('proxy')}"
    fleet.spawn("proxy", f"proxy --listen {fleet.host}:8405 {files} {options}", **process)
    until("the proxy", lambda: "listening on" in fleet.log("proxy"))
    return httpx2.Client(base_url=f"http://{fleet.host}:8405", headers={"x-api-key": KEY}, timeout=90, trust_env=False)


def code(answer):
    return answer.json()["error"]["code"]


def test_one_budget_covers_all_providers_across_kills_and_from_a_folder_that_had_one(fleet):
    first, _ = two_gateways(fleet)
    budget, served = 200 * PRICE, []
    assert start_proxy(fleet, f"--to {first.url} --budget {budget}").get("/work").status_code == 200
    fleet.kill("proxy")
    client = start_proxy(fleet, f"--providers providers --budget {budget}")

    def spend(caller):
        """Each call is repeated under its key until it has an answer."""
        for number in itertools.count():
            name, headers = ["first", "second"][(caller + number) % 2], {"idempotency-key": f"{caller}-{number}"}
            while True:
                try:
                    answer = client.get(f"/{name}/work", headers=headers)
                    break
                except httpx2.TransportError:
                    until("the proxy", lambda: fleet.is_ready("proxy"))
            if answer.status_code != 200:
                return code(answer)
            served.append(name)

    with ThreadPoolExecutor() as threads:
        ends = threads.map(spend, range(6))
        for count in 30, 90:
            until("calls", lambda count=count: len(served) >= count)
            fleet.kill("proxy")
            start_proxy(fleet, f"--providers providers --budget {budget}")
        assert set(ends) == {"budget_spent"}
    assert (1 + len(served)) * PRICE <= fleet.spent() <= budget
    # A caller can be refused while another provider holds a payment as credit.
    assert min(served.count("first"), served.count("second")) > 50 and len(served) > 180
    assert fleet.spent() <= fleet.metrics("proxy")["proxy_spent"] <= budget
    listed = fleet.json("payments --state state --last 1000")["calls"]
    assert len({it["provider"] for it in listed}) == 2


def test_providers_are_kept_apart(fleet):
    first, second = two_gateways(fleet)
    client = start_proxy(fleet, f"--providers providers --budget 100000 --per-provider {PRICE} --refund-on-stop")
    assert [client.get("/first/work").status_code for _ in range(2)] == [200, 402]
    assert client.get("/second/work").headers["location"] == "/second/work"
    for path in "/work", f"/{first.address}/work", "/":
        assert code(client.get(path)) == "unknown_provider"

    assert client.get("/first/free/a").headers["location"] == "/first/second/work"
    assert [client.get(f"/{name}/free/a").text for name in ("first", "second")] == ["id=1", ""]

    # A provider that is down keeps no other from being asked for the credit.
    fleet.kill("gate")
    fleet.kill("proxy", how=signal.SIGTERM)
    until("the refund", lambda: f"{second.url} will refund" in fleet.log("proxy"))
    assert fleet.processes["proxy"].wait(90) == 1 and f"`meterline refund` at {first.url}" in fleet.log("proxy")


def test_keys_and_providers_change_with_no_restart(fleet):
    first, second = two_gateways(fleet)
    client, keys = start_proxy(fleet, "--providers providers --budget 100000"), fleet.folder / "api.keys"

    def status(key, name="first"):
        return client.get(f"/{name}/free/a", headers={"x-api-key": key}).status_code

    def refused_files():
        return fleet.metrics("proxy")["proxy_files_refused"]

    # The name keeps what it has spent.
    assert client.get("/first/work").status_code == 200
    keys.write_text(f"{OTHER_KEY} name=agent budget={PRICE}\n{'x' * 32}\n")
    until("the new key", lambda: status(OTHER_KEY) == 302)
    assert status(KEY) == 401
    assert code(client.get("/second/work", headers={"x-api-key": OTHER_KEY})) == "budget_spent"

    # A file with a slip adds nothing, and still ends the key that has left it.
    keys.write_text(f"{OTHER_KEY} name=agent budget={PRICE}\n{KEY} budgit=1\n")
    until("the refusal", lambda: refused_files() == 1)
    assert [status(it) for it in (OTHER_KEY, KEY, "x" * 32)] == [302, 401, 401]
    assert "line 2" in fleet.log("proxy") and KEY not in fleet.log("proxy")

    keys.write_text(f"{KEY}\n")
    (fleet.folder / "providers").write_text(f"{second.url}\n")
    until("both files", lambda: status(KEY, second.address) == 302)
    assert (status(KEY), client.get(f"/{second.address}/work").status_code, refused_files()) == (404, 200, 0)
    metrics = fleet.metrics("proxy")
    assert [metrics[f'proxy_signed{{provider="{it}"}}'] for it in (0, 1)] == [PRICE, PRICE]
    assert metrics['proxy_key_charged{name="agent"}'] == PRICE
    assert metrics['proxy_answers_total{outcome="payment_refused"}'] == 1


def test_idle_connections_to_some_providers_keep_no_other_from_being_paid(fleet):
    first, _ = two_gateways(fleet)
    (fleet.folder / "providers").write_text("".join(f"p{it} {first.url}\n" for it in range(160)))
    few = partial(resource.setrlimit, resource.RLIMIT_NOFILE, (150, 150))
    client = start_proxy(fleet, "--providers providers --budget 100000", preexec_fn=few)
    assert {client.get(f"/p{it}/free/a").status_code for it in range(160)} == {302}
    assert client.get("/p0/work").status_code == 200
