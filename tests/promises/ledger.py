"""Reads what no command shows, through the client of tests/independent: every block, and each presented total."""

import asyncio
import contextlib
import os
import tomllib
from types import SimpleNamespace

import protocol_ledger
from borsh import a
from connection import LOST, Connection, Record


async def ask(network_file, queries):
    """The finding for each pair of a least height and a query."""
    network = SimpleNamespace(name="ledger", **tomllib.loads(network_file.read_text()))
    for address in network.addresses:
        with contextlib.suppress(*LOST):
            async with asyncio.timeout(30):
                connection = await Connection.open(Record(os.devnull), protocol_ledger, network, address, None)
                with contextlib.closing(connection):
                    connection.send(a("Hello", version=protocol_ledger.VERSION, ledger=network.ledger))
                    return [await find(connection, *query) for query in queries]
    raise ConnectionError("no replica of the ledger answered")


async def find(connection, height, query):
    connection.send(a("Ask", id=0, at_least=height, query=query))
    while (reply := await connection.receive())["is"] != "Found":
        pass
    return reply["finding"]["value"]


async def transactions(network_file, height):
    """The sender, the effect and the block's time of each one. A block of this run fits one page."""
    blocks = await ask(network_file, [(height, a("Block", height=n, skip=0)) for n in range(1, height + 1)])
    assert all(len(it["entries"]) == it["header"]["transactions"] for it in blocks)
    return [
        (it["sender"], {"is": "Failed"} | it["outcome"].get("value", {}), block["header"]["unix_ms"] / 1000)
        for block in blocks
        for it in block["entries"]
    ]


async def presented(network_file, height, account, provider):
    hub, index = map(int, account.split("/"))
    query = a("Presented", account=dict(hub=hub, index=index), provider=provider)
    return (await ask(network_file, [(height, query)]))[0] or 0


async def balances(network_file, height, keys):
    return await ask(network_file, [(height, a("Balance", key=key)) for key in keys])
