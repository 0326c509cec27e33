"""One of two instances behind one origin hangs, and the load balancer still sends calls to it."""

import json
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler

import httpx2

from callers import ORIGIN
from fleet import require
from meterline import PayingTransport, Wallet

MODEL = 'model = [{ name = "tiny", input = "$2 / 1M", output = "$10 / 1M", max_output = 2000 }]'


class Model(BaseHTTPRequestHandler):
    """It takes a second, and writes more than a first payment covers."""

    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        time.sleep(1)
        usage = {"prompt_tokens": 10, "completion_tokens": 250}
        body = json.dumps({"choices": [{"message": {"content": "word" * 250}}], "usage": usage}).encode()
        self.send_response(200)
        self.send_header("content-type", "application/json")
        self.send_header("content-length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


class Balancer(httpx2.HTTPTransport):
    """It sends a request to the instance that its URL names."""

    def __init__(self, host):
        super().__init__(limits=httpx2.Limits(max_connections=None))
        self.host = host

    def handle_request(self, request):
        port = 8403 if request.url.query == b"bad" else 8402
        url = request.url.copy_with(scheme="http", host=self.host, port=port)
        return super().handle_request(
            httpx2.Request(request.method, url, headers=request.headers, content=request.read())
        )


def test_calls_at_a_healthy_instance_are_served_within_10_s(fleet, shop, trigger):
    """Trigger: its sibling is paused, while one wallet makes two model calls a second to each."""
    fleet.launch()
    shop.serve(Model)
    for n in range(2):
        shop.start(n, f'server = "generic"\n{MODEL}\norigins = ["{ORIGIN}"]')
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**7, origins=[ORIGIN])
    transport = PayingTransport(wallet, Balancer(fleet.host))
    with httpx2.Client(transport=transport) as client, ThreadPoolExecutor(100) as pool:

        def buy(instance):
            began, question = time.monotonic(), {"model": "tiny", "messages": [{"role": "user", "content": "hello"}]}
            answer = client.post(f"{ORIGIN}/v1/chat/completions?{instance}", json=question)
            return answer.status_code, time.monotonic() - began

        require(buy("good")[0] == buy("bad")[0] == 200)
        if trigger:
            shop.kill(1, how=signal.SIGSTOP)
        try:
            # At even intervals some runs did not show the bug.
            calls, chance = [], random.Random(0)
            for instance in ["good", "bad"] * 50:
                calls.append(pool.submit(buy, instance))
                time.sleep(chance.uniform(0, 0.5))
            results = [call.result() for call in calls[::2]]
        finally:
            shop.kill(1, how=signal.SIGCONT)
    failed = [(status, round(seconds)) for status, seconds in results if status != 200 or seconds > 10]
    assert not failed, f"{len(failed)} of {len(results)} calls failed or took over 10 s: {failed}"
