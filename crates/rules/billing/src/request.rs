//! Checks a model request against an allow-list, and writes it anew for the server.

mod history;
mod limits;
mod pricing;
mod tools;

use std::{collections::BTreeMap, sync::Arc};

use serde::Serialize;
use serde_json::{
    Map, Value, json,
    value::{RawValue, to_raw_value},
};
use sha2::{Digest, Sha256};

use self::pricing::{Measures, Pricing};
pub use self::pricing::{PriceTable, Priced};
use super::{Format, Model, Quote, Server, json::Unambiguous, prompt, server::RunningCounts};

/// The headers that always pass to the model server. Others are dropped, unless the model allows them.
const PLAIN_HEADERS: [&str; 5] =
    ["user-agent", "anthropic-version", "x-request-id", "traceparent", "tracestate"];
/// The `anthropic-beta` features that change no price, without their dates. Stock clients and coding
/// agents turn many of them on by default. Any tool or field that one brings is checked by itself.
const FREE_BETAS: &str = "adaptive-thinking- advanced-tool-use- claude-code- computer-use- \
    context-management- effort- extended-cache-ttl- fine-grained-tool-streaming- \
    interleaved-thinking- output-128k- prompt-caching- redact-thinking- structured-outputs- \
    token-counting- token-efficient-tools- tool-examples-";
/// Fields that work only if the server stores its responses.
const STORAGE_FIELDS: [&str; 2] = ["previous_response_id", "conversation"];

/// Why a request is refused before its payment is looked at. The payer's text is cut to 64 characters.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadRequest {
    #[error("the model `{0:.64}` has no price here: choose from {1}")]
    UnpricedModel(String, String),
    #[error("the field `{0:.64}` is not accepted here, since it could change what the call costs")]
    UnknownField(String),
    #[error(
        "a tool of type {0:.64} has no price here: only tools that you run yourself are accepted"
    )]
    UnpricedTool(String),
    #[error("the header `anthropic-beta: {0:.64}` has no price here")]
    UnpricedHeader(String),
    #[error(
        "`input` names an earlier item by its id, and nothing is stored here: set `store: false` \
         in your client, so that it sends each item whole"
    )]
    NotStored,
    #[error("{0}")]
    Invalid(String),
}

impl BadRequest {
    pub fn code(&self) -> &'static str {
        match self {
            Self::UnpricedModel(..) => "unpriced_model",
            Self::UnknownField(_) => "unknown_field",
            Self::UnpricedTool(_) => "unpriced_tool",
            Self::UnpricedHeader(_) => "unpriced_header",
            Self::NotStored => "not_stored",
            Self::Invalid(_) => "invalid_request",
        }
    }
}

/// The models that one route sells, in one format.
#[derive(Debug)]
pub struct Endpoint {
    server: Server,
    pub format: Format,
    models: BTreeMap<String, Arc<Model>>,
    /// Whether the server stores responses. A stream gives out its id first, and a later call could
    /// then use the whole answer as its context. So such a stream pays its most at the start.
    stores_responses: bool,
    /// Whether the route only counts the tokens of a prompt.
    only_counts: bool,
    table: Value,
}

/// A request that was accepted, and everything that billing needs to know of it.
#[derive(Clone, Debug)]
pub struct Call {
    pub model: Arc<Model>,
    pub format: Format,
    pub quote: Quote,
    pub streams: bool,
    /// The size of the request without its images, files and sounds.
    pub(super) text_bytes: u64,
    /// The fewest tokens that the prompt can become. It is counted only for a stream.
    pub(super) least_input: u64,
    /// How many answers were asked for.
    pub(super) answers: u64,
    pub(super) running_counts: Option<RunningCounts>,
    pub(super) counts_input_at_start: bool,
    /// Whether the client itself asked for the event that reports a chat stream's usage.
    pub(super) wants_usage: bool,
}

/// A request's fields as they were written. Keeping their text keeps the order of nested keys,
/// which a model's output follows, and numbers of any precision.
type RawFields<'a> = BTreeMap<String, &'a RawValue>;
/// The fields that the gateway writes in place of the client's.
type Edits = Vec<(&'static str, Box<RawValue>)>;

impl Endpoint {
    pub fn new(server: Server, format: Format, models: &[Model]) -> Self {
        let on_sale =
            models.iter().filter(|it| format == Format::Embeddings || it.generates_text());
        let models: BTreeMap<_, _> =
            on_sale.map(|it| (it.name.clone(), Arc::new(it.clone()))).collect();
        let needs_storage = |model: &Arc<Model>| STORAGE_FIELDS.iter().any(|it| model.allows(it));
        let stores_responses = format == Format::Responses && models.values().any(needs_storage);
        let rows: Map<_, _> =
            models.iter().map(|(name, it)| (name.clone(), it.table_row())).collect();
        let mut table = json!({
            "format": format,
            "runningCounts": server.running_counts(format).is_some(),
            "streamsPayMost": stores_responses,
            "models": rows,
        });
        // The id is a digest, so that instances with the same prices agree on it.
        table["id"] = hex::encode(&Sha256::digest(table.to_string())[..8]).into();
        Self { server, format, models, stores_responses, only_counts: false, table }
    }

    /// The same models at the format's path for counting tokens, where a request gets no limit.
    pub fn only_counting(self) -> Self {
        Self { only_counts: true, ..self }
    }

    pub fn is_empty(&self) -> bool {
        self.models.is_empty()
    }

    /// The price table that a 402 gives to wallets.
    pub fn table(&self) -> &Value {
        &self.table
    }

    pub fn prices_id(&self) -> &str {
        self.table["id"].as_str().expect("the table was given an id")
    }

    /// Checks a request's body. Returns the call, and the body to send to the server.
    pub fn check(&self, body: &[u8]) -> Result<(Call, Vec<u8>), BadRequest> {
        let (raw, fields) = parse(body)?;
        let model = self.model_of(&fields)?;
        let is_accepted = |name, value| self.format.knows(name, value) || model.allows(name);
        if let Some((name, _)) = fields.iter().find(|(name, value)| !is_accepted(name, value)) {
            return Err(BadRequest::UnknownField(name.clone()));
        }
        let mut edits = self.check_context(&model, &raw, &fields)?;
        check_messages(fields.get(self.format.prompt_field()))?;

        let running_counts = self.server.running_counts(self.format);
        let pricing = Pricing {
            format: self.format,
            running_counts: running_counts.is_some(),
            streams_pay_most: self.stores_responses,
        };
        let body_bytes = body.len() as u64;
        let Measures { quote, streams, answers, asked, limit, is_counted } =
            pricing.measure(&model, &fields, body_bytes)?;
        let call = Call {
            quote,
            model,
            format: self.format,
            streams,
            text_bytes: prompt::text_size(self.format, &fields).min(body_bytes),
            least_input: if streams { prompt::words(self.format, &fields) } else { 0 },
            answers,
            running_counts: running_counts.filter(|_| is_counted),
            counts_input_at_start: self.server.counts_input_at_start(),
            wants_usage: fields.get("stream_options").is_some_and(|it| it["include_usage"] == true),
        };
        if !self.only_counts {
            edits.extend(self.limit_output(&call, &fields, asked, limit)?);
            edits.extend(self.ask_for_reports(&call, &fields)?);
        }
        Ok((call, self.rewrite(raw, &edits)))
    }

    /// The model that a request names. Nothing else of it is checked.
    pub fn model_in(&self, body: &[u8]) -> Result<Arc<Model>, BadRequest> {
        self.model_of(&parse(body)?.1)
    }

    /// Checks a request's tools and its history, and leaves out what the server must not get.
    fn check_context(
        &self,
        model: &Model,
        raw: &RawFields,
        fields: &Map<String, Value>,
    ) -> Result<Edits, BadRequest> {
        let mut edits = Edits::new();
        let is_dropped = |tool: &Value| {
            self.server.ignores_hosted_tools(self.format)
                || tools::is_offline_search(tool)
                || model.drop_tools.iter().any(|kind| tool["type"] == **kind)
        };
        if let Some(list) = fields.get("tools") {
            edits.extend(tools::check(list, raw["tools"], is_dropped)?.map(|it| ("tools", it)));
        }
        // The result of a search for tools brings further ones.
        let items = fields.get("input").and_then(Value::as_array).into_iter().flatten();
        items
            .filter_map(|item| item["tools"].as_array())
            .flatten()
            .try_for_each(tools::check_one)?;
        if let Some(input) = fields.get("input").filter(|_| self.forbids_storage()) {
            edits.extend(history::without_references(input, raw["input"])?.map(|it| ("input", it)));
        }
        Ok(edits)
    }

    fn forbids_storage(&self) -> bool {
        self.format == Format::Responses && !self.stores_responses
    }

    fn model_of(&self, fields: &Map<String, Value>) -> Result<Arc<Model>, BadRequest> {
        let Some(Value::String(name)) = fields.get("model") else {
            return Err(BadRequest::Invalid("`model` must name a model".into()));
        };
        self.models.get(name).cloned().ok_or_else(|| {
            let names: Vec<&str> = self.models.keys().map(String::as_str).collect();
            BadRequest::UnpricedModel(name.clone(), names.join(", "))
        })
    }

    /// Gives the server one limit, of at most `limit`. The client's own was `asked`.
    fn limit_output(
        &self,
        call: &Call,
        fields: &Map<String, Value>,
        asked: Option<u64>,
        mut limit: u64,
    ) -> Result<Edits, BadRequest> {
        let Some(name) = self.server.limit_field(self.format) else { return Ok(Edits::new()) };
        if asked.is_none() && self.server.needs_room_for_limit() {
            limit = limit.min(limits::room_beside_prompt(call));
        }
        let thinking = fields.get("thinking").unwrap_or(&Value::Null);
        let thinking = limits::lowered_thinking(thinking, asked, limit)?;
        let mut edits = vec![(name, as_text(&limit)?)];
        edits.extend(thinking.as_ref().map(as_text).transpose()?.map(|it| ("thinking", it)));
        Ok(edits)
    }

    /// Asks the server for its usage, and to give its reasoning out in place of storing it.
    fn ask_for_reports(
        &self,
        call: &Call,
        fields: &Map<String, Value>,
    ) -> Result<Edits, BadRequest> {
        let mut ours = Vec::new();
        if self.forbids_storage() {
            ours.push(("store", json!(false)));
            ours.extend(history::include(fields).map(|it| ("include", it)));
        }
        if self.format == Format::Chat && call.streams {
            let mut options = json!({"include_usage": true});
            match call.running_counts {
                Some(RunningCounts::ContinuousUsage) => {
                    options["continuous_usage_stats"] = true.into()
                }
                Some(RunningCounts::Timings) => ours.push(("timings_per_token", json!(true))),
                None => {}
            }
            ours.push(("stream_options", options));
        }
        ours.into_iter().map(|(name, value)| Ok((name, as_text(&value)?))).collect()
    }

    /// Writes the body with each field once.
    fn rewrite(&self, mut raw: RawFields, edits: &Edits) -> Vec<u8> {
        for name in self.format.limit_fields().iter().chain(&["stream_options"]) {
            raw.remove(*name);
        }
        let mut all: BTreeMap<&str, &RawValue> =
            raw.iter().map(|(name, it)| (&**name, *it)).collect();
        all.extend(edits.iter().map(|(name, value)| (*name, &**value)));
        serde_json::to_vec(&all).expect("keys are strings")
    }
}

impl Call {
    /// Whether one of the client's headers goes on to the server. `name` is in lower case.
    pub fn forwards_header(&self, name: &str, value: &[u8]) -> Result<bool, BadRequest> {
        let is_allowed = self.model.allow_headers.iter().any(|it| it.eq_ignore_ascii_case(name));
        if is_allowed || name != "anthropic-beta" {
            return Ok(is_allowed || PLAIN_HEADERS.contains(&name));
        }
        // Dropping a feature in silence would change the answer, so one with no price is refused.
        for feature in String::from_utf8_lossy(value).split(',').map(str::trim) {
            let mut accepted =
                FREE_BETAS.split(' ').chain(self.model.allow_betas.iter().map(|it| &**it));
            if !feature.is_empty() && !accepted.any(|free| feature.starts_with(free)) {
                return Err(BadRequest::UnpricedHeader(feature.into()));
            }
        }
        Ok(true)
    }
}

/// Reads a body's fields both as text and as values. A field that is `null` counts as absent.
fn parse(body: &[u8]) -> Result<(RawFields<'_>, Map<String, Value>), BadRequest> {
    let mut raw: RawFields = serde_json::from_slice(body).map_err(|error| {
        BadRequest::Invalid(format!("the body must be a JSON object: {:.200}", error.to_string()))
    })?;
    raw.retain(|_, value| value.get() != "null");
    let mut fields = Map::new();
    for (name, value) in &raw {
        let Unambiguous(value) = serde_json::from_str(value.get())
            .map_err(|error| BadRequest::Invalid(format!("`{name:.64}` is not valid: {error}")))?;
        fields.insert(name.clone(), value);
    }
    Ok((raw, fields))
}

fn positive_number(fields: &Map<String, Value>, name: &str) -> Result<Option<u64>, BadRequest> {
    match fields.get(name).map(Value::as_u64) {
        None => Ok(None),
        Some(Some(number @ 1..)) => Ok(Some(number)),
        Some(_) => Err(BadRequest::Invalid(format!("`{name}` must be a whole number above 0"))),
    }
}

/// Refuses a message that calls itself an image. The bound would count it as one, while a server
/// goes by its `role` and its `content`.
fn check_messages(prompt: Option<&Value>) -> Result<(), BadRequest> {
    let items = prompt.and_then(Value::as_array).into_iter().flatten();
    let is_message =
        |it: &Map<_, _>| ["role", "content", "output"].iter().any(|&key| it.contains_key(key));
    if items.filter_map(Value::as_object).any(|it| prompt::is_image(it) && is_message(it)) {
        return Err(BadRequest::Invalid("a message's `type` may not be that of an image".into()));
    }
    Ok(())
}

fn as_text(value: &impl Serialize) -> Result<Box<RawValue>, BadRequest> {
    to_raw_value(value)
        .map_err(|error| BadRequest::Invalid(format!("the body is not valid: {error}")))
}

#[cfg(test)]
mod tests;
