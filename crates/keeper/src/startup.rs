//! A start while the ledger is away, from what the store last saved of it.
//!
//! A running process sells for a [`TERM`] after it last saw its store's name. A new one may use up the
//! rest of that term, if the store's witnesses know of nothing newer.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_client::{Client, Provider};
use meterline_host::{Os, System};
use meterline_protocol::{
    Amount, HubId, LedgerId, SecretKey, encode,
    ledger::{BLOCK_INTERVAL, HubInfo, ProviderInfo},
    mark::Mark,
    relay::RelayInfo,
};
use tokio::time::{Instant, sleep};

use crate::{
    Error, Location, hubs::Hubs, marks::Witnesses, postgres::Database, predecessor::TERM,
    storage::Memo, store::Store,
};

/// How long a start waits for the ledger alone.
const PATIENCE: Duration = Duration::from_secs(2);
/// A view that differs only in sums and roots is saved this often.
const SAVE_INTERVAL: Duration = Duration::from_secs(300);

/// What the ledger said when it last named the store.
#[derive(BorshSerialize, BorshDeserialize)]
struct View {
    ledger: LedgerId,
    at_ms: u64,
    us: ProviderInfo,
    /// The live ones, each with when it was read.
    hubs: Vec<(HubInfo, u64)>,
}

/// An encoded [`View`]. One that this release cannot read counts as none.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Saved(Vec<u8>);

impl Memo for Saved {
    const NAME: &str = "ledger";
    const ID: u64 = 12;
}

impl Saved {
    /// One from the future has no known age.
    fn within(&self, age: Duration) -> Option<View> {
        let view: View = borsh::from_slice(&self.0).ok()?;
        (Duration::from_millis(Os.unix_ms().checked_sub(view.at_ms)?) < age).then_some(view)
    }
}

impl View {
    /// Reads it from a store that is not open. Whoever opens that will report any trouble.
    async fn at(location: &Location, client: &Client) -> Option<Self> {
        let saved: Saved = match location {
            Location::File(file) => Store::peek(file)?,
            Location::Postgres(url) => Database::peek(url).await?,
        };
        saved.within(TERM).filter(|it| it.ledger == client.ledger().id())
    }

    fn ways(&self) -> Vec<(HubId, &[String], &[RelayInfo])> {
        self.hubs.iter().map(|(it, _)| (it.id, &it.addresses[..], &it.relays[..])).collect()
    }
}

fn to_ms(instant: Instant) -> u64 {
    Os.unix_ms().saturating_sub(instant.elapsed().as_millis() as u64)
}

fn to_instant(unix_ms: u64) -> Option<Instant> {
    Instant::now().checked_sub(Duration::from_millis(Os.unix_ms().saturating_sub(unix_ms)))
}

/// The steps of one process's start. Once one has done without the ledger, the next does not wait for it.
#[derive(Clone, Default)]
pub struct Startup {
    is_ledger_away: Arc<AtomicBool>,
}

impl Startup {
    /// The provider that `from_ledger` finds, or else the one that a store knows by one of the `keys`.
    pub async fn provider<E>(
        &self,
        client: &Client,
        (keys, stores): (&[SecretKey], &[Location]),
        from_ledger: impl Future<Output = Result<Provider, E>>,
    ) -> Result<Provider, E> {
        let saved = || async move {
            for store in stores {
                if let Some(View { us, .. }) = View::at(store, client).await
                    && let Some(key) = keys.iter().find(|it| it.public() == us.key)
                {
                    return Some(Ok(Provider::new(client, us.id, key.clone())));
                }
            }
            None
        };
        self.or_saved(from_ledger, saved).await
    }

    pub(crate) async fn info(
        &self,
        provider: &Provider,
        store: &Location,
    ) -> Result<ProviderInfo, Error> {
        let saved = || async move {
            let us = View::at(store, provider.client()).await?.us;
            ((us.id, us.key) == (provider.id(), provider.key().public())).then_some(Ok(us))
        };
        Ok(self.or_saved(provider.info(), saved).await?)
    }

    pub(crate) fn is_ledger_away(&self) -> bool {
        self.is_ledger_away.load(Relaxed)
    }

    async fn or_saved<T, F: Future<Output = Option<T>>>(
        &self,
        from_ledger: impl Future<Output = T>,
        saved: impl Fn() -> F,
    ) -> T {
        let from_store = async move {
            if !self.is_ledger_away() {
                sleep(PATIENCE).await;
            }
            loop {
                if let Some(found) = saved().await {
                    return found;
                }
                sleep(BLOCK_INTERVAL / 4).await;
            }
        };
        let (found, is_away) = tokio::select! {
            biased;
            found = Box::pin(from_ledger) => (found, false),
            found = Box::pin(from_store) => (found, true),
        };
        self.is_ledger_away.store(is_away, Relaxed);
        found
    }
}

impl Hubs {
    /// Finds the store's name, and what a payment needs at each live hub that it has taken one at.
    pub async fn start_up(&self, startup: &Startup) -> Result<(), Error> {
        self.witnesses.read_last_key(&self.store).await?;
        let (asked, client) = (Instant::now(), self.provider.client());
        let from_ledger = async {
            let us = self.provider.info().await?;
            Ok::<_, Error>(Some((us, client.ledger().hubs().await?)))
        };
        let saved =
            || async move { self.start_from_view().await.transpose().map(|it| it.map(|()| None)) };
        let Some((us, hubs)) = startup.or_saved(from_ledger, saved).await? else { return Ok(()) };
        hubs.iter().for_each(|it| self.witnesses.learn(it, asked));
        self.store.check_position(us.last_store).await?;
        self.note_marks(&self.witnesses.ask().await.unwrap_or_default()).await?;
        self.learn_those_in_use().await?;
        self.be_named(us, asked).await
    }

    /// It is `None` if only the ledger can say whether the store may sell.
    async fn start_from_view(&self) -> Result<Option<()>, Error> {
        let (store, ours) = (&self.store, (self.store.instance(), self.store.restored()));
        let view = store.update(|it: &mut Saved| it.within(TERM)).await?;
        let is_ours =
            |it: &View| (it.us.store, it.us.key) == (Some(ours.0), self.provider.key().public());
        let Some(View { at_ms, hubs, .. }) = view.filter(is_ours) else { return Ok(None) };
        let Some(named) = to_instant(at_ms) else { return Ok(None) };
        for (info, read_ms) in hubs {
            self.witnesses.learn(&info, to_instant(read_ms).unwrap_or(named));
        }
        let is_successors = |it: &Mark| match it.store == ours.0 {
            true => it.generation > ours.1,
            false => it.latest_call_ms > at_ms,
        };
        let marks = self.witnesses.ask().await.filter(|all| !all.iter().any(is_successors));
        let Some(marks) = marks else { return Ok(None) };
        self.note_marks(&marks).await?;
        self.learn_those_in_use().await?;
        self.all().iter().for_each(|hub| hub.standing.lock().note_no_news());
        self.witnesses.draw_token(store).await?;
        tracing::warn!("the ledger is away, so the store's saved view of it is used");
        self.is_unconfirmed.store(true, Relaxed);
        *self.named.lock() = Some(named);
        Ok(Some(()))
    }

    async fn learn_those_in_use(&self) -> Result<(), Error> {
        let stored = self.store.takings().await?;
        for (info, read) in self.witnesses.live_hubs() {
            if stored.get(&info.id).is_some_and(|it| it.total > Amount::ZERO) {
                self.provider.client().route_to(&info);
                self.learn_as_of(info, read);
            }
        }
        Ok(())
    }

    /// Notes that the ledger named this store, in `us`, at some time since `asked`.
    pub async fn note_named(&self, us: &ProviderInfo, asked: Instant) {
        self.is_unconfirmed.store(false, Relaxed);
        {
            let mut named = self.named.lock();
            *named = named.max(Some(asked));
        }
        if self.store.progress().is_none() {
            return;
        }
        let hubs = self.witnesses.live_hubs().into_iter().map(|(info, read)| (info, to_ms(read)));
        let new = View {
            ledger: self.provider.client().ledger().id(),
            at_ms: to_ms(asked),
            us: us.clone(),
            hubs: hubs.collect(),
        };
        let save = move |saved: &mut Saved| {
            let is_like = |it: View| {
                (it.us.key, it.us.store, it.ways()) == (new.us.key, new.us.store, new.ways())
            };
            if !saved.within(SAVE_INTERVAL).is_some_and(is_like) {
                saved.0 = encode(&new);
            }
        };
        let saved = self.store.update(save).await;
        if let Err(error) = saved.and(Witnesses::note_key(&self.store, us.key).await) {
            tracing::warn!(%error, "cannot save the view of the ledger just now");
        }
    }
}
