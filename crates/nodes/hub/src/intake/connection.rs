//! One client's connection, from the handshake to the goodbye.

use std::{convert::Infallible, io, pin::pin, sync::Arc, time::Duration};

use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use meterline_host::{Stream, frame};
use meterline_listener::{Caller, Class, Frames, Place, Share, SumOfRates};
use meterline_protocol::{
    Delegation, ProvenProviders, PublicKey, Submission,
    hub::{
        Goodbye, MAX_DELEGATIONS, MAX_QUERIES, MAX_RELAY_QUERIES, MAX_REQUEST, MAX_SUBMISSIONS,
        Party, Reply, Request, Stamp,
    },
};
use tokio::{
    io::{AsyncWriteExt, ReadHalf, WriteHalf},
    time::{Instant, timeout},
};

use super::{
    desk::{Client, Desk, Seat},
    ports::Arrival,
    providers::CheckedProviders,
};
use crate::{
    Hub, anchoring,
    hello::{self, Admitted},
    ledgers_anchor, queries,
};

/// For the handshake and the hello together.
const GREETING: Duration = Duration::from_secs(5);
/// A client that takes no bytes for this long is dropped.
const WRITE_STALL: Duration = Duration::from_secs(10);
/// An anonymous client that asks nothing for this long gives up its place.
const ANONYMOUS_IDLE: Duration = Duration::from_secs(60);
/// A buffer that a burst has grown beyond this is not kept.
const KEPT_BUFFER: usize = 16 << 10;
/// About how much memory a query takes while it is under way.
const QUERY_BYTES: usize = 2 << 10;
/// For the vouchers that no allowance covers, a relay's link counts as this many parties.
const RELAY_PARTIES: f64 = 64.0;

pub async fn run(hub: Arc<Hub>, desks: Arc<[Desk]>, own: usize, arrival: Arrival) {
    let place = arrival.place.clone();
    let mut frames = place.frames(MAX_REQUEST);
    let greeted = timeout(GREETING, Box::pin(greet(&hub, arrival, &mut frames))).await;
    let (stream, party, key, admitted) = match greeted {
        Ok(Some(Greeted::Client(stream, party, key, admitted))) => (stream, party, key, admitted),
        Ok(Some(Greeted::Ledger(stream))) => {
            return Box::pin(ledgers_anchor::converse(&hub, stream, frames))
                .await
                .unwrap_or_default();
        }
        Ok(None) | Err(_) => return,
    };
    let client = Client::new(party, place);
    let (input, output) = tokio::io::split(stream);
    let reading = async {
        if admitted == Admitted::AfterStart {
            client.reply(&Reply::Welcome);
            Box::pin(hello::wait_for_start(&hub, || client.reply(&Reply::SlowDown))).await;
        }
        let seat = hello::may_submit(party).then(|| desks[own].seat(&desks, &client));
        match (&seat, admitted) {
            (Some(None), _) => client.dismiss(Goodbye::Elsewhere),
            (_, Admitted::Now) => client.reply(&Reply::Welcome),
            (_, Admitted::AfterStart) => {}
        }
        let Err(error) = read(&hub, &client, key, seat.flatten(), frames, input).await;
        if let Some(goodbye) = error {
            client.dismiss(goodbye);
            std::future::pending().await
        }
    };
    let reading = pin!(reading);
    let reading = match hello::may_submit(party) {
        true => {
            client.place.only_in_turns(reading, || client.reply(&Reply::SlowDown)).left_future()
        }
        false => reading.right_future(),
    };
    tokio::select! {
        // In this order, a reply leaves in the turn that made it.
        biased;
        () = reading => {}
        _ = write(&client, output) => {}
    }
}

enum Greeted {
    Client(Stream, Party, Option<PublicKey>, Admitted),
    Ledger(Stream),
}

async fn greet(
    hub: &Hub,
    Arrival { port, incoming, place }: Arrival,
    frames: &mut Frames,
) -> Option<Greeted> {
    let (mut stream, key) = incoming.secure().await.ok()?;
    if key == Some(hub.config.network.key) {
        place.identify(Class::Operator, Caller::Key(hub.config.network.key));
        return Some(Greeted::Ledger(stream));
    }
    let admitted = match frames.next(&mut stream).await {
        Ok(Request::Hello(hello)) => {
            hello::admit(hub, port, &place, hello, key).await.map(|it| (hello.party, it))
        }
        Ok(_) => Err(malformed("the first request must be a hello")),
        Err(error) => Err(explain(error)?),
    };
    match admitted {
        Ok((party, admitted)) => Some(Greeted::Client(stream, party, key, admitted)),
        Err(goodbye) => {
            frame::send(&mut stream, &Reply::Goodbye(goodbye)).await.ok()?;
            stream.shutdown().await.ok().and(None)
        }
    }
}

/// Ends with the reason to give the client, if it is still there to be told.
async fn read(
    hub: &Hub,
    client: &Client,
    key: Option<PublicKey>,
    mut seat: Option<Seat<'_>>,
    mut frames: Frames,
    mut input: ReadHalf<Stream>,
) -> Result<Infallible, Option<Goodbye>> {
    let party = client.party;
    // A relay has checked its providers' keys itself.
    let mut proven = match (party, key) {
        (Party::Provider(_), Some(key)) => {
            Some(ProvenProviders::new(hub.config.network.ledger, key))
        }
        _ => None,
    };
    let (mut rates, mut checked) = (SumOfRates::default(), CheckedProviders::default());
    let mut delegated = client.place.buffer();
    let (mut asked, mut asking) = (FuturesUnordered::new(), client.place.buffer());
    loop {
        client.keeping_up().await;
        asking.set(asked.len() * QUERY_BYTES);
        let next = async {
            match party {
                Party::Anyone | Party::Operator => {
                    timeout(ANONYMOUS_IDLE, frames.next(&mut input)).await
                }
                _ => Ok(frames.next(&mut input).await),
            }
        };
        let request = tokio::select! {
            biased;
            Some(found) = asked.next() => {
                client.reply(&found);
                continue;
            }
            request = next, if asked.len() < most_queries(party) => request.map_err(|_| None)?,
        };
        // The ledger can withdraw a provider's or a relay's key while it is connected, as after a theft.
        if hello::may_submit(party) && hello::speaks_for(hub, key, party) != Some(true) {
            return Err(Some(Goodbye::WrongKey));
        }
        match request.map_err(explain)? {
            Request::Submit(submissions) => {
                let seat = seat.as_mut().ok_or_else(not_a_provider)?;
                check_submissions(hub, &client.place, proven.as_ref(), &mut checked, &submissions)?;
                let allowances = hub.view.load.rates.allowances(Instant::now());
                let share = match (party, &proven) {
                    (Party::Provider(own), Some(proven)) => {
                        let rate = rates.get(allowances, proven.delegated().chain([own]));
                        client.place.share_of(rate)
                    }
                    _ => relay_share(hub),
                };
                let has_room = seat.submit(submissions, share, allowances);
                wait_for_room(hub, seat, share, has_room).await;
            }
            Request::Delegate(delegations) => {
                let proven = proven.as_mut().ok_or_else(not_a_provider)?;
                Box::pin(add_delegations(hub, proven, &delegations)).await?;
                delegated.set(proven.bytes());
                rates = SumOfRates::default();
            }
            Request::Ask { id, query } => asked.push(async move {
                Reply::Found { id, result: queries::answer(hub, party, query).await }
            }),
            Request::Ping => match &seat {
                Some(seat) => seat.answer_ping(),
                None => client.reply(&Reply::Pong),
            },
            Request::Resume => {}
            Request::Show(_) if seat.is_none() => return Err(Some(not_a_provider())),
            Request::Show(receipt) => Box::pin(anchoring::check_shown(hub, &receipt)).await?,
            Request::Hello(_) => return Err(Some(malformed("say hello only once"))),
        }
        tokio::task::consume_budget().await;
    }
}

/// Moves to a better desk if there is one, and waits until the client may submit more.
async fn wait_for_room(hub: &Hub, seat: &mut Seat<'_>, share: Share, has_room: bool) {
    if let Some(desk) = seat.better_desk(share) {
        Box::pin(seat.move_to(desk, share, &hub.view.load.rates)).await;
    } else if has_room {
        return;
    }
    seat.room().await;
}

/// How many of a connection's queries may be under way. Those share a round trip between the
/// replicas. The operator's take effect in order.
fn most_queries(party: Party) -> usize {
    match party {
        Party::Relay => MAX_RELAY_QUERIES,
        Party::Provider(_) => MAX_QUERIES,
        Party::Anyone | Party::Payer(_) | Party::Operator => 1,
    }
}

/// A relay's link may carry any provider's vouchers. Their allowances bound what it gets as reserved.
fn relay_share(hub: &Hub) -> Share {
    Share { rate: hub.view.load.rates.total() as f64, parties: RELAY_PARTIES, is_shared: true }
}

/// Checks the size of a frame, and that each of its vouchers pays one of the `proven` providers,
/// which the operator does not refuse. A relay has made the same checks itself.
fn check_submissions(
    hub: &Hub,
    place: &Place,
    proven: Option<&ProvenProviders>,
    checked: &mut CheckedProviders,
    submissions: &[(Submission, Stamp)],
) -> Result<(), Goodbye> {
    if submissions.len() > MAX_SUBMISSIONS {
        return Err(malformed(format!("a frame may hold {MAX_SUBMISSIONS} submissions at most")));
    }
    let Some(proven) = proven else { return Ok(()) };
    for run in submissions.chunk_by(|(a, _), (b, _)| a.voucher.provider == b.voucher.provider) {
        let provider = run[0].0.voucher.provider;
        checked.check(provider, proven, &hub.view.directory)?;
        place.check_not_refused(provider, run, &hub.view.load.rates)?;
    }
    Ok(())
}

async fn add_delegations(
    hub: &Hub,
    proven: &mut ProvenProviders,
    delegations: &[Delegation],
) -> Result<(), Goodbye> {
    if delegations.len() > MAX_DELEGATIONS {
        return Err(malformed(format!("a frame may hold {MAX_DELEGATIONS} delegations at most")));
    }
    for delegation in delegations {
        let current_key = || hub.view.directory.provider_key(delegation.provider);
        if proven.add(delegation, current_key()).is_err() {
            // Our copy of the key may lag. After a read it has all that the hub knew (R3).
            hub.replica.read(|_| ()).await.map_err(|_| Goodbye::Elsewhere)?;
            // The goodbye must name the provider, so that the client can go on with its others.
            let provider = delegation.provider;
            proven.add(delegation, current_key()).map_err(|_| Goodbye::NotYours { provider })?;
        }
    }
    // Those signature checks took up to a millisecond, so other connections go next.
    tokio::task::yield_now().await;
    Ok(())
}

fn not_a_provider() -> Goodbye {
    malformed("to submit vouchers, say hello as their provider")
}

async fn write(client: &Client, mut output: WriteHalf<Stream>) -> io::Result<()> {
    let mut bytes = Vec::new();
    let mut unsent = client.place.buffer();
    loop {
        let last = client.take_replies(&mut bytes).await;
        unsent.set(bytes.len());
        let send = async {
            output.write_all(&bytes).await?;
            if last { output.shutdown().await } else { output.flush().await }
        };
        timeout(WRITE_STALL, send).await??;
        if last {
            return Ok(());
        }
        client.place.note_written();
        unsent.set(0);
        bytes.clear();
        bytes.shrink_to(KEPT_BUFFER);
    }
}

fn malformed(rule: impl Into<String>) -> Goodbye {
    Goodbye::Malformed(rule.into())
}

fn explain(error: frame::Error) -> Option<Goodbye> {
    match error {
        frame::Error::Oversized { .. } | frame::Error::Malformed(_) => {
            Some(malformed(error.to_string()))
        }
        frame::Error::Closed | frame::Error::Io(_) => None,
    }
}
