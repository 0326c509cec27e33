// The ways in which the stock TypeScript clients call a model. clients.py explains their names.

import { createAnthropic } from "@ai-sdk/anthropic";
import { createOpenAI } from "@ai-sdk/openai";
import Anthropic from "@anthropic-ai/sdk";
import { ChatAnthropic } from "@langchain/anthropic";
import { ChatOpenAI } from "@langchain/openai";
import { generateText, streamText } from "ai";
import OpenAI from "openai";

// The Vercel AI SDK would print its warnings among the agent's answers.
globalThis.AI_SDK_LOG_WARNINGS = false;

/** Anthropic's API has no default limit. */
const MESSAGES_LIMIT = 1024;
/** Only a paying proxy looks at it. */
const apiKey = "a-local-key-for-tests";
const messagesOf = (content) => [{ role: "user", content }];

const OFFICIAL = {
  chat: {
    resource: (client) => client.chat.completions,
    request: (prompt) => ({ messages: messagesOf(prompt) }),
    final: (stream) => stream.finalChatCompletion(),
    wholeText: (answer) => answer.choices[0].message.content,
    eventText: (event) => event.choices[0]?.delta.content ?? "",
  },
  responses: {
    resource: (client) => client.responses,
    request: (input) => ({ input }),
    final: (stream) => stream.finalResponse(),
    wholeText: (answer) => answer.output[0].content[0].text,
    eventText: (event) => (event.type === "response.output_text.delta" ? event.delta : ""),
  },
  messages: {
    resource: (client) => client.messages,
    request: (prompt) => ({ messages: messagesOf(prompt), max_tokens: MESSAGES_LIMIT }),
    final: (stream) => stream.finalMessage(),
    wholeText: (answer) => answer.content[0].text,
    eventText: (event) => (event.type === "content_block_delta" ? event.delta.text : ""),
  },
  embeddings: {
    resource: (client) => client.embeddings,
    request: (input) => ({ input }),
    wholeText: (answer) => `${answer.data[0].embedding.length} dimensions`,
  },
};

async function* official(fetch, api, style, { url, model, prompt, onError, ...options }) {
  const format = OFFICIAL[api];
  const client =
    api === "messages"
      ? new Anthropic({ baseURL: url, apiKey, fetch })
      : new OpenAI({ baseURL: `${url}/v1`, apiKey, fetch });
  const resource = format.resource(client);
  const request = { model, ...format.request(prompt), ...options };
  if (style === "whole") {
    yield format.wholeText(await resource.create(request));
  } else if (style === "stream") {
    for await (const event of await resource.create({ ...request, stream: true })) yield format.eventText(event);
  } else {
    yield format.wholeText(await format.final(resource.stream(request)));
  }
}

async function* langchain(fetch, api, style, { url, model, prompt }) {
  const configuration = { baseURL: `${url}/v1`, fetch };
  // Its default of six retries takes minutes. The official clients make two.
  const settings = { model, apiKey, maxRetries: 2 };
  const chat =
    api === "messages"
      ? new ChatAnthropic({ ...settings, anthropicApiUrl: url, clientOptions: { fetch } })
      : new ChatOpenAI({ ...settings, configuration, useResponsesApi: api === "responses" });
  for await (const piece of style === "stream" ? await chat.stream(prompt) : [await chat.invoke(prompt)])
    yield piece.text;
}

async function* vercel(fetch, api, style, { url, model: name, prompt, onError }) {
  const settings = { baseURL: `${url}/v1`, apiKey, fetch };
  const model = api === "messages" ? createAnthropic(settings)(name) : createOpenAI(settings)[api](name);
  if (style === "whole") {
    yield (await generateText({ model, prompt })).text;
  } else if (style === "stream") {
    yield* streamText({ model, prompt, onError }).textStream;
  } else {
    yield await streamText({ model, prompt, onError }).text;
  }
}

export function ask(fetch, { way, ...call }) {
  const [name, api, style] = way.split(" ");
  return { openai: official, anthropic: official, langchain, vercel }[name](fetch, api, style, call);
}
