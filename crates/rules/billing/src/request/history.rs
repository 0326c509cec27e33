//! Makes a conversation in the Responses format work at a server that has stored none of it.

use serde_json::{Map, Value, value::RawValue};

use super::{BadRequest, RawFields, as_text};

const ENCRYPTED_REASONING: &str = "reasoning.encrypted_content";

/// The `include` that has the server give its reasoning out in a form that the client can send back.
/// A model that does not reason may refuse that, so the request must show that this one does.
pub fn include(fields: &Map<String, Value>) -> Option<Value> {
    let items = fields.get("input").and_then(Value::as_array);
    let reasons = fields.contains_key("reasoning") || items.into_iter().flatten().any(is_reasoning);
    let mut include =
        fields.get("include").map_or(Some(Vec::new()), |it| it.as_array().cloned())?;
    if !reasons || include.iter().any(|it| it == ENCRYPTED_REASONING) {
        return None;
    }
    include.push(ENCRYPTED_REASONING.into());
    Some(include.into())
}

/// Refuses a reference to a stored item. Returns the input without any reasoning of which only the
/// id is left, if it has such: the server would look that up and fail, and the model can do without.
pub fn without_references(
    input: &Value,
    text: &RawValue,
) -> Result<Option<Box<RawValue>>, BadRequest> {
    let Some(items) = input.as_array() else { return Ok(None) };
    if items.iter().any(is_reference) {
        return Err(BadRequest::NotStored);
    }
    if !items.iter().any(is_lost_reasoning) {
        return Ok(None);
    }
    let texts: Vec<RawFields> = serde_json::from_str(text.get())
        .map_err(|_| BadRequest::Invalid("`input` must be a text or a list of objects".into()))?;
    let mut kept = Vec::new();
    for (item, mut text) in items.iter().zip(texts).filter(|(it, _)| !is_lost_reasoning(it)) {
        // By its id, the server would demand the reasoning that came before such an item.
        if ["message", "function_call", "custom_tool_call"].iter().any(|it| item["type"] == *it)
            || item["type"].is_null()
        {
            text.remove("id");
        }
        kept.push(text);
    }
    as_text(&kept).map(Some)
}

pub fn is_reference(item: &Value) -> bool {
    let has_only_an_id =
        item["type"].is_null() && item["role"].is_null() && item.get("id").is_some();
    item["type"] == "item_reference" || has_only_an_id
}

fn is_reasoning(item: &Value) -> bool {
    item["type"] == "reasoning"
}

fn is_lost_reasoning(item: &Value) -> bool {
    is_reasoning(item) && item["encrypted_content"].is_null() && item["content"][0].is_null()
}
