// What a call to a model can cost, and whether its bill is within that.
//
// This is "Billing by usage" in docs/x402.md. The gateway does the same arithmetic, and both are tested against
// crates/rules/billing/tests/quotes.json. It does no I/O.

import { fields, isObject, items, type Json, max, min, parseJson, text, whole } from "./messages.js";

const MILLION = 1_000_000n;
/** The first payment covers at least this much output. */
const FIRST_OUTPUT_TOKENS = 100n;
/** The fields of a request that limit its output, in each format. */
const LIMIT_FIELDS = new Map([
  ["chat", ["max_tokens", "max_completion_tokens"]],
  ["responses", ["max_output_tokens"]],
  ["messages", ["max_tokens"]],
  ["embeddings", []],
]);
/** Fields that bring in a prompt which the server has stored. */
const REFERENCE_FIELDS = ["previous_response_id", "conversation", "prompt"];
/** Parts of a prompt that have no more tokens than bytes. */
const TEXT_PARTS = [
  ...["text", "input_text", "output_text", "refusal", "message", "search_result"],
  ...["thinking", "redacted_thinking", "reasoning", "reasoning_text", "compaction", "tool_use", "tool_result"],
  ...["function_call", "function_call_output", "custom_tool_call", "custom_tool_call_output"],
  ...["apply_patch_call", "apply_patch_call_output", "local_shell_call", "local_shell_call_output"],
  ...["shell_call", "shell_call_output", "computer_call", "computer_call_output"],
  ...["tool_search_call", "tool_search_output"],
];
const IMAGE_PARTS = ["image_url", "input_image", "image", "computer_screenshot"];
/** The most bytes that a server adds to one tool, by filling in what it leaves out. */
const TOOL_BYTES = 256;
/** The most tokens in the schema and the instructions that a server has for a tool of its own design. */
const BUILT_IN_TOOL_TOKENS = 4096;

const TOKEN_KINDS = ["input", "cached", "written", "output"] as const;
const MODEL_FIELDS = [...TOKEN_KINDS, "fee", "context", "maxOutput", "templateTokens", "prepayPercent"] as const;

/** Four counts of tokens that do not overlap. */
type Usage = Record<(typeof TOKEN_KINDS)[number], bigint>;

/** One model's row of a price table. The prices of the four kinds of token are for a million. */
interface Model extends Record<(typeof MODEL_FIELDS)[number], bigint> {
  /** The allowance for each image. Without one, only the context bounds a prompt that has an image. */
  imageTokens?: bigint;
}

/** What one request can cost. */
export interface Quote {
  readonly model: Model;
  /** What the call must be paid before it starts. */
  readonly first: bigint;
  readonly most: bigint;
  readonly inputBound: bigint;
  readonly outputBound: bigint;
}

/** What is wrong with a call's bill, if anything. Within the bounds, a false count cannot be detected. */
export function faultInBill({ model, inputBound, outputBound }: Quote, bill: Json): string | undefined {
  const usage = wholeFields(fields(bill.usage), TOKEN_KINDS);
  const charged = whole(bill.charged);
  if (!usage || charged === undefined) return "it is missing or malformed";
  const prompt = usage.input + usage.cached + usage.written;
  const price = bill.basis === "none" ? 0n : priceOf(model, usage);
  if (charged > price) return `it charges ${charged} for usage whose price is ${price}`;
  if (usage.output > outputBound) return `it counts ${usage.output} tokens of output, and the limit was ${outputBound}`;
  if (prompt > inputBound) {
    return `it counts ${prompt} tokens of input, and the request can have had ${inputBound} at most`;
  }
}

/** Undefined if the table has no price for this request, or if either is malformed. */
export function quote(prices: Json, requestBody: Uint8Array): Quote | undefined {
  const entries = Object.entries(parseJson(new TextDecoder().decode(requestBody)));
  const body = Object.fromEntries(entries.filter(([, value]) => value !== null));
  const api = text(prices.format);
  const model = parseModel(fields(fields(prices.models)[text(body.model)]));
  const limits = LIMIT_FIELDS.get(api)?.flatMap((name) => (name in body ? [body[name]] : []));
  const n = body.n ?? 1;
  if (!model || !limits || !isCount(n) || !limits.every(isCount)) return;
  const storesResponses = Boolean(prices.streamsPayMost);
  if (api === "responses" && !storesResponses && items(body.input).some(isReference)) return;

  const size = BigInt(requestBody.length);
  const limit = api === "embeddings" ? 0n : limits.map(BigInt).reduce(min, model.maxOutput);
  const outputBound = BigInt(n) * limit;
  let inputBound;
  try {
    inputBound = boundOnInput(model, api, body, size, storesResponses);
  } catch {
    // The body is nested too deeply.
    return;
  }
  const most = max(1n, worstPrice(model, inputBound, outputBound));

  const streams = body.stream === true;
  let share;
  if (model.prepayPercent === 100n || (streams && storesResponses)) {
    share = most;
  } else if (streams && prices.runningCounts && n === 1) {
    // The gateway can stop such a server at any event, so no share of the output is paid in advance.
    share = (worstPrice(model, inputBound, 0n) * model.prepayPercent) / 100n;
  } else {
    share = (most * model.prepayPercent) / 100n;
  }
  const estimate = priceOf(model, {
    input: size / 4n,
    cached: 0n,
    written: 0n,
    output: min(FIRST_OUTPUT_TOKENS, limit),
  });
  return { model, first: min(most, max(1n, max(estimate, share))), most, inputBound, outputBound };
}

function parseModel(row: Json): Model | undefined {
  const numbers = wholeFields(row, MODEL_FIELDS);
  return numbers && { ...numbers, imageTokens: whole(row.imageTokens) };
}

/** Undefined unless each of these fields is a whole number. */
function wholeFields<Name extends string>(body: Json, names: readonly Name[]): Record<Name, bigint> | undefined {
  const entries = names.map((name) => [name, whole(body[name])]);
  return entries.every(([, number]) => number !== undefined) ? Object.fromEntries(entries) : undefined;
}

function isReference(item: Json): boolean {
  return item.type === "item_reference" || (item.type == null && item.role == null && "id" in item);
}

function isCount(value: unknown): value is number {
  return Number.isInteger(value) && (value as number) > 0;
}

function priceOf(model: Model, usage: Usage): bigint {
  const millionths = TOKEN_KINDS.reduce((sum, kind) => sum + model[kind] * usage[kind], 0n);
  return withFee(model, millionths);
}

/** The price if all of the input is of the dearest kind. */
function worstPrice(model: Model, inputTokens: bigint, outputTokens: bigint): bigint {
  const dearest = max(model.input, max(model.cached, model.written));
  return withFee(model, dearest * inputTokens + model.output * outputTokens);
}

function withFee(model: Model, millionths: bigint): bigint {
  return model.fee + (millionths + MILLION - 1n) / MILLION;
}

function boundOnInput(model: Model, api: string, body: Json, size: bigint, storesResponses: boolean): bigint {
  const prompt = api === "chat" || api === "messages" ? body.messages : body.input;
  const prompts = api === "embeddings" && Array.isArray(prompt) ? Math.max(1, prompt.length) : 1;
  const byContext = BigInt(prompts) * model.context;
  if (REFERENCE_FIELDS.some((name) => name in body)) return byContext;

  /** The most tokens that a part has beyond its bytes. It is infinite if nothing bounds them, as for a file. */
  function beyondBytes(part: unknown, isMessage = false): number {
    if (Array.isArray(part)) return sum(part.map((item) => beyondBytes(item, isMessage)));
    if (!isObject(part)) return 0;
    if (part.audio != null || part.uuid != null) return Infinity;
    if (IMAGE_PARTS.includes(text(part.type))) return Number(model.imageTokens ?? Infinity);
    if (!TEXT_PARTS.includes(text(part.type)) && !(part.type == null && isMessage && "role" in part)) return Infinity;
    const isStored = storesResponses && part.type === "reasoning" && part.encrypted_content == null;
    // A shell's output is records of text, which have no `type`.
    const nested = [part.content, part.type === "shell_call_output" ? null : part.output];
    return (isStored ? Number(model.maxOutput) : 0) + beyondBytes(nested) + toolsSize(part.tools);
  }

  const beyond = beyondBytes(prompt, true) + beyondBytes(body.system) + toolsSize(body.tools);
  return beyond === Infinity ? byContext : min(byContext, size + model.templateTokens + BigInt(beyond));
}

/** The most tokens that a list of tools becomes. */
function toolsSize(tools: unknown): number {
  return tools == null ? 0 : indentedSize(tools, 0) + filledIn(tools);
}

/** The most that a server adds to a list of tools. */
function filledIn(tools: unknown): number {
  const toOne = ({ type, tools }: Json) => {
    if (type === "namespace") return TOOL_BYTES + filledIn(tools);
    return type == null || type === "function" || type === "custom" ? TOOL_BYTES : BUILT_IN_TOOL_TOKENS;
  };
  return sum(items(tools).map(toOne));
}

/** At least the bytes of a value that a chat template writes out with an indent of four. */
function indentedSize(value: unknown, depth: number): number {
  const line = 4 * depth + 2;
  if (isObject(value)) {
    const sizes = Object.entries(value).map(
      ([key, item]) => Buffer.byteLength(key) + 4 + indentedSize(item, depth + 1),
    );
    return 2 * line + sum(sizes);
  }
  if (Array.isArray(value)) return 2 * line + sum(value.map((item) => indentedSize(item, depth + 1)));
  return line + (typeof value === "string" ? Buffer.byteLength(value) + 2 : 24);
}

function sum(numbers: number[]): number {
  return numbers.reduce((total, number) => total + number, 0);
}
