//! A proxy that loses or holds a server's answers.

use std::{sync::Arc, time::Duration};

use meterline_fixture::Postgres;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    time::sleep,
};

#[derive(Clone, Copy, Default)]
pub enum Link {
    #[default]
    Sound,
    Down,
    /// Each answer takes 10 ms longer.
    Slow,
    /// The connection breaks in place of the answer to a commit, after this many have passed.
    BreaksAfter(usize),
    /// No answer passes after this many, as if the client were paused.
    HangsAfter(usize),
}

/// Returns the URL that goes through the proxy.
pub async fn proxy(server: &Postgres) -> (String, Arc<Mutex<Link>>) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (target, link) = (server.address().to_owned(), Arc::<Mutex<Link>>::default());
    let url = server.url.replace(&target, &listener.local_addr().unwrap().to_string());
    let result = (url, link.clone());
    tokio::spawn(async move {
        while let Ok((client, _)) = listener.accept().await {
            if let Ok(server) = TcpStream::connect(&target).await {
                tokio::spawn(pass(client, server, link.clone()));
            }
        }
    });
    result
}

async fn pass(mut client: TcpStream, mut server: TcpStream, link: Arc<Mutex<Link>>) {
    let ((mut requests, mut to_client), (mut answers, mut to_server)) =
        (client.split(), server.split());
    let answer = async {
        let mut buffer = vec![0; 1 << 16];
        while let Ok(length @ 1..) = answers.read(&mut buffer).await {
            // A row of two columns, of which the first is an array with nothing in it.
            let is_commit = buffer[..length].windows(6).any(|it| it == [0, 2, 0, 0, 0, 12]);
            let now = *link.lock();
            match now {
                Link::BreaksAfter(0) if is_commit => return *link.lock() = Link::Sound,
                Link::BreaksAfter(left) if is_commit => *link.lock() = Link::BreaksAfter(left - 1),
                Link::HangsAfter(0) => std::future::pending().await,
                Link::HangsAfter(left) => *link.lock() = Link::HangsAfter(left - 1),
                Link::Down => return,
                Link::Slow => sleep(Duration::from_millis(10)).await,
                _ => {}
            }
            let _ = to_client.write_all(&buffer[..length]).await;
        }
    };
    tokio::select! {
        _ = tokio::io::copy(&mut requests, &mut to_server) => {}
        () = answer => {}
    }
}
