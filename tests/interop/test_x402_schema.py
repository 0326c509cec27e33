"""What the servers and the wallets write passes the official x402 package's own schemas."""

import json
import subprocess

import pytest

from receipts import decode
from world import HERE

CHECK = """
import { parsePaymentPayload, parsePaymentRequired } from "@x402/core/schemas";
const [required, payment] = JSON.parse(process.argv[1]);
console.log(parsePaymentRequired(required).error?.message ?? parsePaymentPayload(payment).error?.message ?? "valid");
"""


@pytest.mark.parametrize("server", ["gate", "express", "fastapi", "model"])
def test_a_402_and_its_payment_are_valid(world, account, server):
    if server == "model":
        response = world.http.post(f"{world.gate}/v1/chat/completions", json={"model": "counter", "messages": []})
    else:
        response = world.http.get(f"{world.servers[server][0]}/work")
    required = decode(response.headers["payment-required"])
    messages = json.dumps([required, world.payment(account, world.gate, required["accepts"][0], 1)])
    assert (
        subprocess.check_output(["node", "--input-type=module", "-e", CHECK, messages], cwd=HERE, text=True)
        == "valid\n"
    )
