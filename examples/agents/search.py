"""The official x402 client, paying for five calls at once. docs/agents.md starts what it needs."""

import asyncio
import os

from x402 import x402Client
from x402.http.clients import x402HttpxClient

from meterline import Wallet
from meterline.x402 import ANY_LEDGER, ClientScheme

wallet = Wallet.from_key_file(".meterline/payer.key", account="0/0", budget=10_000)
x402 = x402Client().register(ANY_LEDGER, ClientScheme(wallet))


async def main():
    # A provider may wait 25 s for a hub's failover, and httpx would give up after 5.
    async with x402HttpxClient(x402, base_url=os.getenv("PROVIDER", "http://127.0.0.1:8402"), timeout=60) as http:
        for response in await asyncio.gather(*(http.get("/search", params={"q": q}) for q in "abcde")):
            print(response.status_code, response.text.strip())
    print(f"Spent at most {wallet.spent} of {wallet.budget}.")


asyncio.run(main())
