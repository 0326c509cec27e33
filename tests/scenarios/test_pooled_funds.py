"""Bound B for due answers whose funds a refused call has passed through."""

import json

from fleet import require
from gateways import CHAT, Api, Gateway, settlement

SETTINGS = """
server = "vllm"
model = [{ name = "m", input = 0, output = "$1 / 1M", max_output = 1000 }]
route = [{ path = "/missing", per_request = 100 }]
"""
QUESTION = {"model": "m", "stream": False, "max_tokens": 1000, "messages": [{"role": "user", "content": "a"}]}
#: It is within the cap, so the hub refuses it.
BEYOND_THE_DEPOSIT = 1_000_001


class Model(Api):
    def do_GET(self):
        self.send("{}", 404)

    def answer(self, _):
        self.send(json.dumps({"choices": [], "usage": {"prompt_tokens": 1, "completion_tokens": 1000}}))


def test_one_first_payment_leaves_at_most_ten_times_itself_and_one_call_due(fleet):
    fleet.launch()
    gate, unpaid = Gateway(fleet, Model).start(SETTINGS), 0
    model, route = gate.signer(CHAT, QUESTION), gate.signer("/missing")
    for _ in range(10):
        answer = gate.send(CHAT, model.header(100, 100), QUESTION)
        if "due" not in settlement(answer)["extra"]:
            break
        unpaid += 1000
        # A refused voucher lets this call take the due one's funds. The API refuses it, so they come back unpledged.
        refused = gate.send("/missing", route.header(BEYOND_THE_DEPOSIT))
        require((refused.status, refused.read()) == (404, b"{}"))
    assert 0 < unpaid <= 10 * 100 + 1000, (unpaid, gate.standing(model))
