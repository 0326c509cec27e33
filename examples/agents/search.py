"""The official x402 client, paying for five calls at once. docs/agents.md starts what it needs."""

import asyncio
import os

import httpx
from x402 import x402Client
from x402.http.clients import x402_httpx_transport

from meterline import Wallet
from meterline.x402 import ANY_LEDGER, ClientScheme

wallet = Wallet.from_key_file(".meterline/payer.key", account="0/0", budget=100_000, per_run=10_000)
scheme = ClientScheme(wallet)
transport = x402_httpx_transport(x402Client().register(ANY_LEDGER, scheme), scheme.transport())
provider = os.getenv("PROVIDER", "http://127.0.0.1:8402")


async def main():
    # A provider may wait 25 s for a hub's failover, and httpx would give up after 5.
    async with httpx.AsyncClient(transport=transport, base_url=provider, timeout=60) as http:
        for response in await asyncio.gather(*(http.get("/search", params={"q": q}) for q in "abcde")):
            print(response.status_code, response.text.strip())
    print(f"Spent at most {wallet.spent_in_run} of {wallet.per_run}.")


asyncio.run(main())
