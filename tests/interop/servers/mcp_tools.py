"""The official Python MCP server, whose tools end in every way. Arguments: a port, and json, events or resumable."""

import sys
from collections import Counter

import anyio
from mcp.server import MCPServer
from mcp.server.mcpserver import Context
from mcp.server.streamable_http import EventMessage, EventStore

server = MCPServer("tools")
begun: Counter[str] = Counter()


class Events(EventStore):
    def __init__(self):
        self.all, self.replays = [], 0

    async def store_event(self, stream_id, message):
        self.all.append((stream_id, message))
        return str(len(self.all) - 1)

    async def replay_events_after(self, last_event_id, send_callback):
        stream = self.all[last := int(last_event_id)][0]
        for number, (owner, message) in enumerate(self.all):
            if number > last and owner == stream and message:
                await send_callback(EventMessage(message, str(number)))
        self.replays += 1
        return stream


events = Events() if sys.argv[2] == "resumable" else None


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
    if end == "resumed":
        await context.close_sse_stream()
    if end == "never":
        await anyio.sleep_forever()
    return end + "." * size


for name in ("cheap", "dear", "lenient", "gift", "unlisted"):
    server.add_tool(work, name, structured_output=False)


@server.tool()
def runs(tag: str) -> int:
    return events.replays if tag == "replays" else begun[tag]


server.run("streamable-http", port=int(sys.argv[1]), json_response=sys.argv[2] == "json", event_store=events)
