//! Restarts the count of exposure before a store is [named](crate::naming), since another store may
//! have taken payments meanwhile.
//!
//! A new count has a whole cap of room. So a process that found no name, and then stalled, must not
//! restart a count on which another has begun to sell. A fencing token in each hub's record stops it.

use meterline_host::{Os, System};
use meterline_protocol::{Height, HubId, ledger::ProviderInfo};

use crate::{
    Error, exposure::sum, hubs::Hubs, predecessor::Predecessor, recovery::most, store::HubView,
};

impl Hubs {
    /// Processes that start together share the tokens, so none of them holds up another.
    pub async fn draw_restart_tokens(&self) -> Result<Vec<(HubId, u64)>, Error> {
        let (mut tokens, new) = (Vec::new(), Os.random());
        for id in self.store.takings().await?.into_keys() {
            let draw = move |view: &mut HubView| *view.record.restart_token.get_or_insert(new);
            tokens.push((id, self.store.update_hub(id, draw).await?));
        }
        Ok(tokens)
    }

    /// `us` names no store, and was read after the tokens were drawn. Returns false if one of them
    /// has been revoked.
    pub async fn start_new_count(
        &self,
        us: &ProviderInfo,
        tokens: Vec<(HubId, u64)>,
    ) -> Result<bool, Error> {
        let now = self.provider.client().ledger().reach(Height(0)).await?;
        let other = us.last_store.filter(|it| it.store != self.store.instance());
        if let Some(last) = other {
            self.store.note_predecessor(Predecessor { store: last.store, ended: now }).await?;
        }
        let accounts = self.store.accounts().await?;
        for (id, token) in tokens {
            let unanswered = self.store.unanswered_at(id).await?;
            let undecided = sum(unanswered.iter().map(most).chain([accounts.undecided(id)]));
            let hub = self.look_up(id).await?;
            let _turn = hub.counting.lock().await;
            let rooted = hub.standing.lock().rooted();
            let restart = move |view: &mut HubView| {
                if view.record.restart_token != Some(token) {
                    return false;
                }
                view.record.count = view.record.count.successor(rooted, undecided, &view.takings);
                if other.is_some() {
                    view.record.count.note_other_store();
                }
                view.takings.note_beginning(None);
                true
            };
            if !self.store.update_hub(id, restart).await? {
                return Ok(false);
            }
            hub.standing.lock().is_counted = false;
        }
        self.store.witnessed().await.map(|()| true)
    }

    /// A process calls this once it has found the store named, before it takes any payment.
    pub async fn revoke_restart_tokens(&self) -> Result<(), Error> {
        let revoke = |view: &mut HubView| {
            view.record.restart_token = None;
            view.record.count.began()
        };
        for id in self.store.takings().await?.into_keys() {
            let began = self.store.update_hub(id, revoke).await?;
            // Another process may have restarted the count since this one worked out its limit.
            if let Some(hub) = self.find(id) {
                let _turn = hub.counting.lock().await;
                let mut standing = hub.standing.lock();
                standing.is_counted &= standing.takings.began == began;
            }
        }
        Ok(())
    }
}
