//! Solana's JSON-RPC, to a node on this machine.

use std::{net::IpAddr, time::Duration};

use async_trait::async_trait;
use base64::{Engine, prelude::BASE64_STANDARD};
use http_body_util::{BodyExt, Limited};
use hyper::{Request, Uri, header::CONTENT_TYPE, rt::Executor};
use hyper_util::client::legacy::Client;
use meterline_http::Dialler;
use meterline_protocol::Signature;
use meterline_solana_layout::data::Table;
use serde_json::{Value, json};
use tokio::{runtime::Handle, sync::OnceCell, time::timeout};

use super::{Account, Address, Commitment, Error, Landed, Listed, Result, Rpc, signature_text};

const TIMEOUT: Duration = Duration::from_secs(5);
const MAX_ANSWER: usize = 64 << 20;
/// The genesis hashes of the public networks, which a tunnel could bring to this machine.
const PUBLIC_NETWORKS: [(&str, Address); 3] = [
    ("mainnet", Address::known("5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d")),
    ("devnet", Address::known("EtWTRABZaYq6iMfeYKouRu166VU2xqa1wcaWoxPkrZBG")),
    ("testnet", Address::known("4uhcVJyU9pJkvQyS88uRDiswHXSCkY3zQawwpjk2NsNY")),
];
/// The errors after which a node has not sent that copy on: a failed simulation, and invalid parameters.
const REFUSALS: [i32; 2] = [-32_002, -32_602];
/// Where the value of an account's first row begins, after its table's header and its number.
const FIRST_VALUE: usize = 11;

pub struct Http {
    url: Uri,
    client: Client<Dialler, String>,
    genesis: OnceCell<Address>,
}

/// Runs the pooled connections where the client was made, whichever thread opens them.
#[derive(Clone)]
struct Home(Handle);

impl<F: Future<Output: Send> + Send + 'static> Executor<F> for Home {
    fn execute(&self, future: F) {
        self.0.spawn(future);
    }
}

impl Http {
    /// Refuses any URL but `http://` on loopback. Its connections live on the calling runtime.
    pub fn local(url: &str) -> Result<Self> {
        let is_local = |url: &Uri| {
            let host = url.host().unwrap_or_default().trim_matches(['[', ']']);
            url.scheme_str() == Some("http")
                && (host == "localhost" || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback()))
        };
        // It is not quoted, since such URLs often hold a secret.
        let refusal = || Error::NotLocal("the RPC URL must be like http://127.0.0.1:8899".into());
        let url = url.parse().ok().filter(is_local).ok_or_else(refusal)?;
        let client = Client::builder(Home(Handle::current())).build(Dialler::default());
        Ok(Self { url, client, genesis: OnceCell::new() })
    }

    /// The network's genesis hash. No other call is made until it has shown a private network.
    pub async fn genesis(&self) -> Result<[u8; 32]> {
        let ask = async || {
            let hash = self.post("getGenesisHash", json!([]), address).await?;
            match PUBLIC_NETWORKS.iter().find(|(_, public)| *public == hash) {
                Some((name, _)) => Err(Error::NotLocal(format!("the node is on Solana's {name}"))),
                None => Ok(hash),
            }
        };
        Ok(self.genesis.get_or_try_init(ask).await?.0)
    }

    /// Fails if the transaction would. The node sends it nowhere.
    pub(super) async fn simulate(&self, transaction: &[u8]) -> Result<()> {
        let settings = json!({ "encoding": "base64", "commitment": "confirmed" });
        let params = json!([BASE64_STANDARD.encode(transaction), settings]);
        let read = |it: &Value| Some(failure(it["value"].get("err")?, &it["value"]["logs"]));
        let failure = self.call("simulateTransaction", params, read).await?;
        failure.map_or(Ok(()), |why| Err(Error::Refused(why)))
    }

    async fn program_accounts(
        &self,
        program: Address,
        settings: Value,
    ) -> Result<Vec<(Address, Account)>> {
        let one = |it: &Value| Some((address(&it["pubkey"])?, account(&it["account"])?));
        let read = |all: &Value| all.as_array()?.iter().map(one).collect();
        self.call("getProgramAccounts", json!([program.to_string(), settings]), read).await
    }

    /// `read` takes what is wanted out of the result, unless that is malformed.
    pub(super) async fn call<T>(
        &self,
        method: &str,
        params: Value,
        read: impl FnOnce(&Value) -> Option<T>,
    ) -> Result<T> {
        self.genesis().await?;
        self.post(method, params, read).await
    }

    async fn post<T>(
        &self,
        method: &str,
        params: Value,
        read: impl FnOnce(&Value) -> Option<T>,
    ) -> Result<T> {
        let body = json!({ "jsonrpc": "2.0", "id": 1, "method": method, "params": params });
        let no_answer = |why: String| Error::NoAnswer(format!("{method}: {why}"));
        let answer = timeout(TIMEOUT, self.exchange(body.to_string())).await;
        let answer = answer.unwrap_or_else(|_| Err("it timed out".into())).map_err(no_answer)?;
        if let Some(error) = answer.get("error") {
            let message = error["message"].as_str().unwrap_or("it gives no reason");
            let why = explain(message, &error["data"]["logs"]);
            let is_refusal = REFUSALS.iter().any(|code| error["code"] == *code);
            return Err(if is_refusal { Error::Refused(why) } else { no_answer(why) });
        }
        answer.get("result").and_then(read).ok_or_else(|| no_answer("it is malformed".into()))
    }

    async fn exchange(&self, body: String) -> std::result::Result<Value, String> {
        let request = Request::post(&self.url).header(CONTENT_TYPE, "application/json").body(body);
        let response = self.client.request(request.expect("its parts are valid")).await;
        let response = response.map_err(|error| format!("{error}; check that it is running"))?;
        let status = response.status();
        let body = Limited::new(response.into_body(), MAX_ANSWER).collect().await;
        let body = body.map_err(|error| error.to_string())?.to_bytes();
        serde_json::from_slice(&body).map_err(|_| format!("{status}, without JSON"))
    }
}

#[async_trait]
impl Rpc for Http {
    async fn finalized_slot(&self) -> Result<u64> {
        let health = self.call("getHealth", json!([]), |health| (health == "ok").then_some(()));
        let slot = self.call("getSlot", json!([{ "commitment": "finalized" }]), Value::as_u64);
        Ok(tokio::try_join!(health, slot)?.1)
    }

    async fn account(&self, address: Address, at: Commitment) -> Result<(u64, Option<Account>)> {
        let params = json!([address.to_string(), { "commitment": at, "encoding": "base64" }]);
        let read = |found: &Value| {
            Some((found["context"]["slot"].as_u64()?, unless_null(&found["value"], account)?))
        };
        self.call("getAccountInfo", params, read).await
    }

    async fn history(
        &self,
        address: Address,
        before: Option<Signature>,
        limit: usize,
    ) -> Result<Vec<Listed>> {
        let before = before.map(signature_text);
        let settings = json!({ "commitment": "finalized", "before": before, "limit": limit });
        let listed = |it: &Value| {
            let signature = bs58::decode(it["signature"].as_str()?).into_vec().ok()?;
            let signature = Signature(signature.try_into().ok()?);
            Some(Listed { signature, slot: it["slot"].as_u64()?, has_failed: !it["err"].is_null() })
        };
        let read = |all: &Value| all.as_array()?.iter().map(listed).collect();
        self.call("getSignaturesForAddress", json!([address.to_string(), settings]), read).await
    }

    async fn transaction(&self, signature: Signature, at: Commitment) -> Result<Option<Landed>> {
        let settings =
            json!({ "commitment": at, "encoding": "base64", "maxSupportedTransactionVersion": 1 });
        let params = json!([signature_text(signature), settings]);
        self.call("getTransaction", params, |found| unless_null(found, |it| landed(signature, it)))
            .await
    }

    async fn blockhash(&self) -> Result<[u8; 32]> {
        let read = |found: &Value| Some(address(&found["value"]["blockhash"])?.0);
        self.call("getLatestBlockhash", json!([{ "commitment": "confirmed" }]), read).await
    }

    async fn send(&self, transaction: &[u8]) -> Result<()> {
        let settings = json!({ "encoding": "base64", "preflightCommitment": "confirmed" });
        let params = json!([BASE64_STANDARD.encode(transaction), settings]);
        self.call("sendTransaction", params, |_| Some(())).await
    }

    async fn accounts(&self, program: Address) -> Result<Vec<(Address, Account)>> {
        self.program_accounts(program, json!({ "commitment": "finalized", "encoding": "base64" }))
            .await
    }

    async fn rented(&self, program: Address, payer: Address) -> Result<Vec<(Address, Account)>> {
        let has = |offset: usize, bytes: &[u8]| {
            let bytes = bs58::encode(bytes).into_string();
            json!({ "memcmp": { "offset": offset, "bytes": bytes } })
        };
        let filters = [has(0, &[Table::Rent as u8]), has(FIRST_VALUE, &payer.0)];
        let settings =
            json!({ "commitment": "confirmed", "encoding": "base64", "filters": filters });
        self.program_accounts(program, settings).await
    }
}

/// Adds the last thing that a program logged, which is its reason for failing.
fn explain(message: &str, logs: &Value) -> String {
    let message = message.lines().next().unwrap_or_default();
    let mut lines = logs.as_array().into_iter().flatten().rev().filter_map(Value::as_str);
    match lines.find_map(|line| line.strip_prefix("Program log: ")) {
        Some(reason) => format!("{message} ({reason})"),
        None => message.into(),
    }
}

fn failure(error: &Value, logs: &Value) -> Option<String> {
    (!error.is_null()).then(|| explain(&error.to_string(), logs))
}

fn unless_null<T>(value: &Value, read: impl Fn(&Value) -> Option<T>) -> Option<Option<T>> {
    if value.is_null() { Some(None) } else { read(value).map(Some) }
}

fn address(value: &Value) -> Option<Address> {
    value.as_str()?.parse().ok()
}

fn bytes(value: &Value) -> Option<Vec<u8>> {
    BASE64_STANDARD.decode(value[0].as_str()?).ok()
}

fn account(value: &Value) -> Option<Account> {
    let (owner, lamports) = (address(&value["owner"])?, value["lamports"].as_u64()?);
    Some(Account { owner, lamports, data: bytes(&value["data"])? })
}

fn landed(signature: Signature, value: &Value) -> Option<Landed> {
    let meta = &value["meta"];
    let error = meta.get("err")?;
    let returned = |it: &Value| Some((address(&it["programId"])?, bytes(&it["data"])?));
    Some(Landed {
        signature,
        slot: value["slot"].as_u64()?,
        unix_s: value["blockTime"].as_u64().and_then(|it| it.try_into().ok()),
        bytes: bytes(&value["transaction"])?,
        failure: failure(error, &meta["logMessages"]),
        returned: unless_null(&meta["returnData"], returned)?,
    })
}
