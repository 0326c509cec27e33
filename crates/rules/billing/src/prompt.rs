//! Bounds the tokens of a prompt without counting them.
//!
//! Wallets work out the same bound, so it follows the pseudocode in `docs/x402.md` exactly.

use serde_json::{Map, Value};

use super::{Format, Model, json::TextSize};

/// The kinds of part that become no more tokens than they have bytes. That holds for encrypted
/// reasoning too, since its base64 is longer than the text within.
const TEXT_PARTS: &str = "text input_text output_text refusal message search_result \
    thinking redacted_thinking reasoning reasoning_text compaction tool_use tool_result \
    function_call function_call_output custom_tool_call custom_tool_call_output \
    apply_patch_call apply_patch_call_output local_shell_call local_shell_call_output \
    shell_call shell_call_output computer_call computer_call_output tool_search_call tool_search_output";
const IMAGE_PARTS: [&str; 4] = ["image_url", "input_image", "image", "computer_screenshot"];
/// Fields that make the server add stored text to the prompt.
const REFERENCE_FIELDS: [&str; 3] = ["previous_response_id", "conversation", "prompt"];
/// The most bytes that a number, `true`, `false` or `null` takes when it is written out.
const SCALAR_BYTES: u64 = 24;
/// The most bytes that a server and its template add to one tool, by filling in what it leaves out.
const TOOL_BYTES: u64 = 256;
/// The most tokens in the schema and the instructions that a server has for a tool of its own design.
const BUILT_IN_TOOL_TOKENS: u64 = 4096;

/// The most tokens that a request's prompt can become. A token has at least one byte, so text is
/// bounded by its size. Anything else is bounded only by the model's context.
pub fn input_bound(
    model: &Model,
    format: Format,
    stores_responses: bool,
    body: &Map<String, Value>,
    bytes: u64,
) -> u64 {
    let field = |name| body.get(name).unwrap_or(&Value::Null);
    let prompt = field(format.prompt_field());
    let prompts = match prompt {
        Value::Array(prompts) if format == Format::Embeddings => prompts.len().max(1) as u64,
        _ => 1,
    };
    let context = model.context.get().saturating_mul(prompts);
    if REFERENCE_FIELDS.iter().any(|&name| body.contains_key(name)) {
        return context;
    }
    let allowance = Allowance {
        image: model.image_tokens.unwrap_or(u64::MAX),
        stored_reasoning: if stores_responses { model.max_output.get() } else { 0 },
    };
    let parts = [allowance.of(prompt, true), allowance.of(field("system"), false)];
    sum([bytes, tools_size(field("tools")), model.template_tokens, sum(parts)]).min(context)
}

fn sum(tokens: impl IntoIterator<Item = u64>) -> u64 {
    tokens.into_iter().fold(0, u64::saturating_add)
}

/// About the size of a request as compact JSON, without its images, files and sounds. Their bytes
/// say nothing of their tokens, so only this size gives an estimate of the input.
pub fn text_size(format: Format, body: &Map<String, Value>) -> u64 {
    size_of_members(body, |name| name == format.prompt_field() || name == "system")
}

/// The words in a prompt's messages, which are the fewest tokens that it can become.
pub fn words(format: Format, body: &Map<String, Value>) -> u64 {
    fn of(part: &Value) -> u64 {
        match part {
            Value::String(text) => TextSize::of(text).words,
            Value::Array(parts) => parts.iter().map(of).sum(),
            // Servers leave out the reasoning of earlier turns.
            Value::Object(_) if part["type"] != "reasoning" => {
                ["content", "output", "text"].iter().map(|name| of(&part[name])).sum()
            }
            _ => 0,
        }
    }
    [format.prompt_field(), "system"].iter().filter_map(|name| body.get(*name)).map(of).sum()
}

/// `has_parts` says which members hold the parts of a prompt.
fn size_of_members(members: &Map<String, Value>, has_parts: impl Fn(&str) -> bool) -> u64 {
    let size = |(name, value): (&String, _)| name.len() as u64 + 4 + size(value, has_parts(name));
    1 + members.iter().map(size).sum::<u64>()
}

fn size(value: &Value, is_part: bool) -> u64 {
    match value {
        Value::Object(part) if is_part && !is_text(part, true) => 0,
        Value::Object(members) => size_of_members(members, |name| {
            is_part && ["content", "output", "audio"].contains(&name)
        }),
        Value::Array(items) => 1 + items.iter().map(|it| 1 + size(it, is_part)).sum::<u64>(),
        Value::String(text) => text.len() as u64 + 2,
        // As many as `true` has.
        _ => 4,
    }
}

fn is_text(part: &Map<String, Value>, is_message: bool) -> bool {
    match part.get("type").unwrap_or(&Value::Null) {
        Value::String(kind) => TEXT_PARTS.split(' ').any(|it| it == kind),
        Value::Null => is_message && part.contains_key("role"),
        _ => false,
    }
}

pub(super) fn is_image(part: &Map<String, Value>) -> bool {
    part.get("type").and_then(Value::as_str).is_some_and(|kind| IMAGE_PARTS.contains(&kind))
}

/// The most tokens of each kind of part whose bytes do not bound them.
struct Allowance {
    image: u64,
    stored_reasoning: u64,
}

impl Allowance {
    /// The most tokens that a part has beyond its bytes. It is `u64::MAX` if nothing bounds them.
    fn of(&self, part: &Value, is_message: bool) -> u64 {
        let members = match part {
            Value::Array(items) => return sum(items.iter().map(|it| self.of(it, is_message))),
            Value::Object(members) => members,
            _ => return 0,
        };
        // vLLM takes a part with a `uuid` for media, whatever its `type` says.
        if !part["audio"].is_null() || !part["uuid"].is_null() {
            return u64::MAX;
        }
        if is_image(members) {
            return self.image;
        }
        if !is_text(members, is_message) {
            return u64::MAX;
        }
        let is_stored = part["type"] == "reasoning" && part["encrypted_content"].is_null();
        // A shell's output is records of text, which have no `type`.
        let has_parts_as_output = part["type"] != "shell_call_output";
        sum([
            if is_stored { self.stored_reasoning } else { 0 },
            if has_parts_as_output { self.of(&part["output"], false) } else { 0 },
            self.of(&part["content"], false),
            tools_size(&part["tools"]),
        ])
    }
}

/// The most tokens that a list of tools becomes.
fn tools_size(tools: &Value) -> u64 {
    if tools.is_null() { 0 } else { indented_size(tools, 0) + filled_in(tools) }
}

/// The most that a server adds to a list of tools.
fn filled_in(tools: &Value) -> u64 {
    sum(tools.as_array().into_iter().flatten().map(|tool| match tool["type"].as_str() {
        None | Some("function" | "custom") => TOOL_BYTES,
        Some("namespace") => TOOL_BYTES + filled_in(&tool["tools"]),
        Some(_) => BUILT_IN_TOOL_TOKENS,
    }))
}

/// At least the bytes of a value when it is written with an indent of four, as chat templates write
/// tools. Indentation grows with the square of the depth, so a small schema can be a long prompt.
fn indented_size(value: &Value, depth: u64) -> u64 {
    let line = 4 * depth + 2;
    let nested = |item| indented_size(item, depth + 1);
    match value {
        Value::Object(entries) => {
            let entries = entries.iter().map(|(key, item)| key.len() as u64 + 4 + nested(item));
            2 * line + entries.sum::<u64>()
        }
        Value::Array(items) => 2 * line + items.iter().map(nested).sum::<u64>(),
        Value::String(text) => line + text.len() as u64 + 2,
        _ => line + SCALAR_BYTES,
    }
}

#[cfg(test)]
mod tests {
    use serde::Serialize;
    use serde_json::json;

    use super::*;

    #[test]
    fn the_size_of_text_leaves_out_media_wherever_they_stand() {
        let data = "A".repeat(10_000);
        let image = json!({"type": "image", "source": {"type": "base64", "data": data}});
        let result = json!({"type": "tool_result", "content": [image]});
        let file = json!({"type": "file", "file": {"file_data": data}});
        let text = json!({"type": "text", "text": "a".repeat(1000)});
        let message = json!({"role": "user", "content": [text, image, result, file]});
        let body = json!({"messages": [message], "system": [image]});
        assert!((1000..1200).contains(&text_size(Format::Messages, body.as_object().unwrap())));
    }

    #[test]
    fn the_indented_size_is_never_below_the_real_one() {
        let deep = (0..40).fold(json!(0), |inner, _| json!([inner]));
        let wide = json!({"a": [1e300, -1, null, {}, []], "b": {"c": "héllo", "d": true}});
        for value in [deep, wide, json!([])] {
            let mut written = Vec::new();
            let indent = serde_json::ser::PrettyFormatter::with_indent(b"    ");
            value
                .serialize(&mut serde_json::Serializer::with_formatter(&mut written, indent))
                .unwrap();
            assert!(indented_size(&value, 0) >= written.len() as u64, "{value}");
        }
    }
}
