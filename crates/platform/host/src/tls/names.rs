//! Looks host names up, and remembers the last answer for each.
//!
//! With one silent name server a lookup takes 5 s, which is longer than any caller waits for a
//! connection. So a lookup outlives the call that began it, and a slow or failed one is covered by
//! the answer before.

use std::{
    collections::BTreeMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Mutex,
    thread,
    time::{Duration, Instant},
};

use tokio::{sync::watch, time::timeout};

/// For how long after its start a lookup is waited for, if there is an old answer.
const PATIENCE: Duration = Duration::from_millis(100);
const MAX_NAMES: usize = 4096;

pub static NAMES: Names = Names::new(|name| Ok(name.to_socket_addrs()?.collect()));

/// The addresses of `host:port`. A library's own lookup panics if no thread can be started.
pub async fn look_up(address: &str) -> io::Result<Vec<SocketAddr>> {
    match address.parse() {
        Ok(address) => Ok(vec![address]),
        Err(_) => NAMES.addresses(address).await,
    }
}

pub struct Names {
    look_up: fn(&str) -> io::Result<Vec<SocketAddr>>,
    known: Mutex<BTreeMap<String, watch::Sender<Known>>>,
}

#[derive(Default)]
struct Known {
    /// What the last lookup that succeeded found.
    addresses: Vec<SocketAddr>,
    /// Why the last lookup failed, if it did.
    failure: String,
    /// When the lookup that is under way began.
    asked: Option<Instant>,
}

impl Names {
    pub const fn new(look_up: fn(&str) -> io::Result<Vec<SocketAddr>>) -> Self {
        Self { look_up, known: Mutex::new(BTreeMap::new()) }
    }

    /// `name` has the form `host:port`. The result is never empty.
    pub async fn addresses(&self, name: &str) -> io::Result<Vec<SocketAddr>> {
        let mut known = self.refresh(name);
        let has_old_answer = !known.borrow().addresses.is_empty();
        let waited = known.borrow().asked.map_or(Duration::ZERO, |it| it.elapsed());
        let answered = async { drop(known.wait_for(|known| known.asked.is_none()).await) };
        match has_old_answer {
            true => timeout(PATIENCE.saturating_sub(waited), answered).await.unwrap_or(()),
            false => answered.await,
        }
        let known = known.borrow();
        match known.addresses.is_empty() {
            true => Err(io::Error::other(format!("cannot look up {name}: {}", known.failure))),
            false => Ok(known.addresses.clone()),
        }
    }

    /// The addresses that are known once any lookup that is under way has ended.
    pub async fn newest(&self, name: &str) -> Vec<SocketAddr> {
        let known = self.known.lock().expect("a panic aborts").get(name).map(|it| it.subscribe());
        let Some(mut known) = known else { return Vec::new() };
        let answered = known.wait_for(|known| known.asked.is_none()).await;
        answered.map_or(Vec::new(), |known| known.addresses.clone())
    }

    /// Begins a lookup if the name has no answer yet, so that a later caller finds one.
    pub fn prepare(&self, name: &str) {
        let has_answer = |known: &watch::Sender<Known>| !known.borrow().addresses.is_empty();
        if !self.known.lock().expect("a panic aborts").get(name).is_some_and(has_answer) {
            drop(self.refresh(name));
        }
    }

    /// Begins a lookup, unless one of this name is under way.
    fn refresh(&self, name: &str) -> watch::Receiver<Known> {
        let mut all = self.known.lock().expect("a panic aborts");
        if all.len() >= MAX_NAMES && !all.contains_key(name) {
            all.pop_first();
        }
        let known = all.entry(name.into()).or_default();
        if known.borrow().asked.is_none() {
            known.send_modify(|known| known.asked = Some(Instant::now()));
            let (look_up, name, entry) = (self.look_up, name.to_owned(), known.clone());
            let started = thread::Builder::new().name("lookup".into()).spawn(move || {
                let found = look_up(&name);
                entry.send_modify(|known| known.finish(found));
            });
            if let Err(error) = started {
                known.send_modify(|known| known.finish(Err(error)));
            }
        }
        known.subscribe()
    }
}

impl Known {
    fn finish(&mut self, found: io::Result<Vec<SocketAddr>>) {
        self.asked = None;
        match found {
            Ok(addresses) if addresses.is_empty() => self.failure = "it has no address".into(),
            Ok(addresses) => self.addresses = addresses,
            Err(error) => self.failure = error.to_string(),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

    use super::*;

    async fn port(names: &Names) -> u16 {
        names.addresses("node:1").await.unwrap()[0].port()
    }

    #[tokio::test]
    async fn a_lookup_that_outlasts_its_caller_serves_the_next_one() {
        let names = Names::new(|_| {
            static LOOKUPS: AtomicU16 = AtomicU16::new(0);
            match LOOKUPS.fetch_add(1, Relaxed) {
                0 => thread::sleep(Duration::from_secs(1)),
                _ => thread::sleep(Duration::MAX),
            }
            Ok(vec![([127, 0, 0, 1], 7).into()])
        });
        let mut tries = 0;
        while timeout(3 * PATIENCE, port(&names)).await.is_err() {
            tries += 1;
            assert!(tries < 100);
        }
        // Every further lookup hangs.
        assert_eq!(port(&names).await, 7);
    }

    #[tokio::test]
    async fn an_answer_is_kept_through_failures_until_another_replaces_it() {
        static PORT: AtomicU16 = AtomicU16::new(0);
        let names = Names::new(|_| match PORT.load(Relaxed) {
            0 => Err(io::Error::other("no name server answers")),
            port => Ok(vec![([127, 0, 0, 1], port).into()]),
        });
        let error = names.addresses("node:1").await.unwrap_err();
        assert!(error.to_string().contains("no name server answers"));
        PORT.store(7, Relaxed);
        assert_eq!(port(&names).await, 7);
        PORT.store(0, Relaxed);
        assert_eq!(port(&names).await, 7);
        PORT.store(8, Relaxed);
        let replaced = async { while port(&names).await != 8 {} };
        timeout(Duration::from_secs(30), replaced).await.unwrap();
    }
}
