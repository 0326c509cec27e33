"""Plain HTTP: requests, a process's metrics, and servers that run inside a test."""

import asyncio
import threading
from collections.abc import Callable
from contextlib import closing, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from ssl import SSLContext
from typing import Any
from urllib.error import HTTPError
from urllib.request import ProxyHandler, Request, build_opener

from addresses import parse


def in_background(job: Callable[..., object], *arguments: object) -> None:
    threading.Thread(target=job, args=arguments, daemon=True).start()


def serve(
    handler: type[BaseHTTPRequestHandler], address: str = "127.0.0.1:0", tls: SSLContext | None = None, **state: object
) -> ThreadingHTTPServer:
    """The handler finds `state` among its server's attributes."""
    server = ThreadingHTTPServer(parse(address), handler)
    server.socket.listen(512)
    vars(server).update(state)
    if tls:
        server.socket = tls.wrap_socket(server.socket, server_side=True)
    in_background(server.serve_forever)
    return server


def get(url: str, payment: Any = None, timeout: float = 60) -> Any:
    """The response, whatever its status."""
    request = Request(url, headers={"PAYMENT-SIGNATURE": payment} if payment else {})
    try:
        return build_opener(ProxyHandler({})).open(request, timeout=timeout)
    except HTTPError as refusal:
        return refusal


async def page(address: str, path: str, status: int = 200) -> str | None:
    """The body of a node's answer, or None unless that has this status and comes within 2 s."""
    with suppress(OSError, TimeoutError):
        async with asyncio.timeout(2):
            reader, writer = await asyncio.open_connection(*parse(address))
            with closing(writer):
                writer.write(f"GET {path} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n".encode())
                head, _, body = (await reader.read()).partition(b"\r\n\r\n")
                return body.decode() if head.startswith(b"HTTP/1.1 %d" % status) else None
    return None


def metrics_in(text: str) -> dict[str, float]:
    """Each series of a page of metrics, by its name and labels, without the common prefix."""
    rows = [it.rsplit(" ", 1) for it in text.splitlines() if it.startswith("meterline_")]
    return {series.removeprefix("meterline_"): float(value) for series, value in rows}
