"""A model that is slow to begin its response costs a payer nothing that it does not get."""

import time

import httpx2
import pytest

from meterline import PayingTransport, Wallet
from test_model_calls import StreamingModel, charged, model_gate

#: It stands for a proxy's time-out. The gateway writes every 15 s.
PATIENCE_S = 28


class RefusingModel(StreamingModel):
    def do_POST(self):
        self.rfile.read(int(self.headers["content-length"]))
        self.send_error(400, explain="the prompt is too long")


@pytest.mark.parametrize(
    "model, ending, cost", [(StreamingModel, "[DONE]", 2000), (RefusingModel, "the prompt is too long", 0)]
)
def test_a_stream_outlasts_a_server_that_sends_its_head_late(fleet, trigger, model, ending, cost):
    """Trigger: the server sends nothing for longer than the payer's connection may be silent."""

    class Loading(model):
        def do_POST(self):
            time.sleep((PATIENCE_S + 4) * trigger)
            super().do_POST()

    fleet.launch()
    url = f"{model_gate(fleet, Loading)}/v1/chat/completions"
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5)
    question = {"model": "tiny", "messages": [{"role": "user", "content": "2000"}], "stream": True}
    with httpx2.Client(transport=PayingTransport(wallet, httpx2.HTTPTransport()), timeout=PATIENCE_S) as client:
        try:
            told = client.post(url, json=question).text
        except httpx2.ReadError as error:
            told = str(error)
    assert ending in told
    assert charged(fleet) == cost
