//! The gateway's TOML file.

use std::{
    collections::BTreeMap,
    fs,
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use meterline_host::settings;
use meterline_protocol::{Amount, PublicKey};
use serde::{Deserialize, de::IgnoredAny};

use super::{
    base_url::BaseUrl,
    routes::{RouteConfig, Routes},
    whole_answer::MAX_STORED_BYTES,
};
use crate::{
    Origin,
    billing::{Model, STEP_TOKENS, Server, dollars},
    instance::{REFUND_KEY_UPGRADE, SHARED_COUNT_UPGRADE, SLOW_PAYMENT_MS},
};

/// The settings that a reload may change.
const RELOADED: [&str; 6] =
    ["model", "route", "server", "api_key_file", "next_key_file", "price_grace_s"];

const PRICES: [&str; 3] = ["model", "route", "server"];

/// These let a request raise its cost beyond its bound, or hide its usage.
const UNSAFE_FIELDS: [&str; 3] = ["n_predict", "best_of", "background"];
const FOR_SECRETS: [&str; 3] = ["store", "upstream", "upstream_headers"];

/// `docs/providers.md` describes each field.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    pub listen: String,
    /// Where agents reach this gateway. By default, the address that it listens on.
    #[serde(default)]
    pub origins: Vec<Origin>,
    pub upstream: String,
    #[serde(default)]
    pub upstream_headers: BTreeMap<String, String>,
    /// The provider's word that its API never takes an unread body for the next request. Without it
    /// the gateway [finds out](super::draining), so it is off.
    ///
    /// Turn it on for a sound server that closes its connection at that question. It then saves a
    /// connection, or a third of the CPU, for each request. See `journal/decisions/gateway-speed.md`.
    #[serde(default)]
    pub upstream_drains_bodies: bool,
    pub network_file: PathBuf,
    pub key_file: PathBuf,
    pub next_key_file: Option<PathBuf>,
    pub payee: Option<PublicKey>,
    pub api_key_file: Option<PathBuf>,
    /// Where the store is, unless `store` is set.
    pub folder: Option<PathBuf>,
    /// The URL of a PostgreSQL database that all of the provider's instances share.
    pub store: Option<String>,
    /// Whether answers are kept with their charges, so that a retry can have them.
    #[serde(default = "yes")]
    pub store_answers: bool,
    pub(super) server: Option<Server>,
    #[serde(default, rename = "model")]
    pub(super) models: Vec<Model>,
    #[serde(default, rename = "route")]
    routes: Vec<RouteConfig>,
    /// It has no effect, since any instance takes any payment.
    #[serde(rename = "instance")]
    _instance: Option<String>,
    pub claim_every_s: Option<NonZeroU32>,
    pub cap: Option<Amount>,
    #[serde(default = "seconds::<86_400>")]
    pub refund_after_s: NonZeroU32,
    /// These three are read only to be refused with the steps of the upgrade.
    refund_key_file: Option<IgnoredAny>,
    count_listen: Option<IgnoredAny>,
    count_address: Option<IgnoredAny>,
    #[serde(default = "seconds::<60>")]
    pub payment_timeout_s: NonZeroU32,
    #[serde(default = "seconds::<300>")]
    pub upstream_timeout_s: NonZeroU32,
    #[serde(default = "ask_ahead_tokens")]
    pub ask_ahead_tokens: u64,
    #[serde(default = "size::<8192>")]
    pub max_connections: NonZeroUsize,
    #[serde(default = "size::<{ 4 << 20 }>")]
    pub max_prompt_bytes: NonZeroUsize,
    #[serde(default = "number::<10>")]
    pub drain_s: u32,
    #[serde(default = "number::<120>")]
    pub price_grace_s: u32,
    #[serde(default = "number::<SLOW_PAYMENT_MS>")]
    pub slow_payment_ms: u32,
    /// The file's settings as they were written.
    #[serde(skip)]
    written: toml::Table,
}

fn number<const N: u32>() -> u32 {
    N
}

fn seconds<const N: u32>() -> NonZeroU32 {
    const { NonZeroU32::new(N).unwrap() }
}

fn size<const N: usize>() -> NonZeroUsize {
    const { NonZeroUsize::new(N).unwrap() }
}

fn yes() -> bool {
    true
}

fn ask_ahead_tokens() -> u64 {
    20
}

impl Config {
    /// Reads the file, and makes its paths relative to its folder.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || Self::parse(&fs::read(path)?);
        let mut config = read().with_context(|| format!("gate file {}", path.display()))?;
        let files = [&mut config.network_file, &mut config.key_file];
        let optional = [&mut config.folder, &mut config.next_key_file, &mut config.api_key_file];
        for file in files.into_iter().chain(optional.into_iter().flatten()) {
            *file = path.parent().unwrap_or(path).join(&file);
        }
        Ok(config)
    }

    fn parse(file: &[u8]) -> Result<Self> {
        let written = settings::parse(file, &FOR_SECRETS)?;
        let config = Self { written, ..settings::parse(file, &FOR_SECRETS)? };
        ensure!(
            config.ask_ahead_tokens < STEP_TOKENS,
            "`ask_ahead_tokens` must be below {STEP_TOKENS}"
        );
        ensure!(
            config.count_listen.or(config.count_address).is_none(),
            "remove `count_listen` and `count_address`; {SHARED_COUNT_UPGRADE}"
        );
        ensure!(config.refund_key_file.is_none(), "remove `refund_key_file`; {REFUND_KEY_UPGRADE}");
        ensure!(
            config.folder.is_some() || config.store.is_some(),
            "set `folder` to where this gateway keeps its store, or `store` if there are several"
        );
        ensure!(
            !config.models.is_empty() || !config.routes.is_empty(),
            "nothing is on sale: add a `[[model]]` or a `[[route]]`"
        );
        ensure!(
            config.server.is_some() != config.models.is_empty(),
            "`[[model]]` and `server` go together: name the kind of server, such as \"vllm\" or \"generic\""
        );
        for (index, model) in config.models.iter().enumerate() {
            let checked = config.check_model(model, &config.models[..index]);
            checked.with_context(|| format!("the model `{}`", model.name))?;
        }
        config.routes()?;
        Ok(config)
    }

    fn check_model(&self, model: &Model, earlier: &[Model]) -> Result<()> {
        let server = self.server.expect("a configuration with models has a server");
        ensure!(!model.name.trim().is_empty(), "`name` may not be empty");
        ensure!(earlier.iter().all(|other| other.name != model.name), "it is listed twice");
        let [_, _, written, _] = model.rates();
        ensure!(
            model.written_5m.is_none_or(|rate| rate.0 <= written),
            "`written_5m` may not be above `written`, which is the price for an hour"
        );
        ensure!(model.prepay_percent <= 100, "`prepay_percent` must be at most 100");
        ensure!(
            model.max_n.get() == 1 || server.reports_every_choice(),
            "`max_n` must be 1, since this server reports the tokens of only one of several answers"
        );
        ensure!(
            model.upstream.is_some() || model.upstream_headers.is_empty(),
            "its `upstream_headers` need an `upstream` of its own"
        );
        for field in UNSAFE_FIELDS {
            ensure!(
                !model.allows(field),
                "remove `{field}` from `allow_fields`: it lets payers have work unpaid"
            );
        }
        let has_same_prices =
            |other: &Model| other.rates() == model.rates() && other.fee == model.fee;
        let address = |it: &Model| {
            let url = it.upstream.as_ref().unwrap_or(&self.upstream).parse::<BaseUrl>().ok()?;
            Some((url.origin, url.path.trim_end_matches("/v1").to_owned()))
        };
        let mut on_same_server = earlier.iter().filter(|other| address(other) == address(model));
        ensure!(
            server.obeys_model_field() || on_same_server.all(has_same_prices),
            "this server ignores a request's `model`, so payers would name the cheapest: give each \
             price an `upstream` of its own"
        );
        Ok(())
    }

    /// Refuses a file that could take effect only in part.
    pub(super) fn check_reload(&self, new: &Self) -> Result<()> {
        for name in self.written.keys().chain(new.written.keys()) {
            ensure!(
                RELOADED.contains(&name.as_str())
                    || self.written.get(name) == new.written.get(name),
                "`{name}` has changed, which needs a restart"
            );
        }
        Ok(())
    }

    /// The settings that say what is on sale, as TOML with no secrets.
    pub(super) fn prices(&self) -> String {
        let mut prices = self.written.clone();
        prices.retain(|name, _| PRICES.contains(&name));
        for model in models_in(&mut prices) {
            model.remove("upstream_headers");
            model.get_mut("upstream").into_iter().for_each(|url| *url = "".into());
        }
        prices.to_string()
    }

    /// This file with earlier [prices](Self::prices). Their models are served where they are now, so
    /// one that it no longer has is left out if it had a server of its own, and so are its routes.
    pub(super) fn with_prices(&self, prices: &str) -> Result<Self> {
        let mut file = self.written.clone();
        file.retain(|name, _| !RELOADED.contains(&name));
        file.extend(prices.parse::<toml::Table>()?);
        let mut earlier: Self = file.try_into()?;
        earlier.models.retain_mut(|model| {
            let Some(now) = self.models.iter().find(|it| it.name == model.name) else {
                return model.upstream.is_none();
            };
            (model.upstream, model.upstream_headers) =
                (now.upstream.clone(), now.upstream_headers.clone());
            true
        });
        earlier.routes.retain(|route| !route.lacks_models(earlier.server, &earlier.models));
        Ok(earlier)
    }

    pub(super) fn routes(&self) -> Result<Routes> {
        Routes::new(&self.routes, self.server, &self.models)
    }

    /// Whether an answer with a body of this size is kept for a retry.
    pub(super) fn stores(&self, size: usize) -> bool {
        self.store_answers && size <= MAX_STORED_BYTES
    }

    pub(super) fn payment_timeout(&self) -> Duration {
        Duration::from_secs(self.payment_timeout_s.get().into())
    }

    /// The routes in the order in which they are tried, and then the models.
    pub(super) fn price_table(&self, routes: &Routes) -> String {
        let mut rows = vec![["Route", "Price"].map(String::from)];
        rows.extend(routes.0.iter().map(|route| [route.to_string(), route.price.to_string()]));
        let mut table = columns(&rows);
        if self.models.is_empty() {
            return table;
        }
        let headings = [
            "Model",
            "Input / 1M",
            "Cached / 1M",
            "Written / 1M",
            "Output / 1M",
            "Fee",
            "Max output",
        ];
        let mut rows = vec![headings.map(String::from)];
        for model in &self.models {
            let [input, cached, written, mut output] = model.rates().map(dollars);
            let mut max_output = model.max_output.to_string();
            if !model.generates_text() {
                output = "-".into();
                max_output = "embeddings only".into();
            }
            rows.push([
                model.name.clone(),
                input,
                cached,
                written,
                output,
                dollars(model.fee.0.0),
                max_output,
            ]);
        }
        table.push('\n');
        table + &columns(&rows)
    }
}

fn models_in(file: &mut toml::Table) -> impl Iterator<Item = &mut toml::Table> {
    let models = file.get_mut("model").and_then(toml::Value::as_array_mut);
    models.into_iter().flatten().filter_map(toml::Value::as_table_mut)
}

/// Writes rows with their columns aligned.
fn columns<const N: usize>(rows: &[[String; N]]) -> String {
    let width = |column: usize| rows.iter().map(|row| row[column].len()).max().unwrap_or(0);
    let mut text = String::new();
    for row in rows {
        let cells =
            row.iter().enumerate().map(|(column, cell)| format!("{cell:0$}", width(column)));
        text += cells.collect::<Vec<_>>().join("  ").trim_end();
        text.push('\n');
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_file_is_told_what_to_change() {
        let head = "listen='a'\nupstream='b'\nnetwork_file='c'\nkey_file='d'\nfolder='e'\n";
        let model = |server: &str, rest: &str| {
            format!("server='{server}'\nmodel=[{{name='m',input=1{rest}}}]")
        };
        let models = [
            (model("vlm", ""), "`llama.cpp`"),
            (model("vllm", ",output='$2'"), "$0.60 / 1M"),
            (model("vllm", ",allow_fields=['best_of']"), "remove `best_of`"),
            (model("vllm", ",prepay_percent=101"), "at most 100"),
            (model("vllm", "},{name='m',input=1"), "twice"),
            (model("vllm", "},{name='',input=1"), "`name` may not be empty"),
            (model("llama.cpp", ",max_n=4"), "only one of several answers"),
            (model("llama.cpp", "},{name='big',input=9"), "ignores a request's `model`"),
            (
                model("vllm", "") + "\nroute=[{path='/chat',format='chat'}]",
                "no model has an `output`",
            ),
        ];
        let others = [
            ("", "nothing is on sale"),
            ("model=[{name='m',input=1}]", "name the kind of server"),
            ("route=[{path='/a'}]", "needs one of `per_request`"),
            ("route=[{path='/a',per_request=1,format='chat'}]", "only one of"),
            ("route=[{path='/a',per_request=0.001}]", "whole number of millionths"),
            ("route=[{path='/a',most=5}]", "`most` and `cost_header`"),
            ("route=[{path='/a',most=0,cost_header='c'}]", "`per_request = 0`"),
            ("route=[{path='a',per_request=1}]", "must start with `/`"),
            ("origins=['example.com']", "not an origin"),
            ("route=[{path='/a',price=1}]", "unknown field `price`"),
            ("route=[{path='/a',method='G T',per_request=1}]", "not an HTTP method"),
            ("route=[]\nask_ahead_tokens=100", "below 100"),
            ("route=[]\ncount_listen='a:1'", "migrate-store"),
            ("route=[]\ncount_address='a:1'", "migrate-store"),
            ("route=[]\nclaim_every_s=0", "nonzero"),
        ];
        for (rest, advice) in
            others.map(|(rest, advice)| (rest.to_string(), advice)).into_iter().chain(models)
        {
            let error = format!(
                "{:#}",
                Config::parse(format!("{head}{rest}").as_bytes()).err().expect(&rest)
            );
            assert!(error.contains(advice), "{rest}: {error}");
        }
    }
}
