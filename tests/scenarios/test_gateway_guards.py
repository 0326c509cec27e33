"""What a gateway must keep to itself, whom it sells for, and what it waits for when it is stopped."""

import signal
import time

import httpx
from x402.http import CreateHeadersAuthProvider, FacilitatorConfig, HTTPFacilitatorClientSync

from fleet import require, until, within
from gateways import Api, Gateway, settlement
from meterline import new_call_id
from meterline.x402 import FacilitatorSync

WORK = 'route = [{ path = "/work", per_request = 250 }, { path = "/mcp", tools = { free = 0 } }]'
KEY = "sk-0123456789abcdef"


def test_a_gateway_sells_only_for_the_provider_whose_store_its_folder_holds(fleet):
    fleet.launch()
    fleet.do(f"register --key other.key --payee {fleet.keys['other']}")
    gate = Gateway(fleet, key="other")
    assert not gate.starts(f'next_key_file = "shop.key"\n{WORK}') and "remove the other" in gate.log()
    gate = Gateway(fleet).start(WORK)
    require(gate.send("/work", gate.signer("/work").header(1000)).status == 200)
    fleet.kill("gate", how=signal.SIGTERM)

    gate = Gateway(fleet, key="other")
    assert not gate.starts(WORK) and "holds the store of provider 0" in gate.log()
    gate.start(f'next_key_file = "shop.key"\n{WORK}')
    signer = gate.signer("/work")
    assert (signer.terms["payTo"], gate.standing(signer)["credit"]) == ("0", "750")
    fleet.kill("gate", how=signal.SIGTERM)

    options = f"--folder gate-data --listen {fleet.address()} --origin https://shop.example"
    assert "holds the store of provider 0" in fleet.run(f"facilitator --key other.key {options}", seconds=30).err
    for command in "claim", "statement", "sales", "refunds":
        assert fleet.run(f"{command} --key other.key --receipts {fleet.store()}").code == 1, command
    assert len([*fleet.folder.glob("gate-data/*/")]) == 1


def test_a_reload_keeps_the_hot_key_that_is_in_use(fleet):
    fleet.launch()
    second, _ = fleet.new_key("second"), fleet.new_key("third")
    for key in second, fleet.keys["payee"]:
        fleet.do(f"transfer 50000000 --to {key} --key other.key")
    gate = Gateway(fleet).start(f'next_key_file = "second.key"\n{WORK}')
    fleet.do("replace-key --provider 0 --new-key second.key --key payee.key")
    until("the change", lambda: "next hot key is in use" in gate.log())
    gate.reload(f'next_key_file = "second.key"\n{WORK}')
    (fleet.folder / "gate.toml").write_text(f'{gate.head}next_key_file = "third.key"\n{WORK}')
    fleet.kill("gate", how=signal.SIGHUP)
    until("its verdict", lambda: "cannot reload" in gate.log() or gate.log().count("reloaded the prices") > 1)
    assert f"the hot key that is in use, {second}" in gate.log()


def test_a_customers_answer_is_private_and_does_not_show_the_providers_key(fleet):
    fleet.launch()
    (fleet.folder / "keys").write_text(f"\ufeff{KEY} name=acme\r\n")
    gate = Gateway(fleet, query="?key=secret").start(f'api_key_file = "keys"\n{WORK}')
    answer = gate.send("/work?page=2", headers={"x-api-key": KEY})
    told = answer.status, answer.headers["cache-control"], answer.headers["location"]
    assert told == (200, "max-age=60, private", "/work?page=2")


def test_a_tools_own_header_may_have_any_name(fleet):
    fleet.launch()
    gate = Gateway(fleet).start(WORK)
    call = {"jsonrpc": "2.0", "id": 1, "method": "tools/call", "params": {"name": "free"}}
    gate.send("/mcp", body=call, headers={"mcp-param-tenant_id": "7", "script_name": "/a"})
    assert [(it["mcp-param-tenant_id"], it["script_name"]) for it in gate.api.seen] == [("7", None)]


def test_a_stop_waits_for_a_call_whose_connection_is_lost(fleet):
    fleet.launch()
    gate = Gateway(fleet).start(settings := f"drain_s = 90\n{WORK}")
    signer, call = gate.signer("/work"), new_call_id()
    gate.api.may_answer.clear()
    link = gate.ask("/work", signer.header(250, call=call, seq=1))
    until("the API to begin", lambda: gate.api.seen)
    link.close()
    fleet.processes["gate"].terminate()
    assert not within(2, gate.has_ended)
    gate.api.may_answer.set()
    until("the stop", gate.has_ended)
    retry = gate.start(settings).send("/work", signer.header(250, call=call, seq=2))
    assert (retry.status, retry.read()) == (200, b"run 1")


def test_a_parameter_cannot_turn_a_free_route_into_a_priced_one(fleet):
    fleet.launch()
    routes = '{ path = "/work", method = "PUT", per_request = 250 }, { path = "/*", method = "GET", per_request = 0 }'
    gate = Gateway(fleet).start(f"route = [{routes}]")
    targets = ["/work?_method=PUT", "/work?a&%5Fmethod=put", "/work?_method=GET", "/other?_method=PUT"]
    assert [gate.send(it).status for it in targets] == [400, 400, 200, 200]


def test_a_facilitator_that_others_can_reach_needs_a_token(fleet):
    fleet.launch()
    line = "facilitator --origin https://shop.example"
    assert "--token-file" in fleet.run(f"{line} --key none.key --listen 0.0.0.0:0").err
    fleet.new_key("token")
    token, address = (fleet.folder / "token.key").read_text().strip(), fleet.address()
    fleet.spawn("facilitator", f"{line} --key shop.key --listen {address} --token-file token.key")
    until("the facilitator", lambda: "listening on" in fleet.log("facilitator"))
    with httpx.Client(base_url=f"http://{address}", trust_env=False, timeout=60) as client:
        for headers in {}, {"authorization": f"Bearer {token[1:]}"}:
            assert client.post("/settle", headers=headers).status_code == 401
        auth = CreateHeadersAuthProvider(lambda: {"supported": {"Authorization": f"Bearer {token}"}})
        config = FacilitatorConfig(f"http://{address}", http_client=client, auth_provider=auth)
        assert FacilitatorSync(HTTPFacilitatorClientSync(config)).get_supported().kinds


def test_the_body_of_a_redirect_does_not_show_the_providers_key(fleet):
    class Redirecting(Api):
        def do_GET(self):
            self.send(f"Moved to {self.path}", 302, location=self.path)

    fleet.launch()
    routes = 'route = [{ path = "/work", per_request = 250 }, { path = "/free", per_request = 0 }]'
    gate = Gateway(fleet, Redirecting, query="?key=secret").start(routes)
    for path, payment in ("/free", None), ("/work", gate.signer("/work").header(250)):
        answer = gate.send(path, payment)
        assert (answer.status, answer.headers["location"], answer.read()) == (302, path, b"")


def test_no_answer_repeats_the_providers_key(fleet):
    class Echoing(Api):
        def do_GET(self):
            if "chunks" not in self.path:
                return self.send(f"No {self.path}", 302, location="/login", x_url=self.path)
            self.begin_events()
            for piece in (*f"No {self.path} key", ""):
                self.chunk(piece)

    fleet.launch()
    gate, stars = Gateway(fleet, Echoing, query=f"?key={KEY}").start(WORK), "*" * len(KEY)
    signer = gate.signer("/work")
    answer = gate.send("/work", signer.header(500))
    assert (answer.headers["x-url"], answer.read().decode()) == (f"/work?key={stars}", f"No /work?key={stars}")
    assert gate.send("/work?chunks", signer.header(500)).read().decode() == f"No /work?chunks&key={stars} key"


def test_a_used_header_tells_nothing_of_its_pair(fleet):
    fleet.launch()
    gate = Gateway(fleet).start(WORK)
    signer = gate.signer("/work")
    require(gate.send("/work", used := signer.header(1000)).status == 200)
    old = f"{int(time.time() - 1200) * 1000:012x}".ljust(32, "0")
    headers = used, signer.header(0, call=old), signer.header(0, 0, call=old, seq=2**32 - 2)
    told = [settlement(gate.send("/work", it)) for it in headers]
    assert [it["errorReason"] for it in told] == ["meterline_replay", "meterline_expired", "meterline_expired"]
    assert [list(it["extra"]) for it in told] == [["now"]] * 3
