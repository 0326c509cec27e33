"""Keeps a silent connection known to the NATs on its way, which would otherwise lose a slow answer."""

import socket
from contextlib import suppress
from typing import Any

_PROBE_EVERY_S = 30
#: macOS has the first under the name of the second.
_TIMES = ("TCP_KEEPIDLE", "TCP_KEEPALIVE", "TCP_KEEPINTVL")
SOCKET_OPTIONS: list[tuple[int, int, int]] = [
    (socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1),
    *((socket.IPPROTO_TCP, getattr(socket, name), _PROBE_EVERY_S) for name in _TIMES if hasattr(socket, name)),
]


def keep_alive(request: Any, is_async: bool = False) -> None:
    """A client that follows the proxy variables takes no options for its sockets, but shows each to a `trace`."""
    callers = request.extensions.get("trace")

    def trace(event: str, info: dict[str, Any]) -> Any:
        if event.endswith(".connect_tcp.complete"):
            for option in SOCKET_OPTIONS:
                with suppress(OSError):
                    info["return_value"].get_extra_info("socket").setsockopt(*option)
        return callers(event, info) if callers else None

    async def async_trace(event: str, info: dict[str, Any]) -> None:
        if pending := trace(event, info):
            await pending

    request.extensions = {**request.extensions, "trace": async_trace if is_async else trace}
