use super::*;
use crate::billing::fixtures::endpoint;

#[test]
fn whatever_could_change_the_cost_is_refused_by_name() {
    // What the request has besides its model, the error's code, and what its message names.
    let cases = [
        (r#""model":"cheap""#, "unpriced_model", "`cheap`"),
        (r#""model":null"#, "invalid_request", "`model`"),
        (r#""Model":"big""#, "unknown_field", "`Model`"),
        (r#""n_predict":-1"#, "unknown_field", "`n_predict`"),
        (r#""n_pr\u0065dict":-1"#, "unknown_field", "`n_predict`"),
        (r#""stream_interval":4000"#, "unknown_field", "`stream_interval`"),
        (r#""service_tier":"priority""#, "unknown_field", "`service_tier`"),
        (r#""tools":[{"type":"web_search"}]"#, "unpriced_tool", "web_search"),
        (
            r#""tools":[{"type":"mcp","type":"function"}]"#,
            "invalid_request",
            "`type` appears twice",
        ),
        (r#""tools":{"type":"web_search"}"#, "invalid_request", "`tools`"),
        (r#""n":4"#, "invalid_request", "`n`"),
        (r#""stream":1"#, "invalid_request", "`stream`"),
        (r#""max_tokens":-1"#, "invalid_request", "`max_tokens`"),
        (r#""max_completion_tokens":"9""#, "invalid_request", "`max_completion_tokens`"),
        ("", "invalid_request", "JSON object"),
    ];
    let endpoint = endpoint(Server::Vllm, Format::Chat, "");
    for (rest, code, named) in cases {
        let error = endpoint.check(format!(r#"{{"model":"tiny",{rest}}}"#).as_bytes()).unwrap_err();
        assert_eq!(error.code(), code, "{rest}");
        assert!(error.to_string().contains(named), "{rest}: {error}");
    }
}

#[test]
fn the_server_gets_one_limit_and_is_asked_for_usage() {
    use {Format::*, Server::*};
    let usage = r#""stream":true,"stream_options":{"include_usage":true}"#;
    let running =
        r#""stream":true,"stream_options":{"include_usage":true,"continuous_usage_stats":true}"#;
    let no_usage = r#""stream":true,"stream_options":{"include_usage":false}"#;
    let stored = "allow_fields=['previous_response_id']";
    // The server, the format, the model's settings, what the client sends, and what the server gets.
    let cases = [
        (Generic, Chat, "", r#""seed":null"#, r#""max_tokens":1000"#.to_string()),
        (Ollama, Chat, "", r#""max_completion_tokens":5000"#, r#""max_tokens":1000"#.into()),
        (
            OpenAi,
            Chat,
            "",
            r#""max_tokens":20,"max_completion_tokens":500"#,
            r#""max_completion_tokens":20"#.into(),
        ),
        (Tgi, Chat, "", r#""max_tokens":500,"max_tokens":20"#, r#""max_tokens":20"#.into()),
        (Generic, Chat, "", no_usage, format!(r#""max_tokens":1000,{usage}"#)),
        (Sglang, Chat, "", no_usage, format!(r#""max_tokens":1000,{running}"#)),
        (
            Vllm,
            Chat,
            "max_n=2",
            r#""n":2,"stream":true"#,
            format!(r#""max_tokens":1000,"n":2,{usage}"#),
        ),
        (
            LlamaCpp,
            Chat,
            "",
            no_usage,
            format!(r#""max_tokens":1000,{usage},"timings_per_token":true"#),
        ),
        (
            Vllm,
            Responses,
            "",
            r#""store":true"#,
            r#""max_output_tokens":1000,"store":false"#.into(),
        ),
        (
            Vllm,
            Responses,
            stored,
            r#""store":true"#,
            r#""max_output_tokens":1000,"store":true"#.into(),
        ),
        (Anthropic, Messages, "", r#""max_tokens":128000"#, r#""max_tokens":1000"#.into()),
        (OpenAi, Embeddings, "", r#""input":"a""#, r#""input":"a""#.into()),
    ];
    let with_model = |rest: &str| format!(r#"{{"model":"tiny",{rest}}}"#);
    for (server, format, settings, sent, expected) in cases {
        let (_, body) =
            endpoint(server, format, settings).check(with_model(sent).as_bytes()).unwrap();
        let expected: Value = serde_json::from_str(&with_model(&expected)).unwrap();
        let Unambiguous(body) = serde_json::from_slice(&body).unwrap();
        assert_eq!(body, expected, "{server:?}: {sent}");
    }
}

#[test]
fn a_schema_keeps_the_order_of_its_keys() {
    let schema = r#"{"reasoning":1,"answer":123456789012345678901234567890}"#;
    let body = format!(r#"{{"model":"tiny","response_format":{schema}}}"#);
    let (_, body) = endpoint(Server::Vllm, Format::Chat, "").check(body.as_bytes()).unwrap();
    assert!(String::from_utf8(body).unwrap().contains(schema));
}

#[test]
fn only_known_headers_reach_the_server() {
    let unpriced = Err(BadRequest::UnpricedHeader("context-1m-2025-08-07".into()));
    let cases = [
        ("", "anthropic-version", "2023-06-01", Ok(true)),
        ("", "authorization", "Bearer theirs", Ok(false)),
        ("", "openai-beta", "anything", Ok(false)),
        ("", "anthropic-beta", "structured-outputs-2025-11-13", Ok(true)),
        ("", "anthropic-beta", "prompt-caching-2024-07-31, context-1m-2025-08-07", unpriced),
        ("allow_headers=['Anthropic-Beta']", "anthropic-beta", "context-1m-2025-08-07", Ok(true)),
    ];
    for (settings, name, value, expected) in cases {
        let endpoint = endpoint(Server::Anthropic, Format::Messages, settings);
        let (call, _) = endpoint.check(br#"{"model":"tiny"}"#).unwrap();
        assert_eq!(call.forwards_header(name, value.as_bytes()), expected, "{name}: {value}");
    }
}
