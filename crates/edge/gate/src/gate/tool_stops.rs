//! Passes on a client's cancellation of a call, its wallet's word that it has left one, and its end of a session.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use hyper::{StatusCode, http::request::Parts};
use meterline_orders::{Command, Progress, Verdict};
use serde_json::Value;
use tokio::{task::JoinSet, time::sleep};

use super::{
    Gate, busy, call_alias::is_alias, charge::FundedCall, tool_call::SESSION, tool_charge::cancel,
    tool_list::Listed, tool_notes::News, upstream::passed_on,
};
use crate::http::{self, Response};

const LOOK_INTERVAL: Duration = Duration::from_secs(1);

impl Gate {
    /// Cancels the call once its payer lists it as unanswered, at any instance. It looks until the set is dropped.
    pub(super) fn cancel_if_abandoned(
        self: &Arc<Self>,
        funds: &FundedCall,
        listed: Arc<Listed>,
    ) -> JoinSet<()> {
        let (gate, signer, call) = (self.clone(), funds.running.signer(), funds.running.id());
        JoinSet::from_iter([async move {
            loop {
                sleep(LOOK_INTERVAL).await;
                let store = gate.instance.keeper.orders();
                let read = store.run(signer, Command::Read { call }, None);
                let verdict = Box::pin(read).await.map(|it| it.verdict);
                if let Ok(Verdict::Running(Progress { is_abandoned: true, .. })) = verdict {
                    return gate.cancel_soon(&listed);
                }
            }
        }])
    }

    pub(super) async fn cancel_call(
        self: &Arc<Self>,
        head: Parts,
        path: &str,
        id: &Value,
        body: Vec<u8>,
    ) -> Response {
        let accepted = || http::typed(StatusCode::ACCEPTED, "application/json", "");
        if let Some(session) = head.headers.get(SESSION) {
            // A tool may have told its payer the alias itself.
            let calls = self.tools.in_session(session);
            if let Some(call) = calls.iter().rfind(|it| it.id == *id || *id == it.alias) {
                self.cancel_soon(call);
                return accepted();
            }
            self.post(session, News::Cancelled(id)).await;
        }
        match is_alias(id) {
            true => accepted(),
            false => passed_on(self.send_message(head, path, body.into(), None).await),
        }
    }

    pub(super) fn cancel_soon(self: &Arc<Self>, call: &Arc<Listed>) {
        if std::mem::replace(&mut call.state.lock().is_cancelled, true) {
            return;
        }
        call.note_stop();
        if call.is_cancelled_by_closing() {
            return call.must_close.notify_one();
        }
        let (gate, call) = (self.clone(), call.clone());
        tokio::spawn(async move { cancel(&gate, &call).await });
    }

    pub(super) async fn end_session(self: &Arc<Self>, head: Parts, path: &str) -> Response {
        if let Some(session) = head.headers.get(SESSION) {
            if !self.post(session, News::Ended).await {
                return busy("the session cannot be ended just now");
            }
            self.tools.in_session(session).iter().for_each(|it| it.note_stop());
        }
        passed_on(self.send_message(head, path, Bytes::new(), None).await)
    }
}
