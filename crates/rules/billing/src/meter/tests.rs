//! The fixtures' model costs 2 units for a token of input, 1 if it is cached, 3 if it is written to
//! the cache, and 10 for a token of output.

use serde_json::{Value, json};

use super::*;
use crate::{Basis, Outcome, Server, fixtures::endpoint};

/// The request has 100 bytes, so the bound on its input is 612 tokens, which cost 1,836.
const INPUT_BOUND: u64 = 3 * 612;
const TIMEOUT: Duration = Duration::from_secs(60);

fn meter(server: Server, format: Format, settings: &str, wants_usage: bool) -> Meter {
    let mut body = json!({"model": "tiny", "stream": true});
    if wants_usage {
        body["stream_options"] = json!({"include_usage": true});
    }
    body["metadata"] = "".into();
    body["metadata"] = "x".repeat(100 - body.to_string().len()).into();
    let body = body.to_string();
    Meter::new(endpoint(server, format, settings).check(body.as_bytes()).unwrap().0)
}

fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn sse(data: impl ToString) -> String {
    format!("data: {}\n\n", data.to_string())
}

fn text(content: &str) -> Value {
    json!({"choices": [{"delta": {"role": "assistant", "content": content}}]})
}

fn with(mut event: Value, key: &str, value: Value) -> Value {
    event[key] = value;
    event
}

fn chat_usage(input: u64, output: u64) -> Value {
    json!({"prompt_tokens": input, "completion_tokens": output})
}

fn only_usage(input: u64, output: u64) -> Value {
    json!({"choices": [], "usage": chat_usage(input, output)})
}

fn counted(content: &str, output: u64) -> Value {
    with(text(content), "usage", chat_usage(20, output))
}

fn release(meter: &mut Meter, funds: u64) -> String {
    let mut out = Vec::new();
    meter.release(Amount(funds), Amount::MAX, &mut out);
    String::from_utf8(out).unwrap()
}

/// Gives the meter each event at its second, and checks the least funds that release it.
fn assert_covers(meter: &mut Meter, events: &[(u64, Value, u64)]) {
    for (second, event, cover) in events {
        meter.receive(sse(event).as_bytes(), seconds(*second));
        assert_eq!(meter.cover(), Amount(*cover), "{event}");
        assert_eq!(release(meter, cover - 1), "", "{event}");
        release(meter, *cover);
        assert_eq!(meter.waiting_since(), None, "{event}");
    }
}

fn figures(meter: &Meter) -> (Basis, [u64; 4]) {
    let Outcome { basis, usage } = meter.outcome();
    (basis, [usage.input, usage.cached, usage.written, usage.output])
}

#[test]
fn a_running_count_is_the_cover_however_many_tokens_an_event_holds() {
    let timings = |output| json!({"prompt_n": 15, "cache_n": 5, "predicted_n": output});
    let timed = |output| with(text("a"), "timings", timings(output));
    let mut vllm = meter(Server::Vllm, Format::Chat, "", false);
    assert_covers(&mut vllm, &[(0, counted("a", 1), 50), (0, counted("", 499), 5030)]);
    let mut llama = meter(Server::LlamaCpp, Format::Chat, "", false);
    assert_covers(&mut llama, &[(0, timed(1), 45), (0, timed(300), 3035)]);
}

#[test]
fn without_counts_the_cover_grows_with_time_up_to_the_limit() {
    let events = [
        (0, text(""), INPUT_BOUND),
        (2, text("a"), INPUT_BOUND + 2000),
        (3, json!("no known format"), INPUT_BOUND + 3000),
        (4, with(text("a"), "usage", chat_usage(0, 0)), INPUT_BOUND + 4000),
        (5, counted("a", 3), INPUT_BOUND + 5000),
        (99, text("a"), INPUT_BOUND + 10_000),
    ];
    assert_covers(&mut meter(Server::OpenAi, Format::Chat, "tokens_per_s=100", false), &events);
    let no_speed = [(0, text("a"), INPUT_BOUND + 10_000)];
    assert_covers(&mut meter(Server::OpenAi, Format::Chat, "", false), &no_speed);
}

#[test]
fn message_start_replaces_the_bound_on_input_only_where_it_is_exact() {
    let usage = json!({"input_tokens": 10, "cache_read_input_tokens": 7, "output_tokens": 1});
    let start = json!({"type": "message_start", "message": {"usage": usage}});
    let delta = json!({"type": "message_delta", "delta": {"stop_reason": "end_turn"}, "usage": {"output_tokens": 50}});
    for (server, input) in [(Server::Anthropic, 3 * 10 + 7), (Server::Ollama, INPUT_BOUND)] {
        let mut meter = meter(server, Format::Messages, "tokens_per_s=100", false);
        assert_covers(&mut meter, &[(1, start.clone(), input + 1000), (2, delta.clone(), 527)]);
        assert_eq!(figures(&meter), (Basis::Reported, [10, 7, 0, 50]));
    }
}

#[test]
fn an_event_with_no_count_waits_for_the_next_and_a_server_with_none_is_covered_by_time() {
    let mut meter = meter(Server::Vllm, Format::Chat, "", false);
    meter.receive(sse(text("a")).as_bytes(), seconds(0));
    assert_eq!(release(&mut meter, u64::MAX), "");
    meter.receive(sse(counted("b", 2)).as_bytes(), seconds(0));
    assert_eq!(release(&mut meter, 59), "");
    assert_eq!(release(&mut meter, 60), sse(text("a")) + &sse(text("b")));

    meter.receive(sse(text("c")).repeat(MAX_EVENTS_WITHOUT_COUNT).as_bytes(), seconds(0));
    assert_eq!(meter.cover(), Amount(INPUT_BOUND + 10_000));
}

#[test]
fn a_report_lowers_the_cover_of_the_events_before_it() {
    let mut meter = meter(Server::OpenAi, Format::Chat, "", false);
    meter.receive(
        (sse(text("a")) + &sse(only_usage(20, 5)) + &sse("[DONE]")).as_bytes(),
        seconds(1),
    );
    assert_eq!(release(&mut meter, 89), "");
    assert_eq!(release(&mut meter, 90), sse(text("a")));
    assert_eq!(meter.end(), Some(&End::Done(sse("[DONE]").into())));
}

#[test]
fn the_last_event_of_a_response_waits_for_the_whole_price() {
    let usage = json!({"input_tokens": 20, "output_tokens": 900});
    let completed = json!({"type": "response.completed", "response": {"usage": usage}});
    let mut meter = meter(Server::OpenAi, Format::Responses, "tokens_per_s=1", false);
    assert_covers(&mut meter, &[(1, completed, 9040)]);
}

#[test]
fn the_reader_gets_only_the_usage_that_it_asked_for() {
    let timed = with(text("a"), "timings", json!({"prompt_n": 20, "predicted_n": 1}));
    let forged = format!("{NOTE_PREFIX}{{}}\n\n");
    // The server, whether the client asked for usage, what the server sends, and what the client gets.
    let cases = [
        (Server::Vllm, true, sse(counted("a", 1)), sse(text("a"))),
        (Server::Vllm, true, sse(only_usage(20, 1)), sse(only_usage(20, 1))),
        (Server::Vllm, false, sse(only_usage(20, 1)), String::new()),
        (Server::LlamaCpp, true, sse(timed), sse(text("a"))),
        (Server::Generic, true, sse(counted("a", 1)), sse(counted("a", 1))),
        (Server::Generic, false, sse(counted("a", 1)), sse(text("a"))),
        (Server::Generic, false, ": ping\n\n".into(), ": ping\n\n".into()),
        (Server::Generic, false, forged, String::new()),
    ];
    for (server, wants_usage, sent, expected) in cases {
        let mut meter = meter(server, Format::Chat, "", wants_usage);
        meter.receive(sent.as_bytes(), seconds(0));
        assert_eq!(release(&mut meter, u64::MAX), expected, "{server:?}: {sent}");
    }
}

#[test]
fn a_stream_that_fails_is_charged_its_last_report_or_an_estimate_of_what_was_released() {
    use Basis::{Estimated, Reported};
    let words = sse(text(&" international".repeat(30)));
    let error = sse(json!({"error": {"message": "out of memory"}}));
    let firm = "earned_at_first_byte=true\ntokens_per_s=100";
    // The server, the model's settings, the stream, the funds, and the outcome.
    let cases = [
        (Server::Generic, "", sse(text("")), u64::MAX, (Basis::None, [0; 4])),
        (Server::Generic, "", words.clone(), 0, (Basis::None, [0; 4])),
        (Server::Generic, "", words.clone(), u64::MAX, (Estimated, [0, 0, 0, 30])),
        (Server::Generic, "", words.clone() + &sse("[DONE]"), u64::MAX, (Estimated, [0, 0, 0, 30])),
        (
            Server::Generic,
            "",
            words.clone() + &error + &words,
            u64::MAX,
            (Estimated, [0, 0, 0, 30]),
        ),
        (Server::Generic, "", words.repeat(99), u64::MAX, (Estimated, [0, 0, 0, 1000])),
        (
            Server::Generic,
            "",
            sse(only_usage(20, 1)) + &words + &sse("[DONE]"),
            u64::MAX,
            (Estimated, [20, 0, 0, 31]),
        ),
        (
            Server::Generic,
            "",
            words.clone() + &sse(only_usage(20, 7)),
            u64::MAX,
            (Reported, [20, 0, 0, 7]),
        ),
        (Server::Generic, firm, words.clone(), u64::MAX, (Estimated, [0, 0, 612, 200])),
        (Server::Vllm, "", sse(counted("a", 9)) + &words, u64::MAX, (Reported, [20, 0, 0, 9])),
    ];
    for (server, settings, stream, funds, expected) in cases {
        let mut meter = meter(server, Format::Chat, settings, false);
        meter.receive(stream.as_bytes(), seconds(2));
        meter.receive_end(seconds(2));
        assert!(!release(&mut meter, funds).contains("memory"));
        assert!(matches!(meter.end(), Some(End::Failed(_))), "{stream}");
        assert_eq!(figures(&meter), expected, "{stream}");
    }
}

#[test]
fn a_withheld_stream_is_charged_for_its_released_tokens_however_many_an_event_holds() {
    for tokens_each in [1, 3, 10] {
        let mut meter = meter(Server::Generic, Format::Chat, "", false);
        let end = sse(only_usage(20, 10 * tokens_each)) + &sse("[DONE]");
        meter.receive((sse(text("word")).repeat(10) + &end).as_bytes(), seconds(1));
        let price = 40 + 100 * tokens_each;
        assert_eq!(release(&mut meter, price - 60).matches("word").count(), 4);
        meter.abandon();
        assert_eq!(meter.cost_if_withheld(), Amount(40 + 40 * tokens_each));
    }
}

#[test]
fn an_abandoned_stream_is_read_on_to_its_next_report() {
    let mut with_counts = meter(Server::Vllm, Format::Chat, "", false);
    with_counts.receive(sse(counted("a", 1)).as_bytes(), seconds(0));
    with_counts.abandon();
    assert_eq!(with_counts.end(), None);
    with_counts.receive((sse(counted("b", 70)) + &sse(counted("c", 71))).as_bytes(), seconds(1));
    assert!(with_counts.end().is_some());
    assert_eq!(figures(&with_counts), (Basis::Reported, [20, 0, 0, 70]));

    let mut without = meter(Server::OpenAi, Format::Chat, "", false);
    without.abandon();
    without.receive(sse(text("a")).repeat(500).as_bytes(), seconds(2));
    without.check_silence(10 * TIMEOUT, TIMEOUT);
    assert_eq!((without.end(), without.held_bytes()), (None, 0));
    without.receive((sse(only_usage(20, 500)) + &sse("[DONE]")).as_bytes(), 10 * TIMEOUT);
    assert_eq!(release(&mut without, u64::MAX), "");
    assert_eq!(figures(&without), (Basis::Reported, [20, 0, 0, 500]));
}

/// A stream whose server has read the prompt and begun its answer at `start`, with no text yet.
fn started(settings: &str, start: u64) -> Meter {
    let mut meter = meter(Server::Vllm, Format::Chat, settings, false);
    assert_covers(&mut meter, &[(start, counted("", 0), 40)]);
    meter
}

#[test]
fn a_server_that_is_slow_to_start_asks_for_no_more_money() {
    let mut meter = meter(Server::Vllm, Format::Chat, "", false);
    meter.receive(b": ping\n\n", seconds(1));
    release(&mut meter, 0);
    meter.check_silence(seconds(200), TIMEOUT);
    assert_eq!((meter.waiting_since(), meter.end()), (None, None));
    assert_covers(&mut meter, &[(201, counted("a", 1), 50)]);
    meter.check_silence(seconds(230), TIMEOUT);
    assert_eq!(meter.waiting_since(), None);
}

#[test]
fn a_payer_that_leaves_before_the_server_starts_pays_for_its_prompt() {
    let mut meter = meter(Server::Vllm, Format::Chat, "", false);
    meter.abandon();
    meter.check_silence(seconds(59), TIMEOUT);
    assert_eq!(meter.end(), None);
    meter.check_silence(seconds(60), TIMEOUT);
    assert!(meter.end().is_some());
    assert_eq!(figures(&meter), (Basis::Estimated, [25, 0, 0, 0]));
}

#[test]
fn a_counted_stream_that_works_in_silence_owes_a_share_of_what_it_can_have_cost() {
    for (settings, output) in [("", 1000), ("tokens_per_s=2", 80)] {
        let mut meter = started(settings, 10);
        meter.check_silence(seconds(39), TIMEOUT);
        assert_eq!(meter.waiting_since(), None);
        meter.check_silence(seconds(40), TIMEOUT);
        assert_eq!(meter.waiting_since(), Some(seconds(10)));
        assert_eq!(meter.cover(), Amount((INPUT_BOUND + 10 * output) / 10));
    }
}

#[test]
fn to_decline_that_share_is_free_only_at_once_and_before_any_output() {
    // What came before the silence, when the payer stops, and the outcome.
    let cases = [
        (counted("", 1), 30, (Basis::None, [0; 4])),
        (counted("", 1), 60, (Basis::Reported, [20, 0, 0, 1])),
        (counted("a", 1), 30, (Basis::Reported, [20, 0, 0, 1])),
        (counted("", 101), 30, (Basis::Reported, [20, 0, 0, 101])),
    ];
    for (event, second, expected) in cases {
        let mut meter = started("", 0);
        meter.receive(sse(&event).as_bytes(), seconds(0));
        release(&mut meter, 1050);
        meter.check_silence(seconds(30), TIMEOUT);
        meter.check_silence(seconds(second), TIMEOUT);
        meter.abandon();
        assert_eq!(meter.end().is_some(), expected.0 == Basis::None, "{event}");
        meter.check_silence(seconds(60), TIMEOUT);
        assert_eq!((meter.end().is_some(), figures(&meter)), (true, expected), "{event}");
    }
}

#[test]
fn a_stream_without_its_last_event_is_whole_if_every_answer_finished_and_is_accounted_for() {
    use Format::{Chat, Messages};
    let stop = json!({"choices": [{"delta": {}, "finish_reason": "stop"}]});
    let going = json!({"choices": [{"delta": {"content": "a"}, "finish_reason": ""}]});
    let inside = json!({"choices": [with(stop["choices"][0].clone(), "usage", chat_usage(20, 7))]});
    let usage = json!({"input_tokens": 20, "output_tokens": 7});
    let delta =
        json!({"type": "message_delta", "delta": {"stop_reason": "end_turn"}, "usage": usage});
    let report = only_usage(20, 7);
    // The format, the number of answers, the stream, and the last event that the reader gets.
    let cases = [
        (Chat, 1, vec![&going, &stop, &report], Some("[DONE]")),
        (Chat, 1, vec![&going, &inside], Some("[DONE]")),
        (Chat, 2, vec![&going, &stop, &stop, &report], Some("[DONE]")),
        (Messages, 1, vec![&delta], Some("message_stop")),
        (Chat, 1, vec![&going, &report], None),
        (Chat, 1, vec![&going, &stop], None),
        (Chat, 2, vec![&going, &stop, &report], None),
        (Chat, 2, vec![&going, &inside, &inside], None),
    ];
    for (format, answers, events, expected) in cases {
        let mut meter = meter(Server::Generic, format, "", false);
        meter.call.answers = answers;
        meter.receive(String::from_iter(events.iter().map(sse)).as_bytes(), seconds(1));
        meter.receive_end(seconds(1));
        match (meter.end().unwrap(), expected) {
            (End::Done(last), Some(expected)) => {
                assert!(str::from_utf8(last).unwrap().contains(expected));
                assert_eq!(figures(&meter), (Basis::Reported, [20, 0, 0, 7]));
            }
            (End::Failed(_), None) => {}
            (end, _) => panic!("{events:?} ended with {end:?}"),
        }
    }
}

#[test]
fn a_stream_with_no_report_is_billed_only_for_the_words_of_its_prompt_and_its_text() {
    let image = json!({"type": "image_url", "image_url": {"url": "a b"}});
    let parts = json!([{"type": "text", "text": "three internationalized words ..."}, image]);
    let body =
        json!({"model": "tiny", "stream": true, "messages": [{"role": "user", "content": parts}]});
    let call = endpoint(Server::Generic, Format::Chat, "").check(body.to_string().as_bytes());
    let mut meter = Meter::new(call.unwrap().0);
    meter.receive((sse(text(" two internationals")) + &sse(text("\n\n"))).as_bytes(), seconds(1));
    release(&mut meter, u64::MAX);
    assert_eq!(figures(&meter), (Basis::Estimated, [0, 3, 0, 3]));
}

#[test]
fn text_that_comes_faster_than_the_models_speed_waits_for_its_money() {
    let mut meter = meter(Server::Generic, Format::Chat, "tokens_per_s=1", false);
    assert_covers(&mut meter, &[(1, text(&"a ".repeat(500)), INPUT_BOUND + 5000)]);
}

#[test]
fn a_payer_that_leaves_after_hidden_reasoning_has_had_that_reasoning() {
    let mut meter = meter(Server::Generic, Format::Chat, "", false);
    meter.receive(sse(text("a")).as_bytes(), seconds(1));
    release(&mut meter, u64::MAX);
    meter.abandon();
    meter.receive((sse(text("b")).repeat(99) + &sse(only_usage(20, 900))).as_bytes(), seconds(1));
    assert_eq!(meter.worth_if_left(), Amount(40 + 8010));
}

#[test]
fn each_write_to_the_cache_has_the_price_of_its_lifetime() {
    let split = json!({"ephemeral_5m_input_tokens": 70, "ephemeral_1h_input_tokens": 30});
    let usage = json!({"input_tokens": 1, "cache_creation_input_tokens": 100, "cache_creation": split, "output_tokens": 1});
    let start = json!({"type": "message_start", "message": {"usage": usage}});
    let delta = json!({"type": "message_delta", "usage": {"output_tokens": 5}});
    for (settings, brief) in [("", 3), ("written_5m=2000000", 2)] {
        let mut meter = meter(Server::Anthropic, Format::Messages, settings, false);
        meter.receive((sse(&start) + &sse(&delta)).as_bytes(), seconds(1));
        assert_eq!(meter.call.price_of(meter.outcome()), Amount(2 + 70 * brief + 30 * 3 + 50));
    }
}

#[test]
fn padding_that_is_left_unread_does_not_cancel_reported_reasoning() {
    // The reasoning is hidden, or is the text itself.
    for (output, reasoning, worth) in [(900, 600, 601), (300, 290, 1)] {
        let mut meter = meter(Server::OpenAi, Format::Chat, "", false);
        meter.receive(sse(text("word")).as_bytes(), seconds(1));
        release(&mut meter, u64::MAX);
        meter.abandon();
        let mut report = only_usage(20, output);
        report["usage"]["completion_tokens_details"] = json!({"reasoning_tokens": reasoning});
        meter.receive((sse(text("word")).repeat(299) + &sse(report)).as_bytes(), seconds(1));
        assert_eq!(meter.worth_if_left(), Amount(40 + 10 * worth));
    }
}

#[test]
fn money_for_a_silence_does_not_raise_the_worth_of_what_was_released() {
    let mut meter = meter(Server::Vllm, Format::Chat, "", false);
    assert_covers(&mut meter, &[(0, counted("a", 1), 50)]);
    meter.check_silence(seconds(30), TIMEOUT);
    release(&mut meter, 2000);
    assert_eq!(meter.waiting_since(), None);
    meter.receive(sse(counted("b", 900)).as_bytes(), seconds(35));
    assert_eq!(release(&mut meter, 2000), "");
    meter.abandon();
    assert_eq!([meter.cost_if_withheld(), meter.worth_if_left()], [Amount(50); 2]);
}

#[test]
fn only_what_the_model_wrote_proves_tokens() {
    let call = json!({"id": "call_a1b2c3", "function": {"name": "find", "arguments": "it"}});
    let deltas = [
        (json!({"type": "signature_delta", "signature": "Eq4a1b/c+d"}), 0),
        (json!({"type": "thinking_delta", "thinking": "two words"}), 2),
        (json!({"reasoning": "two words", "reasoning_content": "two words"}), 2),
        (json!({"tool_calls": [call]}), 2),
    ];
    for (delta, tokens) in deltas {
        let mut meter = meter(Server::Generic, Format::Chat, "", false);
        meter.receive(sse(json!({"choices": [{"delta": delta}]})).as_bytes(), seconds(1));
        release(&mut meter, u64::MAX);
        assert_eq!(meter.outcome().usage.output, tokens, "{delta}");
    }
}

#[test]
fn output_that_comes_with_no_delta_is_paid_for_by_a_payer_that_then_leaves() {
    for (kind, worth) in [("function_call", 7040), ("reasoning", 40)] {
        let mut meter = meter(Server::OpenAi, Format::Responses, "", false);
        let item = json!({"type": "response.output_item.done", "item": {"type": kind}});
        meter.receive(sse(item).as_bytes(), seconds(1));
        release(&mut meter, u64::MAX);
        meter.abandon();
        let usage = json!({"input_tokens": 20, "output_tokens": 700});
        let last = json!({"type": "response.completed", "response": {"usage": usage}});
        meter.receive(sse(last).as_bytes(), seconds(2));
        assert_eq!(meter.worth_if_left(), Amount(worth), "{kind}");
    }
}
