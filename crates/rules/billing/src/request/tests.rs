use super::*;
use crate::fixtures::endpoint;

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
        ("", "anthropic-beta", "claude-code-20250219,context-management-2025-06-27", Ok(true)),
        ("allow_betas=['context-1m']", "anthropic-beta", "context-1m-2025-08-07", Ok(true)),
        ("allow_headers=['Anthropic-Beta']", "anthropic-beta", "context-1m-2025-08-07", Ok(true)),
    ];
    for (settings, name, value, expected) in cases {
        let endpoint = endpoint(Server::Anthropic, Format::Messages, settings);
        let (call, _) = endpoint.check(br#"{"model":"tiny"}"#).unwrap();
        assert_eq!(call.forwards_header(name, value.as_bytes()), expected, "{name}: {value}");
    }
}

/// What the server gets for a request with these fields, or the code with which it is refused.
fn sent(endpoint: &Endpoint, mut fields: Value) -> Result<Value, &'static str> {
    fields["model"] = "tiny".into();
    let (_, body) = endpoint.check(fields.to_string().as_bytes()).map_err(|it| it.code())?;
    Ok(serde_json::from_slice(&body).unwrap())
}

fn with_limits(server: Server, format: Format, context: u64, max_output: u64) -> Endpoint {
    let model =
        format!("name='tiny'\ninput=1\noutput=1\ncontext={context}\nmax_output={max_output}");
    Endpoint::new(server, format, &[toml::from_str(&model).unwrap()])
}

#[test]
fn a_tool_is_accepted_only_if_the_client_runs_it() {
    let function = json!({"type": "function", "name": "f"});
    let cases = [
        (json!({"type": "bash_20250124", "name": "bash"}), true),
        (json!({"type": "text_editor_20250728"}), true),
        (json!({"type": "memory_20250818"}), true),
        (json!({"type": "apply_patch"}), true),
        (json!({"type": "shell", "environment": {"type": "local"}}), true),
        (json!({"type": "tool_search", "execution": "client"}), true),
        (json!({"type": "namespace", "tools": [function]}), true),
        (json!({"type": "namespace", "tools": [function, {"type": "mcp"}]}), false),
        (json!({"type": "shell", "environment": {"type": "container_auto"}}), false),
        (json!({"type": "tool_search"}), false),
        (json!({"type": "bash_code_execution_20250825"}), false),
        (json!({"type": "web_search_20250305"}), false),
        (json!({"type": ["function"]}), false),
    ];
    let endpoint = endpoint(Server::Generic, Format::Responses, "");
    for (tool, is_accepted) in cases {
        let expected = if is_accepted { Ok(json!([tool])) } else { Err("unpriced_tool") };
        let offered = sent(&endpoint, json!({"tools": [tool]}));
        assert_eq!(offered.map(|it| it["tools"].clone()), expected);
        let found =
            sent(&endpoint, json!({"input": [{"type": "tool_search_output", "tools": [tool]}]}));
        assert_eq!(found.map(|it| it["input"][0]["tools"].clone()), expected);
    }
}

#[test]
fn a_search_is_left_out_only_where_nobody_counts_on_it() {
    let function = json!({"type": "function", "name": "f"});
    let cases = [
        (Server::OpenAi, "", false, true),
        (Server::OpenAi, "", true, false),
        (Server::OpenAi, "drop_tools=['web_search']", true, true),
        (Server::OpenAi, "drop_tools=['mcp']", true, false),
        (Server::LlamaCpp, "", true, true),
    ];
    for (server, settings, is_online, is_dropped) in cases {
        let search = json!({"type": "web_search", "external_web_access": is_online});
        let request = json!({"tools": [search, function], "client_metadata": {"window": "1"}});
        let body = sent(&endpoint(server, Format::Responses, settings), request);
        let expected = if is_dropped { Ok(json!([function])) } else { Err("unpriced_tool") };
        assert_eq!(body.map(|it| it["tools"].clone()), expected, "{server:?} {settings}");
    }
}

#[test]
fn some_fields_are_accepted_only_with_values_that_change_no_price() {
    let edits = |kind| json!({"edits": [{"type": "clear_thinking_20251015"}, {"type": kind}]});
    let cases = [
        ("context_management", edits("clear_tool_uses_20250919"), true),
        ("context_management", edits("compact_20260112"), false),
        ("context_management", json!({"edits": {"type": "compact_20260112"}}), false),
        ("service_tier", json!("auto"), true),
        ("service_tier", json!("priority"), false),
    ];
    for (name, value, is_accepted) in cases {
        let body = sent(&endpoint(Server::Anthropic, Format::Messages, ""), json!({name: value}));
        let expected = if is_accepted { Ok(value) } else { Err("unknown_field") };
        assert_eq!(body.map(|it| it[name].clone()), expected);
    }
}

#[test]
fn a_lowered_limit_stays_above_the_budget_for_thinking() {
    // The model's limit, the client's, its budget, and the budget that the server gets.
    let cases = [
        (4096, 32_000, 31_999, Ok(2048)),
        (4096, 9000, 4096, Ok(2048)),
        (1500, 9000, 2000, Ok(1024)),
        (4096, 32_000, 3000, Ok(3000)),
        // With interleaved thinking, a budget may be above the limit.
        (4096, 2000, 10_000, Ok(10_000)),
        (1024, 9000, 2000, Err("invalid_request")),
    ];
    for (most, asked, budget, expected) in cases {
        let thinking = |budget| json!({"type": "enabled", "budget_tokens": budget});
        let endpoint = with_limits(Server::Anthropic, Format::Messages, 200_000, most);
        let body = sent(&endpoint, json!({"max_tokens": asked, "thinking": thinking(budget)}));
        assert_eq!(body.map(|it| it["thinking"].clone()), expected.map(thinking));
    }
}

#[test]
fn the_gateways_own_limit_leaves_room_for_the_prompt() {
    let limit = |server, context, tokens: u64, asked: Option<u64>| {
        let messages = json!([{"role": "user", "content": "word".repeat(tokens as usize)}]);
        let endpoint = with_limits(server, Format::Chat, context, 4096);
        let body = sent(&endpoint, json!({"messages": messages, "max_tokens": asked})).unwrap();
        body["max_tokens"].as_u64().unwrap()
    };
    for (context, tokens) in [(2048, 5), (4096, 1500), (4096, 3700), (8192, 6000), (32_768, 30_000)]
    {
        let room = context - tokens;
        let limit = limit(Server::Vllm, context, tokens, None);
        assert!((room * 2 / 5..=room).contains(&limit), "{tokens} of {context}: {limit}");
    }
    assert_eq!(limit(Server::Vllm, 200_000, 190_000, None), 4096);
    assert_eq!(limit(Server::Vllm, 4096, 1500, Some(2500)), 2500);
    assert_eq!(limit(Server::LlamaCpp, 4096, 1500, None), 4096);
}

#[test]
fn a_server_that_stores_nothing_gets_no_reference_to_a_stored_item() {
    let question = json!({"role": "user", "content": "When?"});
    let call = json!({"type": "function_call", "call_id": "c"});
    let named_call = json!({"type": "function_call", "call_id": "c", "id": "fc_1"});
    let lost = json!({"type": "reasoning", "id": "rs_1", "summary": []});
    let sealed = json!({"type": "reasoning", "id": "rs_1", "encrypted_content": "YQ"});
    let plain = json!({"type": "reasoning", "id": "rs_1", "content": [{"type": "reasoning_text"}]});
    let cases = [
        (json!([question, lost, named_call]), Ok(json!([question, call]))),
        (json!([sealed, plain, named_call]), Ok(json!([sealed, plain, named_call]))),
        (json!([question, {"type": "item_reference", "id": "msg_1"}]), Err("not_stored")),
        (json!([{"id": "msg_1"}]), Err("not_stored")),
    ];
    for (input, expected) in cases {
        let input_at = |settings| {
            let endpoint = endpoint(Server::OpenAi, Format::Responses, settings);
            sent(&endpoint, json!({"input": input})).map(|it| it["input"].clone())
        };
        assert_eq!(input_at(""), expected);
        assert_eq!(input_at("allow_fields=['previous_response_id']"), Ok(input.clone()));
    }
}

#[test]
fn a_model_that_reasons_is_asked_to_give_its_reasoning_out() {
    let ours = "reasoning.encrypted_content";
    let cases = [
        (json!({"input": "hi"}), json!(null)),
        (json!({"reasoning": {}, "include": ["other"]}), json!(["other", ours])),
        (json!({"reasoning": {}, "include": [ours]}), json!([ours])),
        (json!({"input": [{"type": "reasoning", "id": "rs_1"}]}), json!([ours])),
    ];
    for (request, expected) in cases {
        let body = sent(&endpoint(Server::OpenAi, Format::Responses, ""), request).unwrap();
        assert_eq!(body["include"], expected);
    }
}

#[test]
fn a_request_for_a_count_gets_nothing_added() {
    for format in [Format::Messages, Format::Responses] {
        let request = json!({"model": "tiny", format.prompt_field(): []});
        let endpoint = endpoint(Server::Generic, format, "").only_counting();
        assert_eq!(sent(&endpoint, request.clone()), Ok(request));
    }
}
