"""The ways in which the stock Python clients call a model. Each has its default settings, but for the HTTP client.

A way is named "PACKAGE FORMAT STYLE". The style `whole` is the package's default call, `stream` reads a stream's
events, and `helper` uses the package's own means to collect a stream. Each yields the text as it comes.
"""

from anthropic import Anthropic, AsyncAnthropic
from langchain_anthropic import ChatAnthropic
from langchain_openai import ChatOpenAI
from openai import AsyncOpenAI, OpenAI

#: Anthropic's API has no default limit.
MESSAGES_LIMIT = 1024
#: Only a paying proxy looks at it.
API_KEY = "a-local-key-for-tests"


def ask(http, way, url, model, prompt, **options):
    package, api, style = way.split()
    if package == "langchain":
        chat = _langchain(api, url, model, http_client=http)
        yield from (piece.text for piece in (chat.stream(prompt) if style == "stream" else [chat.invoke(prompt)]))
        return
    client = _client(api, url, http, OpenAI, Anthropic)
    resource, request = _request(client, api, model, prompt, options)
    if style == "whole":
        yield _whole_text(api, resource.create(**request))
    elif style == "stream":
        yield from (_event_text(api, event) for event in resource.create(**request, stream=True))
    else:
        with resource.stream(**request) as stream:
            yield _whole_text(api, _final(api, stream))


async def ask_async(http, way, url, model, prompt, **options):
    package, api, style = way.split()
    if package == "langchain":
        chat = _langchain(api, url, model, http_async_client=http)
        if style == "whole":
            yield (await chat.ainvoke(prompt)).text
            return
        async for piece in chat.astream(prompt):
            yield piece.text
        return
    client = _client(api, url, http, AsyncOpenAI, AsyncAnthropic)
    resource, request = _request(client, api, model, prompt, options)
    if style == "whole":
        yield _whole_text(api, await resource.create(**request))
    elif style == "stream":
        async for event in await resource.create(**request, stream=True):
            yield _event_text(api, event)
    else:
        async with resource.stream(**request) as stream:
            yield _whole_text(api, await _final(api, stream))


def _langchain(api, url, model, **http):
    if api == "messages":
        return ChatAnthropic(model=model, base_url=url, api_key=API_KEY, **http)
    return ChatOpenAI(model=model, base_url=f"{url}/v1", api_key=API_KEY, use_responses_api=api == "responses", **http)


def _client(api, url, http, openai, anthropic):
    if api == "messages":
        return anthropic(base_url=url, api_key=API_KEY, http_client=http)
    return openai(base_url=f"{url}/v1", api_key=API_KEY, http_client=http)


def _request(client, api, model, prompt, options):
    messages = [{"role": "user", "content": prompt}]
    request = {"model": model, **options}
    match api:
        case "chat":
            return client.chat.completions, {"messages": messages, **request}
        case "responses":
            return client.responses, {"input": prompt, **request}
        case "messages":
            return client.messages, {"messages": messages, "max_tokens": MESSAGES_LIMIT, **request}
        case "embeddings":
            return client.embeddings, {"input": prompt, **request}


def _final(api, stream):
    name = {"chat": "get_final_completion", "responses": "get_final_response", "messages": "get_final_message"}[api]
    return getattr(stream, name)()


def _whole_text(api, answer):
    match api:
        case "chat":
            return answer.choices[0].message.content
        case "responses":
            return answer.output_text
        case "messages":
            return answer.content[0].text
        case "embeddings":
            return f"{len(answer.data[0].embedding)} dimensions"


def _event_text(api, event):
    match api:
        case "chat":
            return "".join(choice.delta.content or "" for choice in event.choices)
        case "responses":
            return event.delta if event.type == "response.output_text.delta" else ""
        case "messages":
            return event.delta.text if event.type == "content_block_delta" else ""
