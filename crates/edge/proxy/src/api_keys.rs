//! The file of local API keys: on each line a key, and perhaps `name=`, `budget=` and `daily=`.

use std::{collections::HashMap, path::Path, sync::Arc};

use anyhow::{Context, Error, Result, bail, ensure};
use meterline_gate::shared::key_lines;
use meterline_host::keyfile;
use meterline_protocol::SecretKey;
use meterline_wallet::{Budget, Spender};
use sha2::{Digest, Sha256};

use crate::input;

/// A shorter key could be guessed.
const MIN_KEY_BYTES: usize = 16;
const MAX_NAME_BYTES: usize = 64;
const MAX_KEYS: usize = 10_000;

/// Keys are found by their hashes, so the time of a search says nothing about them.
pub struct ApiKeys(HashMap<[u8; 32], Arc<Spender>>);

impl ApiKeys {
    /// Makes the file first, with one new key, if there is none.
    pub fn open(path: &Path, signer: &SecretKey) -> Result<Self> {
        let read = || {
            if !path.try_exists()? {
                keyfile::write(path, &keyfile::generate())?;
                tracing::info!(file = %path.display(), "made a new API key");
            }
            let text = keyfile::read_private(path)?;
            let has_signer = text.to_lowercase().contains(&hex::encode(signer.expose_seed()));
            ensure!(!has_signer, "it holds the signer's key, which no client may have");
            Self::parse(&text)
        };
        read().with_context(|| format!("cannot use the API keys in {}", path.display()))
    }

    fn parse(text: &str) -> Result<Self> {
        let mut keys = HashMap::new();
        let mut budgets = HashMap::new();
        for (number, key, options) in key_lines(text) {
            let spender =
                spender(key, options.into_iter()).with_context(|| format!("line {number}"))?;
            let budget = budgets.entry(spender.name.clone()).or_insert(spender.budget);
            ensure!(
                *budget == spender.budget,
                "line {number}: keys of one name must have the same budgets"
            );
            let is_new = keys.insert(Sha256::digest(key).into(), spender.into()).is_none();
            ensure!(is_new, "line {number}: an earlier line has the same key");
        }
        ensure!((1..=MAX_KEYS).contains(&keys.len()), "it must hold from 1 to {MAX_KEYS} keys");
        Ok(Self(keys))
    }

    pub(crate) fn spender(&self, key: &[u8]) -> Option<&Arc<Spender>> {
        self.0.get(&<[u8; 32]>::from(Sha256::digest(key)))
    }
}

/// No message quotes the line, which holds a secret.
fn spender<'a>(key: &str, options: impl Iterator<Item = &'a str>) -> Result<Spender> {
    let is_plain = |text: &str, others: &str| {
        text.chars().all(|it| it.is_ascii_alphanumeric() || others.contains(it))
    };
    ensure!(
        key.len() >= MIN_KEY_BYTES && is_plain(key.trim_end_matches('='), "-._~+/"),
        "it must begin with a key of at least {MIN_KEY_BYTES} letters, digits or any of -._~+/"
    );
    let (mut name, mut total, mut daily) = (None, None, None);
    for option in options {
        let (setting, value) = match option.split_once('=') {
            Some(("name", value)) => (&mut name, value),
            Some(("budget", value)) => (&mut total, value),
            Some(("daily", value)) => (&mut daily, value),
            _ => bail!("only name=, budget= and daily= may follow the key, with no spaces in them"),
        };
        ensure!(
            setting.replace(value.trim_matches(['"', '\''])).is_none(),
            "a setting is repeated"
        );
    }
    let name =
        name.map_or_else(|| format!("key-{}", hex::encode(&Sha256::digest(key)[..6])), Into::into);
    ensure!(
        (1..=MAX_NAME_BYTES).contains(&name.len()) && is_plain(&name, "-._@"),
        "a name has up to {MAX_NAME_BYTES} letters, digits or any of -._@"
    );
    let limit = |text: Option<&str>, none| text.map_or(Ok(none), input::amount).map_err(Error::msg);
    let none = Budget::UNLIMITED;
    let budget = Budget { total: limit(total, none.total)?, daily: limit(daily, none.daily)? };
    Ok(Spender { name, budget })
}

#[cfg(test)]
mod tests {
    use meterline_protocol::Amount;

    use super::*;

    #[test]
    fn a_key_gets_its_budgets_or_the_whole_file_is_refused() {
        let text = "# agents\r\n\r\n secret-0123456789 daily='$0.10' name=a budget=2usd # ours\r\n";
        let keys = ApiKeys::parse(text).unwrap();
        let budget = Budget { total: Amount(2_000_000), daily: Amount(100_000) };
        assert_eq!(
            **keys.spender(b"secret-0123456789").unwrap(),
            Spender { name: "a".into(), budget }
        );
        assert_eq!(keys.spender(b"secret-012345678"), None);
        for text in [
            "",
            "secret",
            "API_KEY=secret-0123456789",
            "secret-0123456789 budgit=$1",
            "secret-0123456789 budget=1.5",
            "secret-0123456789 budget=5 usd",
            "secret-0123456789 budget=$1 budget=$9",
            "secret-0123456789\nsecret-0123456789 budget=$1",
            "secret-0123456789 name=a budget=$1\nsecret-9876543210 name=a",
        ] {
            let error = ApiKeys::parse(text).err().unwrap_or_else(|| panic!("{text}"));
            assert!(!format!("{error:#}").contains("secret"), "{error:#}");
        }
    }
}
