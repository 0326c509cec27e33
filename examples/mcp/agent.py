"""The official MCP client, paying for the tools that it calls. docs/mcp.md starts what it needs."""

import asyncio
import os

from mcp import Client
from mcp.client.streamable_http import streamable_http_client

from meterline import Wallet, async_paying_client

TEXT = "a voucher goes in and a receipt comes out so each voucher has one receipt"
wallet = Wallet.from_key_file(".meterline/payer.key", account="0/0", budget=100_000, per_run=10_000)
url = os.getenv("PROVIDER", "http://127.0.0.1:8402") + "/mcp"


async def main() -> None:
    async with async_paying_client(wallet) as http, Client(streamable_http_client(url, http_client=http)) as client:
        for tool in (await client.list_tools()).tools:
            result = await client.call_tool(tool.name, {"text": TEXT})
            print(f"{tool.name}: {result.content[0].text}")
    print(f"Spent at most {wallet.spent_in_run} of {wallet.per_run}.")


asyncio.run(main())
