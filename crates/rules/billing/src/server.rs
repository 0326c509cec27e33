//! The API formats, and everything that differs between kinds of model server.

use serde::{Deserialize, Serialize};
use serde_json::Value;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Format {
    /// OpenAI's chat completions.
    Chat,
    /// OpenAI's Responses.
    Responses,
    /// Anthropic's Messages.
    Messages,
    /// OpenAI's embeddings.
    Embeddings,
}

/// The fields that every format which generates text may have.
const COMMON_FIELDS: &str = "model stream temperature top_p top_k tools tool_choice metadata";
const OPENAI_FIELDS: &str = "user store prompt_cache_key prompt_cache_retention safety_identifier \
    parallel_tool_calls stream_options top_logprobs";
const CHAT_FIELDS: &str = "messages max_tokens max_completion_tokens n stop seed response_format \
    logit_bias logprobs frequency_penalty presence_penalty reasoning_effort verbosity";
const RESPONSES_FIELDS: &str =
    "input instructions max_output_tokens text reasoning include truncation client_metadata";
const MESSAGES_FIELDS: &str =
    "messages system max_tokens stop_sequences thinking output_config cache_control";
const EMBEDDINGS_FIELDS: &str = "model input encoding_format dimensions user";

impl Format {
    pub fn path(self) -> &'static str {
        match self {
            Self::Chat => "/v1/chat/completions",
            Self::Responses => "/v1/responses",
            Self::Messages => "/v1/messages",
            Self::Embeddings => "/v1/embeddings",
        }
    }

    /// Where a server counts the tokens of a prompt, without calling the model.
    pub fn count_path(self) -> Option<&'static str> {
        match self {
            Self::Responses => Some("/v1/responses/input_tokens"),
            Self::Messages => Some("/v1/messages/count_tokens"),
            Self::Chat | Self::Embeddings => None,
        }
    }

    /// Whether a request may have this field. It is an allow-list, because servers keep adding
    /// fields that lift the limit on output, change the price, or change how usage is reported.
    pub(super) fn knows(self, field: &str, value: &Value) -> bool {
        if field == "service_tier" {
            return ["auto", "default", "standard_only"].iter().any(|usual| value == usual);
        }
        if (self, field) == (Self::Messages, "context_management") {
            // Clearing only shortens the prompt. Compacting runs the model, outside the usual counts.
            let clears =
                |edit: &Value| edit["type"].as_str().is_some_and(|it| it.starts_with("clear_"));
            let edits = &value["edits"];
            return edits.as_array().map_or(edits.is_null(), |edits| edits.iter().all(clears));
        }
        let lists: &[&str] = match self {
            Self::Chat => &[COMMON_FIELDS, OPENAI_FIELDS, CHAT_FIELDS],
            Self::Responses => &[COMMON_FIELDS, OPENAI_FIELDS, RESPONSES_FIELDS],
            Self::Messages => &[COMMON_FIELDS, MESSAGES_FIELDS],
            Self::Embeddings => &[EMBEDDINGS_FIELDS],
        };
        lists.iter().flat_map(|list| list.split(' ')).any(|known| known == field)
    }

    /// The fields in which a request can limit its output.
    pub(super) fn limit_fields(self) -> &'static [&'static str] {
        match self {
            Self::Chat => &["max_tokens", "max_completion_tokens"],
            Self::Responses => &["max_output_tokens"],
            Self::Messages => &["max_tokens"],
            Self::Embeddings => &[],
        }
    }

    pub(super) fn prompt_field(self) -> &'static str {
        match self {
            Self::Chat | Self::Messages => "messages",
            Self::Responses | Self::Embeddings => "input",
        }
    }
}

/// The kind of model server behind the gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Server {
    #[serde(rename = "llama.cpp")]
    LlamaCpp,
    Vllm,
    Sglang,
    Ollama,
    Tgi,
    OpenAi,
    Anthropic,
    /// Any other server that reports usage. Nothing more is assumed of it.
    Generic,
}

/// How a server is asked to put the usage so far into each event of a chat stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RunningCounts {
    /// `timings_per_token` adds `timings` to each event.
    Timings,
    /// `stream_options.continuous_usage_stats` adds `usage` to each event.
    ContinuousUsage,
}

impl Server {
    pub fn formats(self) -> &'static [Format] {
        use Format::{Chat, Embeddings, Messages, Responses};
        match self {
            Self::Tgi => &[Chat],
            Self::OpenAi => &[Chat, Responses, Embeddings],
            Self::Anthropic => &[Messages],
            Self::LlamaCpp | Self::Vllm | Self::Sglang | Self::Ollama | Self::Generic => {
                &[Chat, Responses, Messages, Embeddings]
            }
        }
    }

    pub(super) fn running_counts(self, format: Format) -> Option<RunningCounts> {
        match (self, format) {
            (Self::LlamaCpp, Format::Chat) => Some(RunningCounts::Timings),
            (Self::Vllm | Self::Sglang, Format::Chat) => Some(RunningCounts::ContinuousUsage),
            _ => None,
        }
    }

    /// The one field in which the gateway sends the limit. OpenAI's newer models reject
    /// `max_tokens`, and Ollama ignores `max_completion_tokens`.
    pub(super) fn limit_field(self, format: Format) -> Option<&'static str> {
        match (self, format) {
            (Self::OpenAi, Format::Chat) => Some("max_completion_tokens"),
            _ => format.limit_fields().first().copied(),
        }
    }

    /// Whether it may refuse a limit that does not fit into the context beside the prompt.
    pub(super) fn needs_room_for_limit(self) -> bool {
        !matches!(self, Self::LlamaCpp | Self::Ollama)
    }

    /// llama.cpp runs no tools, and passes over those of a Responses request that it would have to.
    pub(super) fn ignores_hosted_tools(self, format: Format) -> bool {
        (self, format) == (Self::LlamaCpp, Format::Responses)
    }

    /// Whether the input count in `message_start` is known to be exact. Ollama's is an estimate.
    pub(super) fn counts_input_at_start(self) -> bool {
        matches!(self, Self::LlamaCpp | Self::Vllm | Self::Anthropic)
    }

    /// With `n` above 1, llama.cpp reports the tokens of only one of the answers.
    pub fn reports_every_choice(self) -> bool {
        self != Self::LlamaCpp
    }

    /// llama.cpp answers with the model that it has loaded, whichever one a request names.
    pub fn obeys_model_field(self) -> bool {
        self != Self::LlamaCpp
    }
}
