"""Clients that speak the protocols themselves, for what no command can send."""

import base64
import json
import random
import socket
import ssl
import tomllib
from http.client import HTTPConnection, HTTPException

import httpx
import protocol_ledger as wire
from borsh import a, u32
from protocol import Key
from x402.http import FacilitatorConfig, HTTPFacilitatorClientSync
from x402.schemas import PaymentPayload, PaymentRequirements

import meterline
from addresses import parse
from fleet import PRICE, require, until
from meterline.x402 import FacilitatorSync

ORIGIN = "https://shop.example"


class Signer:
    """Signs x402 payments to provider 0, without asking the hub for the pair's total."""

    def __init__(self, fleet, terms, origin, key="payer", account=0, hub=0):
        self.key = meterline.Signer.from_file(fleet.folder / f"{key}.key", f"{hub}/{account}")
        self.terms, self.origin, self.ledger = terms, origin, bytes.fromhex(terms["network"].split(":")[1])

    def payment(self, total, limit=None, **order):
        """By default it is the first order of a new call, at the terms' amount."""
        limit = int(self.terms["amount"]) if limit is None else limit
        payload = self.key.order(self.ledger, 0, total, self.origin, limit, **order)
        return {"x402Version": 2, "accepted": self.terms, "payload": payload}

    def header(self, total, limit=None, **order):
        return base64.b64encode(json.dumps(self.payment(total, limit, **order)).encode())


def signer_for(fleet, gate):
    return Signer(fleet, fleet.offer(gate), gate)


class Facilitator:
    """One `meterline facilitator`, and what a middleware sends to it."""

    def __init__(self, fleet, name="facilitator", port=8403, options="", store=None):
        self.store = f"--store {store}" if store else f"--folder {name}-data"
        self.fleet, self.name, self.port, self.options = fleet, name, port, options
        self.start()
        network = json.loads(fleet.get(f"http://{fleet.host}:{port}/supported")[1])["kinds"][0]["network"]
        self.terms = {"scheme": "batch-settlement", "network": network, "asset": "meterline", "amount": str(PRICE)}
        self.terms |= {"payTo": "0", "maxTimeoutSeconds": 30, "extra": {"paymentFlow": "upfront"}}

    def start(self):
        fleet, name = self.fleet, self.name
        starts = (fleet.folder / f"{name}.log").exists() and fleet.log(name).count("listening on")
        line = f"--key shop.key {self.store} --listen {fleet.host}:{self.port} --origin {ORIGIN}"
        fleet.spawn(name, f"facilitator {line} {self.options}")
        until(name, lambda: fleet.log(name).count("listening on") > starts)

    def settle(self, payment, timeout=35):
        """Returns the settlement, or None if no answer came."""
        body = json.dumps({"x402Version": 2, "paymentPayload": payment, "paymentRequirements": self.terms})
        connection = HTTPConnection(self.fleet.host, self.port, timeout=timeout)
        try:
            connection.request("POST", "/settle", body)
            return json.loads(connection.getresponse().read())
        except (OSError, HTTPException):
            return None
        finally:
            connection.close()

    def books(self):
        """All that it has received, and all that it has charged for work."""
        sales = self.fleet.json(f"sales --key shop.key --receipts {self.fleet.store(self.name)}")
        return sum(int(it["amount"]) for it in sales["received"]), sum(int(it["charged"]) for it in sales["sold"])


class Middleware:
    """Settles as a provider's service does: with the official client, in Meterline's wrapper."""

    def __init__(self, facilitator, port=None):
        url = f"http://{facilitator.fleet.host}:{port or facilitator.port}"
        config = FacilitatorConfig(url=url, http_client=httpx.Client(timeout=35, trust_env=False))
        self.client = FacilitatorSync(HTTPFacilitatorClientSync(config))
        self.terms = PaymentRequirements.model_validate(facilitator.terms)

    def settle(self, payment):
        try:
            return self.client.settle(PaymentPayload.model_validate(payment), self.terms).error_reason or "success"
        except httpx.TransportError:
            return "no answer"


def told(settlement):
    return "no answer" if settlement is None else settlement.get("errorReason") or "success"


class Ledger:
    """One connection to the ledger's public port, for one key."""

    def __init__(self, fleet, key="other.key", address=None):
        self.id = tomllib.loads((fleet.folder / "out/network.toml").read_text())["ledger"]
        self.key = Key(bytes.fromhex((fleet.folder / key).read_text()))
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        address = parse(address or fleet.ledger[0]["clients"])
        self.socket = context.wrap_socket(socket.create_connection(address, timeout=60))
        self.file = self.socket.makefile("rb")
        self.socket.sendall(self.frame(a("Hello", version=wire.VERSION, ledger=self.id)))
        self.height = self.hear("Welcome")["height"]

    def frame(self, request):
        data = wire.Request.encode(request)
        return u32.encode(len(data)) + data

    def hear(self, kind):
        while (reply := wire.Reply.decode(self.file.read(u32.decode(self.file.read(4)))))["is"] != kind:
            require(reply["is"] == "Tip", reply)
        return reply

    def ask(self, query, **fields):
        self.socket.sendall(self.frame(a("Ask", id=0, at_least=0, query=a(query, **fields))))
        return self.hear("Found")["finding"]["value"]

    def signed(self, action):
        transaction = wire.sign_transaction(self.key, self.id, self.height + 100, random.getrandbits(64), action)
        return self.frame(a("Submit", id=0, transaction=transaction))

    def submit(self, frames):
        self.socket.sendall(b"".join(frames))
        for _ in frames:
            require((result := self.hear("Submitted")["result"])["is"] == "Ok", result)

    def execute(self, actions):
        frames = [self.signed(action) for action in actions]
        for start in range(0, len(frames), 16):
            self.submit(frames[start : start + 16])
