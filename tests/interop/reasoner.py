"""A stand-in for a hosted model that reasons and calls a tool, and is as strict about a conversation as those are.

It answers a question by calling `tides` with it. Given the result, it says that and then quotes its previous answer.
So the last answer is right only if all of the conversation came back each time.
"""

import json

INPUT_TOKENS, OUTPUT_TOKENS = 100, 20
THOUGHT, SEALED = "I should look it up.", "c2VhbGVk" * 20


class Refused(Exception):
    pass


def answer(handler):
    request = handler.json
    write = {"/v1/chat/completions": chat, "/v1/responses": responses, "/v1/messages": messages}[handler.path]
    try:
        whole, events = write(request)
    except Refused as why:
        return handler.reply({"error": {"message": str(why)}}, 400)
    return handler.reply(events if request.get("stream") else whole)


def text_of(content):
    if isinstance(content, list):
        return "".join(text_of(part.get("text") or part.get("content")) for part in content)
    return content or ""


def next_step(history, has_result):
    """The text to say, or else the arguments of a call."""
    last = text_of(history[-1].get("content") or history[-1].get("output"))
    if not has_result:
        return None, {"port": last}
    said = [text for item in history if item.get("role") == "assistant" and (text := text_of(item.get("content")))]
    return " after ".join([last, *said[-1:]]), None


def chat(request):
    history = request["messages"]
    text, arguments = next_step(history, history[-1]["role"] == "tool")
    message = {"role": "assistant", "content": text, "reasoning_content": THOUGHT}
    if arguments:
        function = {"name": "tides", "arguments": json.dumps(arguments)}
        message["tool_calls"] = [{"index": 0, "id": f"call_{len(history)}", "type": "function", "function": function}]
    head = {"id": f"chatcmpl-{len(history)}", "created": 1, "model": request["model"]}
    end = {"index": 0, "finish_reason": "tool_calls" if arguments else "stop"}
    usage = {"prompt_tokens": INPUT_TOKENS, "completion_tokens": OUTPUT_TOKENS}
    usage["total_tokens"] = INPUT_TOKENS + OUTPUT_TOKENS
    chunks = [{"choices": [{"index": 0, "delta": message}]}, {"choices": [{**end, "delta": {}}]}]
    events = [{**head, "object": "chat.completion.chunk", **it} for it in [*chunks, {"choices": [], "usage": usage}]]
    whole = {**head, "object": "chat.completion", "choices": [{**end, "message": message}], "usage": usage}
    return whole, [*events, "[DONE]"]


def responses(request):
    """It stores nothing."""
    history = request["input"]
    for item in history:
        is_lost = item.get("type") == "reasoning" and item.get("encrypted_content") != SEALED
        if is_lost or item.get("type") == "item_reference" or not item.get("id", "_1").partition("_")[2].isdigit():
            raise Refused(f"no item has the id {item['id']}")
    text, arguments = next_step(history, history[-1].get("type") == "function_call_output")
    thought = {"type": "reasoning", "id": f"rs_{len(history)}", "summary": []}
    if "reasoning.encrypted_content" in request.get("include", []):
        thought["encrypted_content"] = SEALED
    if arguments:
        begun = {
            "type": "function_call",
            "id": f"fc_{len(history)}",
            "call_id": f"call_{len(history)}",
            "name": "tides",
        }
        item, begun["arguments"] = {**begun, "arguments": json.dumps(arguments), "status": "completed"}, ""
        pieces = [("function_call_arguments.delta", {"delta": item["arguments"]})]
    else:
        part = {"type": "output_text", "text": text, "annotations": []}
        begun = {"type": "message", "id": f"msg_{len(history)}", "role": "assistant", "content": []}
        item = {**begun, "content": [part], "status": "completed"}
        pieces = [("content_part.added", {"part": {**part, "text": ""}}), ("output_text.delta", {"delta": text})]
    head = {"id": "resp_1", "object": "response", "created_at": 1, "model": request["model"]}
    usage = {"input_tokens": INPUT_TOKENS, "output_tokens": OUTPUT_TOKENS, "total_tokens": INPUT_TOKENS + OUTPUT_TOKENS}
    whole = {**head, "status": "completed", "output": [thought, item], "usage": usage}
    place = {"item_id": item["id"], "output_index": 1, "content_index": 0, "logprobs": []}
    events = [
        ("created", {"response": {**head, "status": "in_progress", "output": []}}),
        ("output_item.added", {"output_index": 0, "item": thought}),
        ("output_item.done", {"output_index": 0, "item": thought}),
        ("output_item.added", {"output_index": 1, "item": begun}),
        *((name, {**place, **fields}) for name, fields in pieces),
        ("output_item.done", {"output_index": 1, "item": item}),
        ("completed", {"response": whole}),
    ]
    return whole, [{"type": f"response.{name}", "sequence_number": at, **it} for at, (name, it) in enumerate(events)]


def messages(request):
    history = request["messages"]
    if not 1024 <= request["thinking"]["budget_tokens"] < request["max_tokens"]:
        raise Refused("`max_tokens` must be greater than `thinking.budget_tokens`")
    thought = {"type": "thinking", "thinking": THOUGHT, "signature": SEALED}
    text, arguments = next_step(history, "tool_result" in json.dumps(history[-1]))
    if arguments:
        begun = {"type": "tool_use", "id": f"toolu_{len(history)}", "name": "tides", "input": {}}
        block = {**begun, "input": arguments}
        delta = {"type": "input_json_delta", "partial_json": json.dumps(arguments)}
    elif history[-2]["content"][0].items() >= thought.items():
        block, delta = {"type": "text", "text": text}, {"type": "text_delta", "text": text}
        begun = {**block, "text": ""}
    else:
        raise Refused("a turn that uses a tool must begin with its `thinking` block")
    head = {"id": "msg_1", "type": "message", "role": "assistant", "model": request["model"]}
    end = {"stop_reason": "tool_use" if arguments else "end_turn", "stop_sequence": None}
    usage = {"input_tokens": INPUT_TOKENS, "output_tokens": OUTPUT_TOKENS}
    return {**head, **end, "content": [thought, block], "usage": usage}, [
        {"type": "message_start", "message": {**head, "content": [], "usage": {**usage, "output_tokens": 1}}},
        {"type": "content_block_start", "index": 0, "content_block": {**thought, "thinking": "", "signature": ""}},
        {"type": "content_block_delta", "index": 0, "delta": {"type": "thinking_delta", "thinking": THOUGHT}},
        {"type": "content_block_delta", "index": 0, "delta": {"type": "signature_delta", "signature": SEALED}},
        {"type": "content_block_stop", "index": 0},
        {"type": "content_block_start", "index": 1, "content_block": begun},
        {"type": "content_block_delta", "index": 1, "delta": delta},
        {"type": "content_block_stop", "index": 1},
        {"type": "message_delta", "delta": end, "usage": {"output_tokens": OUTPUT_TOKENS}},
        {"type": "message_stop"},
    ]
