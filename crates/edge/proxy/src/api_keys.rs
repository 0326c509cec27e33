//! The file of local API keys: on each line a key, and perhaps `name=`, `budget=` and `daily=`.

use std::{
    collections::{HashMap, HashSet},
    path::Path,
    sync::Arc,
};

use anyhow::{Context, Error, Result, bail, ensure};
use meterline_gate::shared::key_lines;
use meterline_host::keyfile;
use meterline_protocol::SecretKey;
use meterline_wallet::{Budget, Spender};
use parking_lot::RwLock;
use sha2::{Digest, Sha256};

use crate::{input, reread::Watched};

/// A shorter key could be guessed.
const MIN_KEY_BYTES: usize = 16;
const MAX_NAME_BYTES: usize = 64;
const MAX_KEYS: usize = 10_000;

/// Keys are found by their hashes, so the time of a search says nothing about them.
type Keys = HashMap<[u8; 32], Arc<Spender>>;

pub struct ApiKeys {
    keys: RwLock<Keys>,
    signer: SecretKey,
    pub(crate) file: Watched,
}

impl ApiKeys {
    /// Makes the file first, with one new key, if there is none.
    pub fn open(path: &Path, signer: &SecretKey) -> Result<Self> {
        let read = || {
            if !path.try_exists()? {
                keyfile::write(path, &keyfile::generate())?;
                tracing::info!(file = %path.display(), "made a new API key");
            }
            let file = Watched::new(path);
            let keys = Self::parse(&keyfile::read_private(path)?, signer)?.into();
            anyhow::Ok(Self { keys, signer: signer.clone(), file })
        };
        read().with_context(|| format!("cannot use the API keys in {}", path.display()))
    }

    /// A key that has left the file ends even if the rest is refused, so that no slip keeps it alive.
    pub(crate) fn reread(&self) {
        self.file.poll(|text| {
            let is_private = keyfile::read_private(&self.file.path).map_err(Error::from);
            let parsed = is_private.and_then(|_| Self::parse(text, &self.signer));
            let listed: HashSet<_> = key_lines(text).map(|it| hash(it.1.as_bytes())).collect();
            let mut keys = self.keys.write();
            keys.retain(|key, _| listed.contains(key));
            *keys = parsed?;
            Ok(())
        });
    }

    fn parse(text: &str, signer: &SecretKey) -> Result<Keys> {
        let has_signer = text.to_lowercase().contains(&hex::encode(signer.expose_seed()));
        ensure!(!has_signer, "it holds the signer's key, which no client may have");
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
            let is_new = keys.insert(hash(key.as_bytes()), spender.into()).is_none();
            ensure!(is_new, "line {number}: an earlier line has the same key");
        }
        ensure!((1..=MAX_KEYS).contains(&keys.len()), "it must hold from 1 to {MAX_KEYS} keys");
        Ok(keys)
    }

    pub(crate) fn spender(&self, key: &[u8]) -> Option<Arc<Spender>> {
        self.keys.read().get(&hash(key)).cloned()
    }
}

fn hash(key: &[u8]) -> [u8; 32] {
    Sha256::digest(key).into()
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
        let signer = keyfile::generate();
        let keys = ApiKeys::parse(text, &signer).unwrap();
        let budget = Budget { total: Amount(2_000_000), daily: Amount(100_000) };
        assert_eq!(*keys[&hash(b"secret-0123456789")], Spender { name: "a".into(), budget });
        assert_eq!(keys.len(), 1);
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
            let error = ApiKeys::parse(text, &signer).err().unwrap_or_else(|| panic!("{text}"));
            assert!(!format!("{error:#}").contains("secret"), "{error:#}");
        }
    }
}
