// The answers of a model in each API's format. A format turns an answer's text and usage into a whole body, or into the
// events that open, continue and close a stream. `usage` has the disjoint counts input, cached, written and output, and
// `reasoning`, which is a part of the output.

const data = (body) => `data: ${JSON.stringify(body)}\n\n`;
const named = (body) => `event: ${body.type}\n${data(body)}`;
const allInput = (usage) => usage.input + usage.cached + usage.written;

function chat(request) {
  const head = { id: "chatcmpl-1", created: 1, model: request.model };
  const { include_usage, continuous_usage_stats } = request.stream_options ?? {};
  const report = (usage) => ({
    prompt_tokens: allInput(usage),
    completion_tokens: usage.output,
    total_tokens: allInput(usage) + usage.output,
    prompt_tokens_details: { cached_tokens: usage.cached, cache_write_tokens: usage.written },
    completion_tokens_details: { reasoning_tokens: usage.reasoning },
  });
  const chunk = (choices, usage) => data({ ...head, object: "chat.completion.chunk", choices, usage });
  const delta = (delta, usage, finish_reason = null) =>
    chunk([{ index: 0, delta, finish_reason }], continuous_usage_stats ? report(usage) : undefined);
  return {
    whole(content, usage) {
      const choices = [{ index: 0, message: { role: "assistant", content }, finish_reason: "stop" }];
      return { ...head, object: "chat.completion", choices, usage: report(usage) };
    },
    open: (usage) => delta({ role: "assistant", content: "" }, usage),
    piece: (content, usage) => delta({ content }, usage),
    close: (_, usage) =>
      delta({}, usage, "stop") + (include_usage ? chunk([], report(usage)) : "") + "data: [DONE]\n\n",
  };
}

function responses(request) {
  let sequence_number = 0;
  const event = (type, body) => named({ type: `response.${type}`, sequence_number: sequence_number++, ...body });
  const head = { id: "resp_1", object: "response", created_at: 1, model: request.model };
  const place = { item_id: "msg_1", output_index: 0, content_index: 0 };
  const part = (text) => ({ type: "output_text", text, annotations: [] });
  const item = (status, content) => ({ id: "msg_1", type: "message", role: "assistant", status, content });
  const whole = (text, usage) => ({
    ...head,
    status: "completed",
    output: [item("completed", [part(text)])],
    usage: {
      input_tokens: allInput(usage),
      output_tokens: usage.output,
      total_tokens: allInput(usage) + usage.output,
      input_tokens_details: { cached_tokens: usage.cached, cache_write_tokens: usage.written },
      output_tokens_details: { reasoning_tokens: usage.reasoning },
    },
  });
  return {
    whole,
    open: () =>
      event("created", { response: { ...head, status: "in_progress", output: [] } }) +
      event("output_item.added", { output_index: 0, item: item("in_progress", []) }) +
      event("content_part.added", { ...place, part: part("") }),
    piece: (delta) => event("output_text.delta", { ...place, delta, logprobs: [] }),
    close: (text, usage) =>
      event("output_text.done", { ...place, text, logprobs: [] }) +
      event("content_part.done", { ...place, part: part(text) }) +
      event("output_item.done", { output_index: 0, item: item("completed", [part(text)]) }) +
      event("completed", { response: whole(text, usage) }),
  };
}

function messages(request) {
  const message = (content, stop_reason, usage) => ({
    id: "msg_1",
    type: "message",
    role: "assistant",
    model: request.model,
    content,
    stop_reason,
    stop_sequence: null,
    usage: {
      input_tokens: usage.input,
      cache_read_input_tokens: usage.cached,
      cache_creation_input_tokens: usage.written,
      output_tokens: usage.output,
    },
  });
  const ending = { stop_reason: "end_turn", stop_sequence: null };
  return {
    whole: (text, usage) => message([{ type: "text", text }], "end_turn", usage),
    open: (usage) =>
      named({ type: "message_start", message: message([], null, { ...usage, output: 1 }) }) +
      named({ type: "content_block_start", index: 0, content_block: { type: "text", text: "" } }),
    piece: (text) => named({ type: "content_block_delta", index: 0, delta: { type: "text_delta", text } }),
    close: (_, usage) =>
      named({ type: "content_block_stop", index: 0 }) +
      named({ type: "message_delta", delta: ending, usage: { output_tokens: usage.output } }) +
      named({ type: "message_stop" }),
  };
}

export const FORMATS = { "/v1/chat/completions": chat, "/v1/responses": responses, "/v1/messages": messages };
