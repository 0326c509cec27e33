//! Which tools a request may offer the model.
//!
//! A tool that the server runs, such as web search, adds input and fees during the call. So only
//! those that the client runs are sold.

use serde_json::{Value, value::RawValue};

use super::{BadRequest, as_text};

/// The types of tool that the client always runs.
const CLIENT_TOOLS: [&str; 6] =
    ["function", "custom", "apply_patch", "local_shell", "computer", "computer_use_preview"];
/// Anthropic's, each of which ends with the date of its version.
const DATED_CLIENT_TOOLS: [&str; 4] = ["bash_", "text_editor_", "computer_", "memory_"];

/// Refuses any tool that the server would run, unless it `is_dropped`. Returns the list without
/// those, if it has any.
pub fn check(
    tools: &Value,
    text: &RawValue,
    is_dropped: impl Fn(&Value) -> bool,
) -> Result<Option<Box<RawValue>>, BadRequest> {
    let tools = tools.as_array().ok_or_else(invalid)?;
    let texts: Vec<&RawValue> = serde_json::from_str(text.get()).map_err(|_| invalid())?;
    let mut kept = Vec::new();
    for (tool, text) in tools.iter().zip(texts) {
        match check_one(tool) {
            Ok(()) => kept.push(text),
            Err(BadRequest::UnpricedTool(_)) if is_dropped(tool) => {}
            Err(error) => return Err(error),
        }
    }
    (kept.len() < tools.len()).then(|| as_text(&kept)).transpose()
}

/// Whether this is the search with no access to the web that Codex offers unasked in every request.
pub fn is_offline_search(tool: &Value) -> bool {
    tool["type"] == "web_search" && tool["external_web_access"] == false
}

pub fn check_one(tool: &Value) -> Result<(), BadRequest> {
    let kind = tool.as_object().ok_or_else(invalid)?.get("type").unwrap_or(&Value::Null);
    let is_the_clients = match kind.as_str() {
        None => kind.is_null(),
        Some("namespace") => {
            return tool["tools"].as_array().ok_or_else(invalid)?.iter().try_for_each(check_one);
        }
        Some("shell") => tool["environment"].is_null() || tool["environment"]["type"] == "local",
        Some("tool_search") => tool["execution"] == "client",
        Some(name) => {
            let undated = name.trim_end_matches(|it: char| it.is_ascii_digit());
            CLIENT_TOOLS.contains(&name) || DATED_CLIENT_TOOLS.contains(&undated)
        }
    };
    if is_the_clients { Ok(()) } else { Err(BadRequest::UnpricedTool(kind.to_string())) }
}

fn invalid() -> BadRequest {
    BadRequest::Invalid("`tools` must be a list of objects".into())
}
