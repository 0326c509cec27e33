//! The serving side of the ledger's protocol, which the mock and the mirror of a real chain share.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use meterline_host::{Host, Priority, Probe};
use meterline_listener::{Class, Listener, Listening, Settings};
use meterline_protocol::{
    Height, SecretKey,
    ledger::{
        Status,
        wire::{Finding, Query},
    },
};
use tokio::sync::oneshot;

use crate::connection::{self, Audience, Node};
pub use crate::{
    connection::Decision,
    copies::Copies,
    machine::{Publisher, Verdict, View},
};

/// What gets one listener's transactions into blocks.
pub trait Backend: Send + Sync + 'static {
    /// About how much memory a request takes while it waits for its answer.
    const UNANSWERED_BYTES: usize;
    /// How often to tell a sender that its [`Decision`] is still to come, if those take long.
    const WAITING_EVERY: Option<Duration>;

    fn standing(&self) -> Standing;
    /// Resolves as soon as it is not serving.
    fn stops_serving(&self) -> impl Future<Output = ()> + Send;
    /// Waits until the view has every block that was finished before this call, if it can.
    fn catch_up(&self) -> impl Future<Output = bool> + Send;
    /// The answer as of some block, no older than the view's. `None` if only another node can know.
    fn find(&self, view: &View, query: Query) -> Option<(Height, Finding)> {
        let chain = view.chain();
        Some((chain.height(), chain.read(|it| it.find(query))))
    }
    /// Takes a transaction. Its connection reads nothing meanwhile, so if this takes long, it must
    /// call `still_waiting` every few seconds.
    fn offer(
        &self,
        transaction: Vec<u8>,
        still_waiting: impl Fn() + Send + Sync,
    ) -> impl Future<Output = Decision> + Send;
}

/// The fields of [`Status`] that are about the node, and not about the chain.
pub struct Standing {
    pub replica: u8,
    pub leader: Option<u8>,
    pub serving: bool,
    pub waiting_for: Vec<u8>,
}

/// Two listeners. In each pair here the public's comes first, and then that of the admitted keys.
pub struct Server {
    sockets: [Box<dyn meterline_host::Listener>; 2],
    settings: Settings,
}

impl Server {
    pub async fn bind(
        host: &Host,
        [public, admitted]: [&str; 2],
        key: &SecretKey,
        settings: Settings,
    ) -> io::Result<Self> {
        let sockets = [host.net.listen(public, key).await?, host.net.listen(admitted, key).await?];
        Ok(Self { sockets, settings })
    }

    /// Serves the public on threads of its own, so that a flood of it delays nothing else. The
    /// future serves the admitted keys, and dropping it stops both.
    pub fn start<B: Backend>(
        self,
        host: &Host,
        view: &View,
        [public, admitted]: [B; 2],
        probe: &Probe<Listening<Status>>,
    ) -> impl Future<Output = Infallible> + use<B> {
        let node = |audience, backend| Arc::new(Node { audience, view: view.clone(), backend });
        let (public, admitted) =
            (node(Audience::Anyone, public), node(Audience::Admitted, admitted));
        let probed = admitted.clone();
        let descriptors = host.system.descriptors();
        let public_listener = Listener::public(self.settings, descriptors);
        let admitted_listener = Listener::private(&public_listener, descriptors, Class::Anonymous);
        let listeners = [public_listener.clone(), admitted_listener.clone()];
        probe.attach(move || Listening {
            node: probed.status(),
            listeners: listeners.iter().map(Listener::report).collect(),
        });
        let serve = |node: Arc<Node<B>>| {
            move |incoming, place| connection::serve(incoming, node.clone(), place)
        };
        let [public_socket, admitted_socket] = self.sockets;
        let serve_public =
            public_listener.serve_on_threads(host.clone(), "public", public_socket, serve(public));

        let (running, stopped) = oneshot::channel::<()>();
        host.spawn("public", Priority::Foreground, async move {
            tokio::select! {
                biased;
                _ = stopped => {}
                never = serve_public => match never {},
            }
        });
        async move {
            let _running = running;
            admitted_listener.serve(admitted_socket, serve(admitted)).await
        }
    }
}
