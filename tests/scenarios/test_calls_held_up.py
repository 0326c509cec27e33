"""A call does not wait for others with which it shares neither a deposit nor a server."""

import json
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import httpx2
import pytest

from fleet import Fleet, until, within
from gateways import CHAT, Api, Gateway
from meterline import Wallet, paying_client
from web import serve


def client_of(fleet: Fleet) -> httpx2.Client:
    return paying_client(Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**7))


def question(model: str, stream: bool) -> dict[str, Any]:
    return {"json": {"model": model, "stream": stream, "messages": [{"role": "user", "content": "a"}]}, "timeout": 90}


def test_a_stream_follows_a_move_while_another_wallets_stream_runs(fleet: Fleet) -> None:
    fleet.launch(hubs=2)
    model = '{ name = "m", input = 0, output = "$100 / 1M", max_output = 600 }'
    gate = Gateway(fleet).start(f'server = "vllm"\nmodel = [{model}]')
    fleet.do("move --account 0/0 --to 1 --key payer.key")
    gate.api.may_answer.clear()
    with client_of(fleet).stream("POST", gate.url + CHAT, **question("m", True)) as first:
        assert first.is_success
        with client_of(fleet).stream("POST", gate.url + CHAT, **question("m", True)) as second:
            assert second.is_success
            gate.api.may_answer.set()
            assert b"[DONE]" in second.read()


@pytest.mark.parametrize("stalling", [["stalls"], ["stalls", "too"]], ids=["one", "two"])
def test_a_stalled_server_does_not_hold_up_another_servers_large_answer(fleet: Fleet, stalling: list[str]) -> None:
    stalled = []

    class Large(Api):
        def answer(self, asked: dict[str, Any]) -> None:
            # It is more than the sockets hold, so the write ends only if the gateway reads.
            text = "x" * (10**5 if asked["model"] == "sound" else 14 << 20)
            usage = {"prompt_tokens": 1, "completion_tokens": 1}
            body = json.dumps({"choices": [{"message": {"content": text}}], "usage": usage})
            self.send(body[:-1], **{"content-length": len(body)})
            if asked["model"] != "sound":
                stalled.append(self)
                gate.api.may_answer.wait()
            self.wfile.write(body[-1:].encode())

    fleet.launch()
    sound = serve(Large, address := fleet.address(), seen=[])
    second = serve(Large, second_address := fleet.address(), seen=[])
    prices = 'input = 0, output = "$1 / 1M", max_output = 100'
    models = f'{{ name = "stalls", {prices} }}, {{ name = "sound", {prices}, upstream = "http://{address}" }}'
    models += f', {{ name = "too", {prices}, upstream = "http://{second_address}" }}'
    gate = Gateway(fleet, Large).start(f'server = "vllm"\nmodel = [{models}]')
    gate.api.may_answer.clear()
    http = client_of(fleet)
    with ThreadPoolExecutor(8) as threads:
        try:
            for model in 4 * stalling:
                threads.submit(http.post, gate.url + CHAT, **question(model, False))
            until("the stall", lambda: len(gate.api.seen + second.seen) == 4 * len(stalling) and len(stalled) >= 3)
            within(2, lambda: len(stalled) == 3 + len(stalling))
            assert http.post(gate.url + CHAT, **question("sound", False) | {"timeout": 30}).is_success
        finally:
            gate.api.may_answer.set()
            sound.shutdown()
            second.shutdown()
