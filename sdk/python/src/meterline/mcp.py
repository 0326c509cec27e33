"""What a wallet knows of MCP. It does no I/O, and docs/mcp.md has the wire.

A server that uses `@x402/mcp` carries terms, payments and settlements inside its JSON-RPC messages. The functions
here turn those into x402's HTTP headers and back, so that such a call is paid by the same rules as any other.
"""

import json
import re

from .messages import Json, PaymentError, decode_header, encode_header, fields, parse_json, text

#: One of the codes that JSON-RPC leaves to servers.
_SERVER_ERROR = -32003
_FAILED = "Payment settlement failed: "
#: This header marks a settlement that stands in for one which comes later in the body.
RECEIPT_FOLLOWS = "meterline-receipt-follows"
_RECEIPT = re.compile(rb'"x402/payment-response".{0,4096}?"receipt": ?"((?:[0-9a-f]{2}){34,2048})"', re.DOTALL)
_LONGEST_MATCH = 16 << 10
#: A longer response is not recognised, which costs a needless report at most.
_LONGEST_EVENT = 64 << 10


class ReceiptFinder:
    """Finds the receipt in a result of any size, as that passes. No string in JSON can hold these bare quotes."""

    def __init__(self) -> None:
        self._tail = b""

    def feed(self, chunk: bytes) -> str | None:
        match = _RECEIPT.search(seen := self._tail + chunk)
        self._tail = seen[-_LONGEST_MATCH:]
        return match[1].decode() if match else None


class ResponseFinder:
    """Sees the response in a stream of events. A client may close the stream once it has that."""

    def __init__(self) -> None:
        self._unfinished = b""

    def feed(self, chunk: bytes) -> bool:
        *events, rest = (self._unfinished + chunk.replace(b"\r", b"")).split(b"\n\n")
        self._unfinished = rest[-_LONGEST_EVENT:]
        messages = (first_message(it + b"\n\n") or {} for it in events)
        return any("id" in it and "method" not in it for it in messages)


def rpc_request(body: bytes) -> Json:
    """Empty unless the body is a JSON-RPC message."""
    message = parse_json(body) if b'"jsonrpc"' in body else {}
    return message if "jsonrpc" in message else {}


def rpc_item(request: Json) -> str:
    """Requests to one URL with the same item have the same price."""
    name = text(fields(request.get("params")).get("name"))
    return f" {text(request.get('method')):.128} {name:.128}" if request else ""


def rpc_error(request: Json, error: PaymentError) -> Json:
    """MCP clients show the message of an error only in this shape."""
    details = {"code": _SERVER_ERROR, "message": str(error), "data": {"code": error.code}}
    return {"jsonrpc": "2.0", "id": request.get("id"), "error": details}


def with_payment(request: Json, header: str) -> bytes:
    payment, params = decode_header(header), fields(request.get("params"))
    payment["payload"] = {**fields(payment.get("payload")), "settlementInReason": True}
    meta = {**fields(params.get("_meta")), "x402/payment": payment}
    return json.dumps({**request, "params": {**params, "_meta": meta}}).encode()


def first_message(events: bytes) -> Json | None:
    """None if the start of this event stream has no whole message yet."""
    for event in re.sub(rb"\r\n?", b"\n", events).split(b"\n\n")[:-1]:
        if data := b"\n".join(re.findall(rb"(?m)^data:(.*)", event)).strip():
            return parse_json(data)
    return None


def as_headers(message: Json | None, is_paid: bool) -> dict[str, str]:
    """The x402 headers that say what the first message of an answer does. It is None if it was too long to read."""
    if message is None or "method" in message:
        # A refusal is short and comes first, so the tool has begun. Its settlement comes only with its result.
        return {"payment-response": encode_header({"success": True}), RECEIPT_FOLLOWS: "1"} if is_paid else {}
    result = fields(message.get("result"))
    required, settlement = fields(result.get("structuredContent")), fields(result.get("_meta"))
    if is_paid and (settlement := fields(settlement.get("x402/payment-response"))):
        return {"payment-response": encode_header(settlement)}
    if result.get("isError") is not True or not {"x402Version", "accepts"} <= required.keys():
        return {}
    headers = {"payment-required": encode_header(required)}
    if is_paid and (error := text(required.get("error"))).startswith(_FAILED):
        reason = error.removeprefix(_FAILED)
        refusal = {"errorReason": reason, **decode_header(reason.partition(" ")[2]), "success": False}
        headers["payment-response"] = encode_header(refusal)
    return headers
