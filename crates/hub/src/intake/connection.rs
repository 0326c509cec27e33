//! One client's connection, from the handshake to the goodbye.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use meterline_host::{Incoming, Stream, frame};
use meterline_protocol::{
    PublicKey,
    hub::{Goodbye, MAX_REQUEST, MAX_SUBMISSIONS, Party, Reply, Request},
};
use tokio::{
    io::{AsyncWriteExt, ReadHalf, WriteHalf},
    sync::OwnedSemaphorePermit,
    time::timeout,
};

use super::desk::{Client, Desk, Seat};
use crate::{Hub, door, queries};

/// For the handshake and the hello together.
const GREETING: Duration = Duration::from_secs(5);
/// A client that takes no bytes for this long is dropped.
const WRITE_STALL: Duration = Duration::from_secs(10);
/// An anonymous client that asks nothing for this long gives up its place.
const ANONYMOUS_IDLE: Duration = Duration::from_secs(60);
/// A buffer that a burst has grown beyond this is not kept.
const KEPT_BUFFER: usize = 16 << 10;

pub async fn run(
    hub: Arc<Hub>,
    desk: Arc<Desk>,
    incoming: Box<dyn Incoming>,
    porch: OwnedSemaphorePermit,
) {
    let mut frames = frame::Reader::new(MAX_REQUEST);
    let greeted = tokio::select! {
        biased;
        greeted = timeout(GREETING, Box::pin(greet(&hub, incoming, &mut frames))) => greeted,
        () = hub.door.must_make_way() => return,
    };
    let Ok(Some((stream, pass, key))) = greeted else { return };
    drop(porch);
    let client = Client::new(pass);
    let seat = door::may_submit(client.pass.party).then(|| desk.seat(&client));
    match seat {
        Some(None) => client.dismiss(Goodbye::Elsewhere),
        _ => client.reply(&Reply::Welcome),
    }
    let (input, output) = tokio::io::split(stream);
    let reading = async {
        let Err(error) = read(&hub, &client, key, seat.flatten(), frames, input).await;
        if let Some(goodbye) = error {
            client.dismiss(goodbye);
            std::future::pending().await
        }
    };
    tokio::select! {
        biased;
        _ = write(&client, output) => {}
        () = reading => {}
    }
}

async fn greet(
    hub: &Hub,
    incoming: Box<dyn Incoming>,
    frames: &mut frame::Reader,
) -> Option<(Stream, door::Pass, Option<PublicKey>)> {
    let (mut stream, key) = incoming.secure().await.ok()?;
    let admitted = match frames.next(&mut stream).await {
        Ok(Request::Hello(hello)) => door::admit(hub, hello, key).await,
        Ok(_) => Err(malformed("the first request must be a hello")),
        Err(error) => Err(explain(error)?),
    };
    match admitted {
        Ok(pass) => Some((stream, pass, key)),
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
    seat: Option<Seat<'_>>,
    mut frames: frame::Reader,
    mut input: ReadHalf<Stream>,
) -> Result<Infallible, Option<Goodbye>> {
    loop {
        client.keeping_up().await;
        let request = match seat {
            Some(_) => frames.next(&mut input).await,
            None => timeout(ANONYMOUS_IDLE, frames.next(&mut input)).await.map_err(|_| None)?,
        };
        // A provider's key can be replaced while it is connected, as it is after a theft (S9).
        let party = client.pass.party;
        if matches!(party, Party::Provider(_)) && door::speaks_for(hub, key, party) != Some(true) {
            return Err(Some(Goodbye::WrongKey));
        }
        match (request.map_err(explain)?, &seat) {
            (Request::Submit(submissions), _) if submissions.len() > MAX_SUBMISSIONS => {
                return Err(Some(malformed(format!(
                    "a frame may hold {MAX_SUBMISSIONS} submissions at most"
                ))));
            }
            (Request::Submit(submissions), Some(seat)) => {
                if !seat.submit(submissions) {
                    client.reply(&Reply::SlowDown);
                    seat.room().await;
                }
            }
            (Request::Submit(_), None) => {
                return Err(Some(malformed(
                    "to submit vouchers, say hello as a provider or a payer",
                )));
            }
            // One at a time, which bounds what a connection's questions can cost.
            (Request::Ask { id, query }, _) => {
                let result = Box::pin(queries::answer(hub, party, query)).await;
                client.reply(&Reply::Found { id, result });
            }
            (Request::Hello(_), _) => return Err(Some(malformed("say hello only once"))),
        }
        tokio::task::consume_budget().await;
    }
}

async fn write(client: &Client, mut output: WriteHalf<Stream>) -> io::Result<()> {
    let mut bytes = Vec::new();
    loop {
        let last = client.take_replies(&mut bytes).await;
        let send = async {
            output.write_all(&bytes).await?;
            if last { output.shutdown().await } else { output.flush().await }
        };
        timeout(WRITE_STALL, send).await??;
        if last {
            return Ok(());
        }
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
