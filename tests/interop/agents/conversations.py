"""Each stock Python client holds a conversation with a tool and with reasoning, as its own manual shows.

Its argument is a job in JSON. It prints each way's last answer or error, and what that way's wallet spent.
clients.py explains the names of the ways.
"""

import json
import operator
import sys
from functools import reduce

from anthropic import Anthropic
from langchain_anthropic import ChatAnthropic
from langchain_core.tools import tool
from langchain_openai import ChatOpenAI
from openai import OpenAI

from meterline import Wallet, paying_client

JOB = json.loads(sys.argv[1])
URL, MODEL = JOB["url"], JOB["model"]
SCHEMA = {"type": "object", "properties": {"port": {"type": "string"}}}
THINKING = {"max_tokens": 16_000, "thinking": {"type": "enabled", "budget_tokens": 10_000}}


def tides(port: str) -> str:
    """Gives a port's tide."""
    return f"{port} is high"


# Each of these adds the model's next step to `history`, with the results of its calls, and returns its text.


def chat(http, streams, history):
    api = OpenAI(base_url=f"{URL}/v1", api_key="unused", http_client=http).chat.completions
    tools = [{"type": "function", "function": {"name": "tides", "parameters": SCHEMA, "strict": True}}]
    request = {"model": MODEL, "messages": history, "tools": tools, "reasoning_effort": "low"}
    message = fetch(api, request, streams and "get_final_completion").choices[0].message
    history.append(message)
    for call in message.tool_calls or []:
        result = tides(**json.loads(call.function.arguments))
        history.append({"role": "tool", "tool_call_id": call.id, "content": result})
    return message.content


def responses(http, streams, history):
    api = OpenAI(base_url=f"{URL}/v1", api_key="unused", http_client=http).responses
    tools = [{"type": "function", "name": "tides", "parameters": SCHEMA}]
    response = fetch(api, {"model": MODEL, "input": history, "tools": tools}, streams and "get_final_response")
    history += response.output
    for call in (item for item in response.output if item.type == "function_call"):
        result = tides(**json.loads(call.arguments))
        history.append({"type": "function_call_output", "call_id": call.call_id, "output": result})
    return response.output_text


def messages(http, streams, history):
    api = Anthropic(base_url=URL, api_key="unused", http_client=http).messages
    request = {"model": MODEL, "messages": history, "tools": [{"name": "tides", "input_schema": SCHEMA}], **THINKING}
    blocks = fetch(api, request, streams and "get_final_message").content
    history.append({"role": "assistant", "content": blocks})
    for call in (block for block in blocks if block.type == "tool_use"):
        result = {"type": "tool_result", "tool_use_id": call.id, "content": tides(**call.input)}
        history.append({"role": "user", "content": [result]})
    return getattr(blocks[-1], "text", None)


def langchain(http, streams, history, api):
    settings = {"model": MODEL, "api_key": "unused", "http_client": http}
    if api == "messages":
        model = ChatAnthropic(base_url=URL, **settings, **THINKING)
    else:
        model = ChatOpenAI(base_url=f"{URL}/v1", use_responses_api=api == "responses", **settings)
    model = model.bind_tools([tides])
    message = reduce(operator.add, model.stream(history)) if streams else model.invoke(history)
    history += [message, *map(tool(tides).invoke, message.tool_calls)]
    return message.text


def fetch(api, request, collect):
    if not collect:
        return api.create(**request)
    with api.stream(**request) as stream:
        return getattr(stream, collect)()


def converse(way):
    package, api, style = way.split()
    wallet = Wallet.from_key_file(JOB["key"], account=JOB["account"], per_run=1_000_000, per_call=100_000)
    arguments = (paying_client(wallet), style == "stream", history := [])
    step = {"chat": chat, "responses": responses, "messages": messages}[api]
    try:
        for port in JOB["ports"]:
            history.append({"role": "user", "content": port})
            text = None
            while not text:
                text = langchain(*arguments, api) if package == "langchain" else step(*arguments)
    except Exception as error:
        text = repr(error)
    return {"text": text, "spent": wallet.spent}


print(json.dumps({way: converse(way) for way in JOB["ways"]}))
