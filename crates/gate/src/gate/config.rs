//! The gate's TOML file.

use std::{
    collections::BTreeMap,
    fs,
    num::{NonZeroU32, NonZeroUsize},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use meterline_keeper::Policy;
use meterline_protocol::Amount;
use serde::Deserialize;

use super::{meter::UNIT, routes::Route};
use crate::Origin;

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
    pub network_file: PathBuf,
    pub key_file: PathBuf,
    pub folder: PathBuf,
    #[serde(rename = "route")]
    pub(super) routes: Vec<Route>,
    /// This instance's name in the address to which a stream's payments go. Random by default.
    pub instance: Option<String>,
    #[serde(default = "seconds::<60>")]
    pub claim_every_s: NonZeroU32,
    #[serde(default = "cap")]
    pub cap: Amount,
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
}

fn seconds<const N: u32>() -> NonZeroU32 {
    const { NonZeroU32::new(N).unwrap() }
}

fn size<const N: usize>() -> NonZeroUsize {
    const { NonZeroUsize::new(N).unwrap() }
}

fn cap() -> Amount {
    Policy::default().cap
}

fn ask_ahead_tokens() -> u64 {
    20
}

impl Config {
    /// Reads the file, and makes its paths relative to its folder.
    pub fn read(path: &Path) -> Result<Self> {
        let read = || Self::parse(&fs::read_to_string(path)?);
        let mut config = read().with_context(|| format!("gate file {}", path.display()))?;
        for file in [&mut config.network_file, &mut config.key_file, &mut config.folder] {
            *file = path.parent().unwrap_or(path).join(&file);
        }
        Ok(config)
    }

    fn parse(text: &str) -> Result<Self> {
        let config: Self = toml::from_str(text)?;
        ensure!(config.ask_ahead_tokens < UNIT, "`ask_ahead_tokens` must be below {UNIT}");
        let plain = |name: &str| name.bytes().all(|it| it.is_ascii_alphanumeric() || it == b'-');
        ensure!(
            config.instance.as_deref().is_none_or(|name| !name.is_empty() && plain(name)),
            "`instance` must be letters, digits and hyphens"
        );
        Ok(config)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wrong_file_is_told_what_to_change() {
        let head = "listen='a'\nupstream='b'\nnetwork_file='c'\nkey_file='d'\nfolder='e'\n";
        let cases = [
            ("", "missing field `route`"),
            ("route=[{path='/a'}]", "either `per_request` or `per_100_tokens`"),
            ("route=[{path='/a',per_request=1,per_100_tokens=1}]", "either `per_request` or"),
            ("route=[{path='/a',per_100_tokens=0}]", "`per_request = 0`"),
            ("route=[{path='a',per_request=1}]", "must start with `/`"),
            ("route=[{path='/a/*/b',per_request=1}]", "only at its end"),
            ("route=[{path='/a',price=1}]", "unknown field `price`"),
            ("route=[{path='/a',method='G T',per_request=1}]", "not an HTTP method"),
            ("route=[]\nask_ahead_tokens=100", "below 100"),
            ("route=[]\ninstance='a/b'", "letters, digits"),
            ("route=[]\nclaim_every_s=0", "nonzero"),
        ];
        for (rest, advice) in cases {
            let error = Config::parse(&format!("{head}{rest}")).err().expect(rest).to_string();
            assert!(error.contains(advice), "{rest}: {error}");
        }
    }
}
