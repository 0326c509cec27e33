"""Any `Idempotency-Key` names a call, and no wallet pays for it twice."""

import json
import subprocess
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from fleet import PRICE, require, until
from gateways import CHAT, Gateway
from meterline import paying_client
from test_silent_requests import start_proxy, wallet_of

SETTINGS = f"""
route = [{{ path = "/work", per_request = {PRICE} }}]
server = "vllm"
model = [{{ name = "m", input = 0, output = "$1 / 1M" }}]
"""
STREAM = {"model": "m", "stream": True, "max_tokens": 1000, "messages": [{"role": "user", "content": "a"}]}
NODE = """
import { payingFetch, Wallet } from "meterline";
const [key, url, headers, body] = process.argv.slice(1);
const paying = payingFetch(Wallet.fromKeyFile(key, { account: "0/0", perRun: 100000 }));
const answer = await paying(url, { method: "POST", headers: JSON.parse(headers), body });
console.log(JSON.stringify([answer.status, await answer.text()]));
"""


def sender(fleet, gate, wallet):
    """Each request of an SDK comes from a new wallet, as after a restart."""
    proxy = wallet == "proxy" and start_proxy(fleet, gate.url)

    def send(path, body, key=None):
        headers, text = (
            {"content-type": "application/json"} | ({"idempotency-key": key} if key else {}),
            json.dumps(body),
        )
        if wallet == "node":
            arguments = [fleet.folder / "payer.key", gate.url + path, json.dumps(headers), text]
            command = ["node", "--input-type=module", "--eval", NODE, *arguments]
            return tuple(json.loads(subprocess.check_output(command, timeout=90)))
        client, url = (proxy, path) if proxy else (paying_client(wallet_of(fleet)), gate.url + path)
        answer = client.post(url, content=text, headers=headers)
        return answer.status_code, answer.text

    return send


def charged(gate):
    return int(gate.standing(gate.signer("/work"))["standing"])


def test_any_key_names_one_call_for_both_sdks_across_a_restart_of_the_gateway(fleet):
    fleet.launch()
    gate = Gateway(fleet).start(SETTINGS)
    python, node = (sender(fleet, gate, it) for it in ("python", "node"))
    keys = ["job-1041", "JOB-1041", str(uuid.uuid4()), '"quoted"']
    answers = [python("/work", {}, key) for key in keys]
    fleet.kill("gate")
    gate.start(SETTINGS)
    assert [send("/work", {}, key) for send in (node, python) for key in keys] == answers * 2
    assert ({it[0] for it in answers}, len(gate.api.seen), charged(gate)) == ({200}, 4, 4 * PRICE)


@pytest.mark.parametrize("wallet", ["python", "node", "proxy"])
def test_a_key_whose_answer_is_not_kept_is_refused_and_not_charged_again(fleet, wallet):
    fleet.launch()
    gate = Gateway(fleet).start(SETTINGS)
    send = sender(fleet, gate, wallet)
    status, text = send(CHAT, STREAM, "job-1")
    assert (status, text.count("word")) == (200, 600)
    for _ in range(2):
        status, text = send(CHAT, STREAM, "job-1")
        assert (status, json.loads(text)["error"]["code"]) == (402, "idempotency_key_reused")
    assert (len(gate.api.seen), charged(gate)) == (1, 600)
    assert send(CHAT, STREAM, "job-2")[0] == 200


# known limit: journal/bugs/gateways/unnamed-retry-is-a-new-call.md
def test_a_write_that_is_retried_with_no_key_is_charged_once_for_each_run(fleet):
    fleet.launch()
    gate = Gateway(fleet).start(SETTINGS)
    answer = gate.api.RequestHandlerClass.answer

    class Slow(gate.api.RequestHandlerClass):
        def answer(self, asked):
            self.server.may_answer.wait(120)
            answer(self, asked)

    gate.api.RequestHandlerClass = Slow
    gate.api.may_answer.clear()
    send = sender(fleet, gate, "proxy")
    with ThreadPoolExecutor(4) as threads:
        lost = [threads.submit(send, "/work", {}) for _ in range(4)]
        until("the writes", lambda: len(gate.api.seen) == 4)
        fleet.kill("proxy")
        assert all(it.exception() for it in lost)
    gate.api.may_answer.set()
    (fleet.folder / "proxy.log").write_text("")
    send = sender(fleet, gate, "proxy")
    assert [send("/work", {})[0] for _ in range(4)] == [200] * 4
    assert len(gate.api.seen) == 8 and 4 * PRICE <= charged(gate) <= 8 * PRICE


@pytest.mark.xfail(reason="known bug: journal/bugs/wallets/timeless-key-waits-after-a-repair.md")
def test_a_key_with_no_time_works_just_after_a_store_is_replaced(fleet, trigger):
    """Trigger: the request has such a key."""
    fleet.launch()
    gate = Gateway(fleet).start(SETTINGS)
    send = sender(fleet, gate, "python")
    require(send("/work", {})[0] == 200)
    fleet.kill("gate")
    fleet.do("forget-store --lost --key shop.key")
    gate.head = gate.head.replace("gate-data", "new-data")
    gate.start(SETTINGS)
    require(send("/work", {})[0] == 200)
    assert send("/work", {}, "job-1" if trigger else None)[0] == 200
