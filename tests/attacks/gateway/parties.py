"""The gateway under attack, and a payer that signs by hand and follows no rules."""

import json
from dataclasses import dataclass, field
from itertools import count
from pathlib import Path

import httpx

from meterline import Signer, Wallet
from processes import reserve_port
from receipts import decode, encode
from world import PRICE, PROGRAM, scrape

CHAT, RESPONSES, MESSAGES = "/v1/chat/completions", "/v1/responses", "/v1/messages"
#: What one token costs, in units.
RATES = {"input": 2, "cached": 1, "written": 2, "output": 10}
MAX_OUTPUT = 2000
CONFIG = """
listen = "127.0.0.1:{port}"
upstream = "{upstream}"
server = "{server}"
network_file = ".meterline/network.toml"
key_file = "{key}"
folder = "{folder}"
route = [{{ path = "/work", per_request = {price}, allow_unframed = true }}, {{ path = "/free", per_request = 0 }}]
{settings}

[[model]]
name = "tiny"
input = "$2 / 1M"
cached = "$1 / 1M"
output = "$10 / 1M"
max_output = {max_output}
{model}
"""


def price(usage):
    return sum(RATES[kind] * count for kind, count in usage.items())


def ask(prompt, **fields):
    return {"model": "tiny", "messages": [{"role": "user", "content": prompt}], **fields}


class Gateway:
    def __init__(self, world, key, upstream, server, settings, model):
        self.world = world
        self.name = Path(key).stem
        self.folder = world.folder / self.name
        self.port = int(reserve_port())
        self.url = f"http://127.0.0.1:{self.port}"
        self.monitor = f"http://127.0.0.1:{reserve_port()}"
        values = {"upstream": upstream, "server": server, "settings": settings, "model": model, "key": key}
        config = CONFIG.format(port=self.port, folder=self.folder, price=PRICE, max_output=MAX_OUTPUT, **values)
        (world.folder / f"{self.name}.toml").write_text(config)

    def spawn(self):
        address = self.monitor.removeprefix("http://")
        self.process = self.world.spawn(self.name, PROGRAM, "gate", f"{self.name}.toml", "--http", address)

    def start(self):
        self.spawn()
        self.process.prints("listening on")
        self.terms = self.world.terms(f"{self.url}/work")
        return self

    def crash(self):
        self.process.kill()

    def metric(self, name, *labels):
        return scrape(self.monitor).get((f"meterline_{name}", *labels), 0)

    def is_ready(self):
        return httpx.get(f"{self.monitor}/readyz").status_code == 200


@dataclass
class Haul:
    """All that a payer got from one call."""

    status: int
    text: str = ""
    events: list = field(default_factory=list)
    bill: dict | None = None
    due: dict | None = None
    is_cut: bool = False

    @property
    def charged(self):
        return int(self.bill["charged"])

    @property
    def unpaid(self):
        return int(self.bill["unpaid"])


class Payer:
    def __init__(self, gateway, account):
        self.gateway = gateway
        self.http = gateway.world.http
        self.signer = Signer.from_file(account.key, account.id)
        self.ledger = bytes.fromhex(gateway.world.network.removeprefix("mline:"))
        self.total, self.seq = 0, count(2)

    def header(self, terms, total, limit, **order):
        payload = self.signer.order(self.ledger, int(terms["payTo"]), total, self.gateway.url, limit, **order)
        return encode({"x402Version": 2, "accepted": terms, "payload": payload})

    def pay(self, terms, step):
        """The headers of a new call, whose voucher raises the total by `step`."""
        self.total += step
        return {"payment-signature": self.header(terms, self.total, int(terms["amount"]))}

    def follow_up(self, method, need, limit):
        header = self.header(self.terms, self.total, limit, call=need["url"].split("=")[1], seq=next(self.seq))
        return self.http.request(method, self.gateway.url + need["url"], headers={"payment-signature": header})

    def used(self):
        """What can start no more unpaid work: all that it was charged, and the funds of what was withheld."""
        inquiry = {"payment-signature": self.header(self.gateway.terms, 0, 0)}
        answer = self.http.get(f"{self.gateway.url}/work", headers=inquiry)
        return int(decode(answer.headers["payment-response"])["extra"]["standing"])

    def buy_work(self, query=""):
        return self.http.get(f"{self.gateway.url}/work?{query}", headers=self.pay(self.gateway.terms, PRICE))

    def offer(self, body, path=CHAT):
        return self.http.post(self.gateway.url + path, content=as_bytes(body))

    def begin(self, body, path=CHAT):
        """Pays the least that starts a call. Returns the response as a context manager."""
        offer = self.offer(body, path).json()
        self.terms = {**offer["accepts"][0], "amount": offer["call"]["first"]}
        headers = self.pay(self.terms, int(offer["call"]["first"]))
        return self.http.stream("POST", self.gateway.url + path, content=as_bytes(body), headers=headers)

    def top_up(self, need):
        self.total += int(need["amount"])
        return self.follow_up("POST", need, int(need["limit"]))

    def decline(self, need):
        self.follow_up("DELETE", need, int(need["limit"]) - int(need["amount"]))

    def call(self, body, path=CHAT, on_need=None):
        """Makes a call. Unless `on_need` says otherwise, it declines every request for more money."""
        on_need = on_need or self.decline
        with self.begin(body, path) as response:
            if response.headers.get("content-type") == "text/event-stream":
                return read_stream(response, on_need)
            response.read()
        extra = decode(response.headers["payment-response"])["extra"]
        if "due" in extra and (paid := on_need(extra["due"])):
            response = paid
            extra = decode(response.headers["payment-response"])["extra"]
        text = "".join(choice["message"]["content"] for choice in response.json().get("choices", []))
        return Haul(response.status_code, text, bill=extra.get("bill"), due=extra.get("due"))


def wallet_of(account, **limits):
    return Wallet.from_key_file(account.key, account=account.id, per_run=5_000_000, **limits)


def charged(gateway):
    """Both figures come from one page, since money that arrives between two would count as owed only."""
    page = scrape(gateway.monitor)
    return page[("meterline_till_received_total",)] - page[("meterline_till_owed",)]


def as_bytes(body):
    return (body if isinstance(body, str) else json.dumps(body)).encode()


def read_stream(response, on_need, on_text=lambda text: None):
    haul = Haul(response.status_code)
    try:
        for line in response.iter_lines():
            if line.startswith(": meterline "):
                note = json.loads(line.removeprefix(": meterline "))
                haul.bill = note.get("bill", haul.bill)
                if "need" in note:
                    on_need(note["need"])
            elif line.startswith("data: {"):
                haul.events.append(json.loads(line.removeprefix("data: ")))
                if text := text_of(haul.events[-1]):
                    haul.text += text
                    on_text(haul.text)
    except httpx.RemoteProtocolError:
        haul.is_cut = True
    return haul


def text_of(event):
    deltas = [part["delta"] for part in event.get("choices") or [event] if "delta" in part]
    return "".join(it if isinstance(it, str) else it.get("content") or it.get("text") or "" for it in deltas)
