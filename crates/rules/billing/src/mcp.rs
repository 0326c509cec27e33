//! Prices a client's message to an MCP server.
//!
//! A server must not read a message otherwise than the gateway did. So one that parsers disagree on
//! is refused, and the rest are written anew.

use std::collections::BTreeMap;

use base64::{Engine, prelude::BASE64_STANDARD};
use meterline_protocol::Amount;
use serde::{Deserialize, de::IgnoredAny};
use serde_json::{
    Map, Value,
    value::{RawValue, to_raw_value},
};

use super::{json::Unambiguous, money::Money};

const CALL: &str = "tools/call";
const CANCEL: &str = "notifications/cancelled";
/// These do no work, or only follow a call that was paid for. `resources/read` is work, for one, and
/// `tasks/list` would show each payer the tasks of all others.
const FREE_METHODS: &str = "initialize server/discover ping tools/list prompts/list resources/list \
    resources/templates/list resources/subscribe resources/unsubscribe logging/setLevel \
    subscriptions/listen tasks/get tasks/result tasks/update tasks/cancel \
    notifications/initialized notifications/cancelled notifications/progress \
    notifications/roots/list_changed notifications/tasks/status";
/// Where a call's `params` let its server answer with a task, from revision 2026-07-28 on.
const TASKS_CAPABILITY: [&str; 4] = [
    "_meta",
    "io.modelcontextprotocol/clientCapabilities",
    "extensions",
    "io.modelcontextprotocol/tasks",
];
/// Both are allow-lists, because some parsers take `Method` or `na_me` for the fields that set the price.
const MESSAGE_FIELDS: &str = "jsonrpc id method params result error";
const CALL_FIELDS: &str = "name arguments _meta task inputResponses requestState";

/// The longest `id` of a paid call, as JSON.
pub const MAX_ID_BYTES: usize = 256;

const PARSE_ERROR: i64 = -32700;
const INVALID_REQUEST: i64 = -32600;
const METHOD_NOT_FOUND: i64 = -32601;
const INVALID_PARAMS: i64 = -32602;
const HEADER_MISMATCH: i64 = -32020;
const MISSING_CAPABILITY: i64 = -32021;
const UNSUPPORTED_REVISION: i64 = -32022;
/// The errors by which a server says that it has not run a call.
pub(super) const REFUSALS: [i64; 7] = [
    PARSE_ERROR,
    INVALID_REQUEST,
    METHOD_NOT_FOUND,
    INVALID_PARAMS,
    HEADER_MISMATCH,
    MISSING_CAPABILITY,
    UNSUPPORTED_REVISION,
];
/// JSON-RPC leaves this one to servers. MCP's clients use those down to -32002 for their own faults.
const SERVER_ERROR: i64 = -32003;

/// What one MCP endpoint sells. `docs/mcp.md` describes the settings.
pub struct ToolPrices {
    pub tools: BTreeMap<String, Money>,
    pub methods: BTreeMap<String, Money>,
    pub free_errors: Vec<String>,
}

/// A message that was accepted.
#[derive(Debug)]
pub struct Message {
    pub id: Value,
    /// The tool, or else the method. It is empty for a reply to one of the server's requests.
    pub name: String,
    pub method: String,
    pub price: Amount,
    /// The `id` that a cancellation names.
    pub cancelled: Option<Value>,
    pub has_free_errors: bool,
    /// What the server gets, less the `id` of a paid call.
    pub body: Vec<u8>,
}

/// An error in JSON-RPC's shape, which is the only one whose message MCP clients show.
#[derive(Debug)]
pub struct RpcError {
    id: Value,
    number: i64,
    code: String,
    message: String,
}

impl RpcError {
    pub fn new(id: Value, code: &str, message: &str) -> Self {
        Self { id, number: SERVER_ERROR, code: code.into(), message: message.into() }
    }

    pub fn to_json(&self) -> Value {
        let Self { id, number, code, message } = self;
        serde_json::json!({
            "jsonrpc": "2.0",
            "id": id,
            "error": {"code": number, "message": format!("{code}: {message}"), "data": {"code": code}},
        })
    }
}

impl ToolPrices {
    pub fn validate(&self) -> Result<(), String> {
        let mut names = self.tools.keys().chain(self.methods.keys());
        if let Some(name) = names.find(|it| !it.bytes().all(|byte| byte.is_ascii_graphic())) {
            return Err(format!("the name `{name}` must be ASCII, with no spaces"));
        }
        if self.methods.contains_key(CALL) {
            return Err(format!("`{CALL}` is priced in `tools`, by each tool's name"));
        }
        match self.free_errors.iter().find(|name| !self.tools.contains_key(*name)) {
            Some(name) => Err(format!("`free_errors` names `{name}`, which is not in `tools`")),
            None => Ok(()),
        }
    }

    /// `name` is as in [`Message`].
    pub fn price(&self, method: &str, name: &str) -> Option<Amount> {
        let listed = if method == CALL { self.tools.get(name) } else { self.methods.get(method) };
        listed.map(|it| it.0).or(is_among(FREE_METHODS, method).then_some(Amount::ZERO))
    }

    pub fn check(&self, body: &[u8]) -> Result<Message, RpcError> {
        let fields = parse(body)?;
        let id = fields.get("id").filter(|it| it.is_string() || it.is_number());
        let id = id.cloned().unwrap_or_default();
        let refuse = |number, code, message: &str| {
            Err(RpcError { number, ..RpcError::new(id.clone(), code, message) })
        };
        let (method, name) = match names(&fields) {
            Ok(names) => names,
            Err(why) => return refuse(INVALID_REQUEST, "invalid_request", &why),
        };
        let price = match self.price(method, name) {
            _ if !fields.contains_key("method") => Amount::ZERO,
            Some(price) => price,
            None if method == CALL => {
                let sold = Vec::from_iter(self.tools.keys().map(String::as_str)).join(", ");
                let why = format!("the tool `{name:.64}` has no price here: choose from {sold}");
                return refuse(INVALID_PARAMS, "unpriced_tool", &why);
            }
            None => {
                let why = format!("the method `{method:.64}` is not on offer here");
                return refuse(METHOD_NOT_FOUND, "unpriced_method", &why);
            }
        };
        if price > Amount::ZERO && id.is_null() {
            let why = "a paid call needs an `id`, since it would otherwise get no answer";
            return refuse(INVALID_REQUEST, "invalid_request", why);
        }
        if price > Amount::ZERO && id.to_string().len() > MAX_ID_BYTES {
            return refuse(INVALID_REQUEST, "invalid_request", "a paid call's `id` is too long");
        }
        let param = |name| fields.get("params").and_then(|it| it.get(name));
        // A task is charged for its handle, before anyone knows whether it will fail.
        let has_free_errors = method == CALL && self.free_errors.iter().any(|it| it == name);
        if has_free_errors && param("task").is_some_and(|it| !it.is_null()) {
            let why =
                format!("the errors of `{name}` are free, so it runs as no task: omit `task`");
            return refuse(METHOD_NOT_FOUND, "invalid_request", &why);
        }
        let cancelled = param("requestId");
        let body = match rewrite(body, (method, name), price, has_free_errors) {
            Ok(body) => body,
            Err(error) => return refuse(PARSE_ERROR, "invalid_request", &not_json(&error)),
        };
        Ok(Message {
            id,
            name: name.into(),
            method: method.into(),
            price,
            cancelled: cancelled.filter(|_| method == CANCEL).cloned(),
            has_free_errors,
            body,
        })
    }
}

impl Message {
    /// Completes a paid call's body.
    pub fn insert_id(body: &mut Vec<u8>, id: &Value) {
        body.splice(1..1, format!("\"id\":{id},").into_bytes());
    }

    pub fn cancellation_of(id: &str) -> Vec<u8> {
        let params = serde_json::json!({"requestId": id});
        serde_json::json!({"jsonrpc": "2.0", "method": CANCEL, "params": params}).to_string().into()
    }

    /// Refuses a header by which a router behind the gateway would take this for another message.
    pub fn check_header(&self, name: &str, value: &[u8]) -> Result<(), RpcError> {
        let ours = match name {
            "mcp-method" => &self.method,
            "mcp-name" if self.method == CALL => &self.name,
            _ => return Ok(()),
        };
        let encoded = value.strip_prefix(b"=?base64?").and_then(|it| it.strip_suffix(b"?="));
        let decoded =
            encoded.filter(|_| name == "mcp-name").and_then(|it| BASE64_STANDARD.decode(it).ok());
        if decoded.as_deref().unwrap_or(value) == ours.as_bytes() {
            return Ok(());
        }
        let why = format!("the header `{name}` differs from the body");
        let error = RpcError::new(self.id.clone(), "invalid_request", &why);
        Err(RpcError { number: HEADER_MISMATCH, ..error })
    }
}

fn is_among(list: &str, name: &str) -> bool {
    list.split(' ').any(|it| it == name)
}

fn not_json(error: &serde_json::Error) -> String {
    format!("the body is not valid JSON: {error}")
}

fn parse(body: &[u8]) -> Result<Map<String, Value>, RpcError> {
    let (number, why) = match serde_json::from_slice(body) {
        Ok(Unambiguous(Value::Object(fields))) => return Ok(fields),
        Ok(Unambiguous(Value::Array(_))) => {
            (INVALID_REQUEST, "a batch is not accepted: send each message by itself".into())
        }
        Ok(_) => (INVALID_REQUEST, "the body must be a JSON-RPC message".into()),
        Err(error) => (PARSE_ERROR, not_json(&error)),
    };
    Err(RpcError { number, ..RpcError::new(Value::Null, "invalid_request", &why) })
}

/// A message's method and name.
fn names(fields: &Map<String, Value>) -> Result<(&str, &str), String> {
    let only = |fields: &Map<_, _>, known| match fields.keys().find(|it| !is_among(known, it)) {
        Some(name) => Err(format!("the field `{name:.64}` is not accepted here")),
        None => Ok(()),
    };
    only(fields, MESSAGE_FIELDS)?;
    if fields.get("jsonrpc").is_none_or(|it| it != "2.0") {
        return Err("`jsonrpc` must be \"2.0\"".into());
    }
    let is_reply = fields.contains_key("result") || fields.contains_key("error");
    match (fields.get("method"), is_reply) {
        (None, true) => Ok(("", "")),
        (Some(Value::String(method)), false) if method != CALL => Ok((method, method)),
        (Some(Value::String(method)), false) => {
            let params = fields.get("params").and_then(Value::as_object);
            params.map(|params| only(params, CALL_FIELDS)).transpose()?;
            let name = params.and_then(|it| it.get("name")?.as_str());
            Ok((method, name.ok_or("`params.name` must name a tool")?))
        }
        _ => Err("a message needs either a `method`, or a `result` or an `error`".into()),
    }
}

type Fields = BTreeMap<String, Box<RawValue>>;

/// Removes the member at this path, if there is one.
fn remove(fields: &mut Fields, path: &[&str]) -> serde_json::Result<()> {
    match path {
        [] => {}
        [name] => drop(fields.remove(*name)),
        [name, rest @ ..] => {
            if let Some(text) = fields.get_mut(*name).filter(|it| it.get().starts_with('{')) {
                let mut inner = serde_json::from_str(text.get())?;
                remove(&mut inner, rest)?;
                *text = to_raw_value(&inner)?;
            }
        }
    }
    Ok(())
}

/// Spells the method and the name plainly. Arguments keep their text, and so numbers their precision.
fn rewrite(
    body: &[u8],
    (method, name): (&str, &str),
    price: Amount,
    forbids_tasks: bool,
) -> serde_json::Result<Vec<u8>> {
    let mut fields: Fields = serde_json::from_slice(body)?;
    if price > Amount::ZERO {
        fields.remove("id");
    }
    if let Some(text) = fields.get_mut("method") {
        *text = to_raw_value(method)?;
    }
    if let Some(text) = fields.get_mut("params").filter(|_| method == CALL) {
        let mut params: Fields = serde_json::from_str(text.get())?;
        params.insert("name".into(), to_raw_value(name)?);
        if forbids_tasks {
            remove(&mut params, &TASKS_CAPABILITY)?;
        }
        *text = to_raw_value(&params)?;
    }
    serde_json::to_vec(&fields)
}

/// What a wallet reads of a JSON-RPC request, since one URL has a price for each method and tool.
#[derive(Deserialize)]
pub struct RpcRequest {
    #[serde(rename = "jsonrpc")]
    _version: IgnoredAny,
    #[serde(default)]
    pub id: Value,
    #[serde(default)]
    method: String,
    #[serde(default)]
    params: Named,
}

#[derive(Default, Deserialize)]
struct Named {
    #[serde(default)]
    name: String,
}

impl RpcRequest {
    pub fn of(body: &[u8]) -> Option<Self> {
        memchr::memmem::find(body, b"\"jsonrpc\"")?;
        serde_json::from_slice(body).ok()
    }

    /// Requests to one URL with the same item have the same price.
    pub fn item(&self) -> String {
        format!("{:.128} {:.128}", self.method, self.params.name)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check(fields: &str) -> Result<Message, RpcError> {
        let prices = ToolPrices {
            tools: toml::from_str("dear=9\ngift=0\nkind=1").unwrap(),
            methods: toml::from_str("'resources/read'=2").unwrap(),
            free_errors: vec!["kind".into()],
        };
        prices.check(format!(r#"{{"jsonrpc":"2.0",{}}}"#, fields.replace('\'', "\"")).as_bytes())
    }

    #[test]
    fn a_message_has_the_price_of_its_tool_or_method() {
        let cases = [
            ("'id':1,'method':'tools/call','params':{'name':'dear'}", 9),
            ("'id':1,'method':'tools/call','params':{'name':'gift'}", 0),
            ("'id':1,'method':'resources/read','params':{'name':'gift'}", 2),
            ("'id':1,'method':'ping'", 0),
            ("'method':'notifications/initialized'", 0),
            ("'id':1,'result':{}", 0),
        ];
        for (fields, price) in cases {
            assert_eq!(check(fields).unwrap().price, Amount(price), "{fields}");
        }
    }

    /// All that a client can send, from 2024-11-05 to 2026-07-28 and its tasks extension.
    #[test]
    fn of_each_revisions_methods_only_those_that_are_work_or_show_others_tasks_need_a_price() {
        let all = "initialize server/discover ping completion/complete logging/setLevel prompts/get \
            prompts/list resources/list resources/templates/list resources/read resources/subscribe \
            resources/unsubscribe subscriptions/listen tools/list tasks/get tasks/result tasks/list \
            tasks/update tasks/cancel notifications/cancelled notifications/initialized \
            notifications/progress notifications/roots/list_changed notifications/tasks/status";
        let is_free = |method: &&str| {
            check(&format!("'id':1,'method':'{method}'")).is_ok_and(|it| it.price == Amount::ZERO)
        };
        let others = Vec::from_iter(all.split(' ').filter(|it| !is_free(it)));
        assert_eq!(others, ["completion/complete", "prompts/get", "resources/read", "tasks/list"]);
    }

    #[test]
    fn a_tool_whose_errors_are_free_cannot_run_as_a_task() {
        let call = |name, more| {
            check(&format!("'id':1,'method':'tools/call','params':{{'name':'{name}',{more}}}"))
        };
        assert_eq!(call("kind", "'task':{}").unwrap_err().number, METHOD_NOT_FOUND);
        assert!(call("dear", "'task':{}").is_ok());
        let meta = "'_meta':{'io.modelcontextprotocol/clientCapabilities':\
                    {'extensions':{'io.modelcontextprotocol/tasks':{},'other':{}}}}";
        for (name, may) in [("kind", false), ("dear", true)] {
            let body = String::from_utf8(call(name, meta).unwrap().body).unwrap();
            assert_eq!((body.contains("/tasks"), body.contains("other")), (may, true), "{body}");
        }
    }

    #[test]
    fn a_name_in_a_header_may_be_in_base64() {
        let message = check("'id':1,'method':'tools/call','params':{'name':'dear'}").unwrap();
        let number = |value| message.check_header("mcp-name", value).err().map(|it| it.number);
        let values: [&[u8]; 3] = [b"dear", b"=?base64?ZGVhcg==?=", b"=?base64?Z2lmdA==?="];
        assert_eq!(values.map(number), [None, None, Some(HEADER_MISMATCH)]);
    }

    #[test]
    fn a_message_that_a_server_could_read_otherwise_is_refused() {
        let cases = [
            ("'id':1,'method':'ping','m\\u0065thod':'tools/call'", "twice"),
            ("'id':1,'method':'ping','Method':'tools/call'", "`Method`"),
            ("'id':1,'method':'tools/call','params':{'name':'gift','NAME':'dear'}", "`NAME`"),
            ("'id':1,'method':'tools/call','params':['dear']", "must name a tool"),
            (
                "'id':1,'method':'tools/call','params':{'name':'ping'}",
                "choose from dear, gift, kind",
            ),
            ("'id':1,'method':'tools/call','params':{'name':'dear'},'result':1", "either"),
            ("'id':1,'method':['tools/call']", "either"),
            ("'id':1,'method':'Tools/Call'", "not on offer"),
            ("'id':1,'method':''", "not on offer"),
            ("'id':1,'method':'prompts/get'", "not on offer"),
            ("'method':'tools/call','params':{'name':'dear'}", "needs an `id`"),
        ];
        for (fields, advice) in cases {
            let RpcError { message, .. } = check(fields).unwrap_err();
            assert!(message.contains(advice), "{fields}: {message}");
        }
    }

    #[test]
    fn the_server_gets_plain_names_and_the_arguments_as_they_were_written() {
        let params =
            r"{'n\u0061me':'d\u0065ar','arguments':{'z':12345678901234567890123,'a':1.10}}";
        let message = check(&format!(r"'id':1,'method':'tools\/call','params':{params}")).unwrap();
        let mut body = message.body;
        Message::insert_id(&mut body, &message.id);
        assert_eq!(
            String::from_utf8(body).unwrap().replace('"', "'"),
            "{'id':1,'jsonrpc':'2.0','method':'tools/call','params':\
             {'arguments':{'z':12345678901234567890123,'a':1.10},'name':'dear'}}"
        );
    }
}
