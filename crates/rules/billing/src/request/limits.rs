//! Keeps the gateway's limit on output from spoiling a request that the server would have taken.

use serde_json::Value;

use super::BadRequest;
use crate::{BYTES_PER_TOKEN, Call};

/// Anthropic refuses a lower budget for thinking.
const LEAST_BUDGET: u64 = 1024;

/// The limit to send for a client that named none, to a server which refuses one that does not fit
/// into the context beside the prompt.
///
/// The prompt's tokens are not known. What its bound leaves is sure to fit, but that is some four
/// times too high and would cut answers short. So the answer also gets half of what an estimate
/// leaves, and never so little that the payer would buy its prompt for no answer.
pub fn room_beside_prompt(call: &Call) -> u64 {
    let context = call.model.context.get();
    let sure = context.saturating_sub(call.quote.input_bound);
    let likely = context.saturating_sub(call.text_bytes / BYTES_PER_TOKEN) / 2;
    sure.max(likely).max(context.div_ceil(16))
}

/// The `thinking` to send, if its budget was below the limit that was `asked` for and is not below
/// ours. The budget then becomes half of `limit`, which leaves the other half for the answer.
pub fn lowered_thinking(
    thinking: &Value,
    asked: Option<u64>,
    limit: u64,
) -> Result<Option<Value>, BadRequest> {
    let spoiled = limit..asked.unwrap_or(u64::MAX);
    if !thinking["budget_tokens"].as_u64().is_some_and(|budget| spoiled.contains(&budget)) {
        return Ok(None);
    }
    if limit <= LEAST_BUDGET {
        return Err(BadRequest::Invalid(format!(
            "an answer has at most {limit} tokens here, which leaves no room for `thinking`"
        )));
    }
    let mut thinking = thinking.clone();
    thinking["budget_tokens"] = (limit / 2).max(LEAST_BUDGET).into();
    Ok(Some(thinking))
}
