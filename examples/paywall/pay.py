#!/usr/bin/env python3
"""Pays the gate by hand, to show all that crosses the wire. Real agents use the packages in sdk/.

Usage: pay.py [GATE], at the top of the repository. `meterline pay --sign-only` signs the vouchers.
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


def sign(terms):
    command = ["meterline", "pay", terms["amount"], "--to", terms["payTo"], "--sign-only"]
    voucher = json.loads(subprocess.check_output([*command, "--key", ".meterline/payer.key"]))
    voucher = {field: str(value) for field, value in voucher.items()}
    payload = {"voucher": voucher, "step": terms["amount"]}
    payment = {"x402Version": 2, "accepted": terms, "payload": payload}
    return base64.b64encode(json.dumps(payment).encode())


def search():
    offer = json.load(call("/search?q=tea"))
    print("unpaid:  ", offer["error"])
    payment = sign(offer["accepts"][0])
    print("paid:    ", json.load(call("/search?q=tea", payment=payment)))
    print("replayed:", json.load(call("/search?q=tea", payment=payment))["error"]["message"])


def chat():
    path, prompt = "/v1/chat/completions", {"stream": True, "max_tokens": 250}
    terms = json.load(call(path, prompt))["accepts"][0]
    event = None
    for line in call(path, prompt, sign(terms)):
        field, _, value = line.decode().strip().partition(": ")
        if field != "data" or value == "[DONE]":
            event = value
        elif event == "payment-need-voucher":
            paid = json.load(call(json.loads(value)["url"], {}, sign(terms)))
            print(f"\n[paid {paid['amount']} more]")
        elif event == "payment-receipt":
            print(f"\n[the bill: {value}]")
        else:
            print(json.loads(value)["choices"][0]["delta"].get("content", ""), end="", flush=True)


search()
chat()
