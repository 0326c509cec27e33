#!/usr/bin/env python3
"""Pays the gate by hand, to show all that crosses the wire. Real agents use the packages in sdk/.

Usage: pay.py [GATE], at the top of the repository. `meterline pay` signs the vouchers.
"""

import base64
import json
import subprocess
import sys
from urllib.error import HTTPError
from urllib.request import Request, urlopen

GATE = sys.argv[1] if len(sys.argv) > 1 else "http://127.0.0.1:8402"


def call(path, body=None, payment=None):
    headers = {"PAYMENT-SIGNATURE": payment} if payment else {}
    data = None if body is None else json.dumps(body).encode()
    try:
        return urlopen(Request(GATE + path, data, headers))
    except HTTPError as refusal:
        return refusal


def sign(terms, amount):
    """A payment header for `amount`, which only this gate can accept."""
    command = ["meterline", "pay", amount, "--to", terms["payTo"], "--origin", GATE]
    payload = json.loads(subprocess.check_output([*command, "--key", ".meterline/payer.key"]))
    payment = {"x402Version": 2, "accepted": {**terms, "amount": amount}, "payload": payload}
    return base64.b64encode(json.dumps(payment).encode())


def search():
    offer = json.load(call("/search?q=tea"))
    print("unpaid:  ", offer["error"])
    terms = offer["accepts"][0]
    payment = sign(terms, terms["amount"])
    print("paid:    ", json.load(call("/search?q=tea", payment=payment)))
    print("replayed:", json.load(call("/search?q=tea", payment=payment))["error"]["message"])


def chat():
    path = "/v1/chat/completions"
    messages = [{"role": "user", "content": "Please count for me."}]
    prompt = {"model": "counter", "messages": messages, "stream": True, "max_tokens": 250}
    offer = json.load(call(path, prompt))
    terms, quote = offer["accepts"][0], offer["call"]
    print(f"[this call costs at most {quote['most']}, and starts with {quote['first']}]")
    for line in call(path, prompt, sign(terms, quote["first"])):
        if line.startswith(b"data: {"):
            print(json.loads(line.removeprefix(b"data: "))["choices"][0]["delta"]["content"], end="", flush=True)
        elif line.startswith(b": meterline "):
            note = json.loads(line.removeprefix(b": meterline "))
            if need := note.get("need"):
                paid = json.load(call(need["url"], {}, sign(terms, need["amount"])))
                print(f"\n[paid {paid['amount']} more]")
            elif bill := note.get("bill"):
                print(f"\n[charged {bill['charged']} for {bill['usage']}; {bill['credit']} is left as credit]")


search()
chat()
