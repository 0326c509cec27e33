// Each stock TypeScript client holds a conversation with a tool and with reasoning: see conversations.py.

import { createAnthropic } from "@ai-sdk/anthropic";
import { createOpenAI } from "@ai-sdk/openai";
import Anthropic from "@anthropic-ai/sdk";
import { ChatAnthropic } from "@langchain/anthropic";
import { tool } from "@langchain/core/tools";
import { ChatOpenAI } from "@langchain/openai";
import { generateText, stepCountIs, streamText } from "ai";
import { payingFetch, Wallet } from "meterline";
import OpenAI from "openai";
import { z } from "zod";

globalThis.AI_SDK_LOG_WARNINGS = false;

const { url, model, key, account, ports, ways } = JSON.parse(process.argv[2]);
const apiKey = "unused";
const schema = z.object({ port: z.string() });
const parameters = z.toJSONSchema(schema);
const thinking = { type: "enabled", budget_tokens: 10_000 };
const tides = ({ port }) => `${port} is high`;

/** Each adds the model's next step to `history`, with the results of its calls, and returns its text. */
const STEPS = {
  async chat(fetch, streams, history) {
    const api = new OpenAI({ baseURL: `${url}/v1`, apiKey, fetch }).chat.completions;
    const tools = [{ type: "function", function: { name: "tides", parameters } }];
    const request = { model, messages: history, tools, reasoning_effort: "low" };
    const { message } = (await (streams ? api.stream(request).finalChatCompletion() : api.create(request))).choices[0];
    history.push(message);
    for (const call of message.tool_calls ?? []) {
      history.push({ role: "tool", tool_call_id: call.id, content: tides(JSON.parse(call.function.arguments)) });
    }
    return message.content;
  },

  async responses(fetch, streams, history) {
    const api = new OpenAI({ baseURL: `${url}/v1`, apiKey, fetch }).responses;
    const tools = [{ type: "function", name: "tides", parameters }];
    const request = { model, input: history, tools, reasoning: { effort: "low" } };
    const { output } = await (streams ? api.stream(request).finalResponse() : api.create(request));
    history.push(...output);
    for (const call of output.filter((item) => item.type === "function_call")) {
      history.push({ type: "function_call_output", call_id: call.call_id, output: tides(JSON.parse(call.arguments)) });
    }
    return output.at(-1).content?.[0].text;
  },

  async messages(fetch, streams, history) {
    const api = new Anthropic({ baseURL: url, apiKey, fetch }).messages;
    const tools = [{ name: "tides", input_schema: parameters }];
    const request = { model, messages: history, tools, max_tokens: 16_000, thinking };
    const { content } = await (streams ? api.stream(request).finalMessage() : api.create(request));
    history.push({ role: "assistant", content });
    for (const { id, input } of content.filter((block) => block.type === "tool_use")) {
      history.push({ role: "user", content: [{ type: "tool_result", tool_use_id: id, content: tides(input) }] });
    }
    return content.at(-1).text;
  },

  async langchain(fetch, streams, history, api) {
    const settings = { model, apiKey, maxRetries: 2 };
    const configuration = { baseURL: `${url}/v1`, fetch };
    const chat =
      api === "messages"
        ? new ChatAnthropic({ ...settings, anthropicApiUrl: url, clientOptions: { fetch }, maxTokens: 16e3, thinking })
        : new ChatOpenAI({ ...settings, configuration, useResponsesApi: api === "responses" });
    const asTool = tool(tides, { name: "tides", schema });
    const bound = chat.bindTools([asTool]);
    let message;
    for await (const piece of streams ? await bound.stream(history) : [await bound.invoke(history)]) {
      message = message?.concat(piece) ?? piece;
    }
    history.push(message, ...(await Promise.all(message.tool_calls.map((call) => asTool.invoke(call)))));
    return message.text;
  },

  async vercel(fetch, streams, history, api) {
    const settings = { baseURL: `${url}/v1`, apiKey, fetch };
    const result = await (streams ? streamText : generateText)({
      model: api === "messages" ? createAnthropic(settings)(model) : createOpenAI(settings)[api](model),
      messages: history,
      tools: { tides: { inputSchema: schema, execute: tides } },
      stopWhen: stepCountIs(2),
      providerOptions: { anthropic: { thinking: { type: "enabled", budgetTokens: 10_000 } } },
    });
    history.push(...(await result.response).messages);
    return result.text;
  },
};

async function converse(way) {
  const [name, api, style] = way.split(" ");
  const wallet = Wallet.fromKeyFile(key, { account, perRun: 1_000_000, perCall: 100_000 });
  const [fetch, history] = [payingFetch(wallet), []];
  const step = () => (STEPS[name] ?? STEPS[api])(fetch, style === "stream", history, api);
  let text;
  try {
    for (const content of ports) {
      history.push({ role: "user", content });
      text = (await step()) || (await step());
    }
  } catch (error) {
    text = String(error);
  }
  return { text, spent: Number(wallet.spent) };
}

const results = {};
for (const way of ways) results[way] = await converse(way);
console.log(JSON.stringify(results));
