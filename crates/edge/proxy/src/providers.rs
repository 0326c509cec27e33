//! The providers that may be paid, and which of them a request is for.
//!
//! A client never names an origin itself, or it could pay a site of its own, or reach any host that
//! the proxy can.

use std::{collections::HashMap, fs, path::Path, sync::Arc};

use anyhow::{Context, Error, Result, bail, ensure};
use hyper::Uri;
use meterline_gate::{
    Origin,
    shared::{fit_connections, key_lines},
};
use parking_lot::RwLock;

use crate::{
    input,
    reread::Watched,
    upstream::{Connections, Upstream},
};

/// As many as a wallet deals with.
const MAX_PROVIDERS: usize = 4096;
const MAX_CLIENTS: usize = 4096;
/// Besides its own, a call may need a connection to the provider for its answer and one to pay.
const UPSTREAM_PER_CALL: usize = 2;

pub struct Providers {
    /// By the first segment of a request's path. A lone provider has no name, and gets every path.
    by_name: RwLock<HashMap<String, Arc<Upstream>>>,
    connections: Arc<Connections>,
    /// How many clients may be connected, so that there are descriptors for their calls.
    pub(crate) most_clients: usize,
    pub(crate) file: Option<Watched>,
}

impl Providers {
    pub fn one(origin: Origin) -> Result<Self> {
        let this = Self::empty(None)?;
        this.replace(HashMap::from([(String::new(), origin)]))?;
        Ok(this)
    }

    /// On each line of the file is an origin, perhaps after a name.
    pub fn open(path: &Path) -> Result<Self> {
        let this = Self::empty(Some(Watched::new(path)))?;
        let read = || this.replace(parse(&meterline_host::text::decode(&fs::read(path)?))?);
        read().with_context(|| format!("cannot use the providers in {}", path.display()))?;
        Ok(this)
    }

    fn empty(file: Option<Watched>) -> Result<Self> {
        let most_clients = fit_connections(MAX_CLIENTS, 1 + UPSTREAM_PER_CALL);
        let connections = Connections::new(UPSTREAM_PER_CALL * most_clients)?;
        Ok(Self { by_name: RwLock::default(), connections, most_clients, file })
    }

    pub(crate) fn reread(&self) {
        self.file.iter().for_each(|file| file.poll(|text| self.replace(parse(text)?)));
    }

    /// A provider that stays keeps its connections.
    fn replace(&self, listed: HashMap<String, Origin>) -> Result<()> {
        let mut all = HashMap::new();
        for (name, origin) in listed {
            let known = self.by_name.read().get(&name).filter(|it| it.origin == origin).cloned();
            let new = || Upstream::new(origin, &name, self.connections.clone()).map(Arc::new);
            let upstream = known.map_or_else(new, Ok)?;
            all.insert(name, upstream);
        }
        *self.by_name.write() = all;
        Ok(())
    }

    /// Takes the provider's name off the front of `uri`.
    pub(crate) fn find(&self, uri: &mut Uri) -> Option<Arc<Upstream>> {
        if self.file.is_none() {
            return self.by_name.read().get("").cloned();
        }
        let target = uri.path_and_query()?.as_str().strip_prefix('/')?;
        let (name, rest) = target.split_at(target.find(['/', '?']).unwrap_or(target.len()));
        let upstream = self.by_name.read().get(&name.to_ascii_lowercase()).cloned()?;
        let rest = format!("/{}", rest.strip_prefix('/').unwrap_or(rest));
        *uri = Uri::builder().path_and_query(rest).build().ok()?;
        Some(upstream)
    }

    pub(crate) fn all(&self) -> Vec<Arc<Upstream>> {
        self.by_name.read().values().cloned().collect()
    }
}

/// No message quotes a line, since this may be the file of API keys by mistake.
fn parse(text: &str) -> Result<HashMap<String, Origin>> {
    let mut all = HashMap::new();
    for (number, first, rest) in key_lines(text) {
        let (name, origin) = provider(first, &rest).with_context(|| format!("line {number}"))?;
        ensure!(all.insert(name, origin).is_none(), "line {number}: an earlier line has that name");
    }
    ensure!(all.len() <= MAX_PROVIDERS, "it may list at most {MAX_PROVIDERS} providers");
    Ok(all)
}

fn provider(first: &str, rest: &[&str]) -> Result<(String, Origin)> {
    let (name, origin) = match rest {
        [] => (None, first),
        [origin] => (Some(first), *origin),
        _ => bail!("write an origin such as https://api.example.com, perhaps after a name"),
    };
    let origin = input::origin(origin).map_err(Error::msg)?;
    let host = origin.as_str().split_once("://").expect("an origin has a scheme").1;
    let name = name.unwrap_or(host).to_ascii_lowercase();
    let is_plain = name.chars().all(|it| it.is_ascii_alphanumeric() || "-._:".contains(it));
    ensure!(
        is_plain && name.starts_with(|it: char| it.is_ascii_alphanumeric()),
        "put a name before the origin, of a letter or a digit and then any of those or -._:"
    );
    Ok((name, origin))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_goes_only_to_a_listed_provider() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(file.path(), "# ours\nSearch http://a.example/v1\r\nlocalhost:8402\n").unwrap();
        let providers = Providers::open(file.path()).unwrap();
        for (target, expected) in [
            ("/search/v1/x?q=/y", Some("http://a.example/v1/x?q=/y")),
            ("/SEARCH", Some("http://a.example/")),
            ("/search?q", Some("http://a.example/?q")),
            ("/search//b.example/x", Some("http://a.example//b.example/x")),
            ("/localhost:8402/x", Some("http://localhost:8402/x")),
            ("/a.example/x", None),
            ("/searches/x", None),
            ("//search/x", None),
            ("/", None),
        ] {
            let mut uri = Uri::builder().path_and_query(target).build().unwrap();
            let found = providers.find(&mut uri).map(|it| format!("{}{uri}", it.origin));
            assert_eq!(found.as_deref(), expected, "{target}");
        }
    }

    #[test]
    fn an_unclear_line_refuses_the_whole_file() {
        for text in [
            "a a.example\nA b.example",
            "a a.example budget=$1",
            "a/b a.example",
            ".. a.example",
            "https://a.example/path",
            "a https://user:secret@a.example",
        ] {
            let error = parse(text).err().unwrap_or_else(|| panic!("{text}"));
            assert!(!format!("{error:#}").contains("secret"), "{error:#}");
        }
    }
}
