"""What a call to a model can cost, and whether its bill is within that.

This is "Billing by usage" in docs/x402.md. The gateway does the same arithmetic, and both are tested against
crates/rules/billing/tests/quotes.json. It does no I/O.
"""

import math
from dataclasses import dataclass
from typing import Any, Self

from .messages import Json, fields, items, parse_json, text, whole

MILLION = 1_000_000
#: The first payment covers at least this much output.
FIRST_OUTPUT_TOKENS = 100
#: The fields of a request that limit its output, in each format.
LIMIT_FIELDS = {
    "chat": ["max_tokens", "max_completion_tokens"],
    "responses": ["max_output_tokens"],
    "messages": ["max_tokens"],
    "embeddings": [],
}
#: Fields that bring in a prompt which the server has stored.
REFERENCE_FIELDS = ("previous_response_id", "conversation", "prompt")
#: Parts of a prompt that have no more tokens than bytes.
TEXT_PARTS = {
    *("text", "input_text", "output_text", "refusal", "message", "search_result"),
    *("thinking", "redacted_thinking", "reasoning", "reasoning_text", "compaction", "tool_use", "tool_result"),
    *("function_call", "function_call_output", "custom_tool_call", "custom_tool_call_output"),
    *("apply_patch_call", "apply_patch_call_output", "local_shell_call", "local_shell_call_output"),
    *("shell_call", "shell_call_output", "computer_call", "computer_call_output"),
    *("tool_search_call", "tool_search_output"),
}
IMAGE_PARTS = {"image_url", "input_image", "image", "computer_screenshot"}
#: The most bytes that a server adds to one tool, by filling in what it leaves out.
TOOL_BYTES = 256
#: The most tokens in the schema and the instructions that a server has for a tool of its own design.
BUILT_IN_TOOL_TOKENS = 4096


@dataclass(frozen=True)
class Usage:
    """Four counts of tokens that do not overlap."""

    input: int = 0
    cached: int = 0
    written: int = 0
    output: int = 0


@dataclass(frozen=True)
class Model:
    """One model's row of a price table. The first four prices are for a million tokens."""

    input: int
    cached: int
    written: int
    output: int
    fee: int
    context: int
    max_output: int
    template_tokens: int
    prepay_percent: int
    #: The allowance for each image. Without one, only the context bounds a prompt that has an image.
    image_tokens: int | None

    @classmethod
    def parse(cls, row: Json) -> Self | None:
        names = "input cached written output fee context maxOutput templateTokens prepayPercent".split()
        numbers: list[Any] = [whole(row.get(name)) for name in names]
        if None in numbers:
            return None
        numbers.append(whole(row.get("imageTokens")))
        return cls(*numbers)

    def price(self, usage: Usage) -> int:
        prompt = self.input * usage.input + self.cached * usage.cached + self.written * usage.written
        return self._with_fee(prompt + self.output * usage.output)

    def worst_price(self, input_tokens: int, output_tokens: int) -> int:
        """The price if all of the input is of the dearest kind."""
        dearest = max(self.input, self.cached, self.written)
        return self._with_fee(dearest * input_tokens + self.output * output_tokens)

    def _with_fee(self, millionths: int) -> int:
        return self.fee + (millionths + MILLION - 1) // MILLION


@dataclass(frozen=True)
class Quote:
    """What one request can cost."""

    model: Model
    #: What the call must be paid before it starts.
    first: int
    most: int
    input_bound: int
    output_bound: int

    def fault_in(self, bill: Json) -> str | None:
        """What is wrong with the call's bill, if anything. Within the bounds, a false count cannot be detected."""
        counts: list[Any] = [whole(fields(bill.get("usage")).get(kind)) for kind in vars(Usage())]
        charged = whole(bill.get("charged"))
        if charged is None or None in counts:
            return "it is missing or malformed"
        usage = Usage(*counts)
        prompt = usage.input + usage.cached + usage.written
        price = 0 if bill.get("basis") == "none" else self.model.price(usage)
        if charged > price:
            return f"it charges {charged} for usage whose price is {price}"
        if usage.output > self.output_bound:
            return f"it counts {usage.output} tokens of output, and the limit was {self.output_bound}"
        if prompt > self.input_bound:
            return f"it counts {prompt} tokens of input, and the request can have had {self.input_bound} at most"
        return None


def quote(prices: Json, request_body: bytes) -> Quote | None:
    """None if the table has no price for this request, or if either is malformed."""
    body = {name: value for name, value in parse_json(request_body).items() if value is not None}
    api = text(prices.get("format"))
    model = Model.parse(fields(fields(prices.get("models")).get(text(body.get("model")))))
    if not model or api not in LIMIT_FIELDS:
        return None
    stores_responses = bool(prices.get("streamsPayMost"))
    if api == "responses" and not stores_responses and any(map(_is_reference, items(body.get("input")))):
        return None
    choices = body.get("n", 1)
    limits = [body[name] for name in LIMIT_FIELDS[api] if name in body]
    if not all(type(number) is int and number > 0 for number in [choices, *limits]):
        return None

    limit = 0 if api == "embeddings" else min([model.max_output, *limits])
    output_bound = choices * limit
    try:
        input_bound = _input_bound(model, api, body, len(request_body), stores_responses)
    except RecursionError:
        return None
    most = max(1, model.worst_price(input_bound, output_bound))

    streams = body.get("stream") is True
    if model.prepay_percent == 100 or (streams and stores_responses):
        share = most
    elif streams and prices.get("runningCounts") and choices == 1:
        # The gateway can stop such a server at any event, so no share of the output is paid in advance.
        share = model.worst_price(input_bound, 0) * model.prepay_percent // 100
    else:
        share = most * model.prepay_percent // 100
    estimate = model.price(Usage(input=len(request_body) // 4, output=min(FIRST_OUTPUT_TOKENS, limit)))
    return Quote(model, min(most, max(1, estimate, share)), most, input_bound, output_bound)


def _is_reference(item: Json) -> bool:
    kind = item.get("type")
    return kind == "item_reference" or (kind is None and item.get("role") is None and "id" in item)


def _input_bound(model: Model, api: str, body: Json, size: int, stores_responses: bool) -> int:
    prompt = body.get("messages" if api in ("chat", "messages") else "input")
    prompts = max(1, len(prompt)) if api == "embeddings" and isinstance(prompt, list) else 1
    by_context = prompts * model.context
    if any(name in body for name in REFERENCE_FIELDS):
        return by_context

    def beyond_bytes(part: object, is_message: bool = False) -> float:
        """The most tokens that a part has beyond its bytes. It is infinite if nothing bounds them, as for a file."""
        if isinstance(part, list):
            return sum(beyond_bytes(item, is_message) for item in part)
        if not isinstance(part, dict):
            return 0
        if part.get("audio") is not None or part.get("uuid") is not None:
            return math.inf
        kind = part.get("type")
        if text(kind) in IMAGE_PARTS:
            return math.inf if model.image_tokens is None else model.image_tokens
        if text(kind) not in TEXT_PARTS and not (kind is None and is_message and "role" in part):
            return math.inf
        is_stored = stores_responses and kind == "reasoning" and part.get("encrypted_content") is None
        # A shell's output is records of text, which have no `type`.
        nested = [part.get("content"), None if kind == "shell_call_output" else part.get("output")]
        return (model.max_output if is_stored else 0) + beyond_bytes(nested) + _tools_size(part.get("tools"))

    parts = beyond_bytes(prompt, is_message=True) + beyond_bytes(body.get("system"))
    return int(min(by_context, size + _tools_size(body.get("tools")) + model.template_tokens + parts))


def _tools_size(tools: object) -> int:
    """The most tokens that a list of tools becomes."""
    return 0 if tools is None else _indented_size(tools, depth=0) + sum(map(_filled_in, items(tools)))


def _filled_in(tool: Json) -> int:
    """The most that a server adds to a tool."""
    kind = tool.get("type")
    if kind == "namespace":
        return TOOL_BYTES + sum(map(_filled_in, items(tool.get("tools"))))
    return TOOL_BYTES if kind in (None, "function", "custom") else BUILT_IN_TOOL_TOKENS


def _indented_size(value: object, depth: int) -> int:
    """At least the bytes of a value that a chat template writes out with an indent of four."""
    line = 4 * depth + 2
    if isinstance(value, dict):
        return 2 * line + sum(_utf8_length(key) + 4 + _indented_size(item, depth + 1) for key, item in value.items())
    if isinstance(value, list):
        return 2 * line + sum(_indented_size(item, depth + 1) for item in value)
    return line + (_utf8_length(value) + 2 if isinstance(value, str) else 24)


def _utf8_length(string: str) -> int:
    return len(string.encode(errors="surrogatepass"))
