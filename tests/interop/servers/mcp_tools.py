"""The official Python MCP server, with tools that end in every way. Arguments: its port, and `json` or `events`."""

import sys
from collections import Counter

import anyio
from mcp.server import MCPServer
from mcp.server.mcpserver import Context

server = MCPServer("tools")
begun: Counter[str] = Counter()


async def work(
    tag: str, context: Context, progress: bool = False, end: str = "work", size: int = 0, after: int = 0
) -> str:
    begun[tag] += 1
    while begun[tag] < after:
        await anyio.sleep(0.01)
    if progress:
        await context.report_progress(1, message="part")
    if end == "error":
        begun[f"{tag} failed"] += 1
        raise ValueError("it failed")
    if end == "never":
        await anyio.sleep_forever()
    return end + "." * size


for name in ("cheap", "dear", "lenient", "gift", "unlisted"):
    server.add_tool(work, name, structured_output=False)


@server.tool()
def runs(tag: str) -> int:
    return begun[tag]


server.run("streamable-http", port=int(sys.argv[1]), json_response=sys.argv[2] == "json")
