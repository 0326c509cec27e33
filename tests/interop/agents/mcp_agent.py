"""The official Python MCP client. Arguments: its `mode`, and the job that test_mcp.py describes."""

import asyncio
import json
import sys
from typing import Any

import httpx2
from mcp import Client, MCPError
from mcp.client.streamable_http import streamable_http_client

from meterline import Wallet, async_paying_client


async def call(client: Client, name: str, arguments: dict[str, Any]) -> str:
    parts = []

    async def note(_progress: float, _total: float | None, message: str | None) -> None:
        parts.append(message)

    try:
        result = await client.call_tool(name, arguments, progress_callback=note)
    except MCPError as error:
        return f"refused {error}"
    return " ".join([*parts, "error" if result.is_error else result.content[0].text])


async def main(mode: str, job: dict[str, Any]) -> None:
    told: list[str] = []
    if options := job.get("wallet"):
        options["on_payment"] = lambda it: told.append(f"{it.status} {it.amount}")
        http = async_paying_client(Wallet.from_key_file(options.pop("key"), **options))
    else:
        http = httpx2.AsyncClient(headers=job["headers"], timeout=None)
    async with http, Client(streamable_http_client(job["url"], http_client=http), mode=mode) as client:
        assert "dear" in [tool.name for tool in (await client.list_tools()).tools]
        results = [await asyncio.gather(*(call(client, *it) for it in calls)) for calls in job["rounds"]]
    print(json.dumps([*results, told] if job.get("tells") else results))


asyncio.run(main(sys.argv[1], json.loads(sys.argv[2])))
