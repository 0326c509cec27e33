"""An MCP server that knows nothing of payment. gate.toml prices its tools, and docs/mcp.md says how to run it."""

import os
from collections import Counter

from mcp.server import MCPServer

server = MCPServer("words")


@server.tool()
def count_words(text: str) -> int:
    """Counts the words of a text. It is free."""
    return len(text.split())


@server.tool()
def keywords(text: str, count: int = 3) -> str:
    """Finds the most frequent long words of a text. It costs $0.001."""
    words = Counter(word for word in text.lower().split() if len(word) > 3)
    return ", ".join(word for word, _ in words.most_common(count))


server.run("streamable-http", port=int(os.getenv("PORT", "8000")))
