//! Streams carry exactly what was written, however the network cuts it, and nothing that was changed.

use std::io::ErrorKind;

use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, split};

use super::*;
use crate::keyfile;

/// Connects through a proxy, which passes the caller's bytes on in `piece`s and spoils the one at `spoiled`.
async fn connect_in_pieces(piece: usize, spoiled: usize) -> (Stream, Stream) {
    let key = keyfile::generate();
    let port = reserve(([127, 0, 0, 1], 0).into()).unwrap();
    let address = port.local_addr().unwrap().to_string();
    let mut listener = Tls::default().listen(&address, &key).await.unwrap();
    let proxy = bind("127.0.0.1:0").await.unwrap();
    let proxy_address = proxy.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        let (mut from_caller, mut to_caller) = proxy.accept().await?.0.into_split();
        let (mut from_server, mut to_server) = connect(&address).await?.into_split();
        tokio::spawn(async move { copy(&mut from_server, &mut to_caller).await });
        let (mut bytes, mut passed) = (vec![0; piece], 0);
        while let count @ 1.. = from_caller.read(&mut bytes).await? {
            if (passed..passed + count).contains(&spoiled) {
                bytes[spoiled - passed] ^= 1;
            }
            passed += count;
            to_server.write_all(&bytes[..count]).await?;
            tokio::task::yield_now().await;
        }
        io::Result::Ok(())
    });
    let accept = async { listener.accept().await.secure().await };
    let net = Tls::default();
    let (accepted, dialled) = tokio::join!(accept, net.dial(&proxy_address, key.public(), None));
    (dialled.unwrap(), accepted.unwrap().0)
}

fn pattern(length: usize) -> Vec<u8> {
    (0..length).map(|place| (place % 251) as u8).collect()
}

#[tokio::test]
async fn an_echo_is_whole_however_its_records_are_cut_and_however_slowly_it_is_read() {
    for (piece, length) in [(1, 300), (4099, 200_000), (1 << 20, 16 << 20)] {
        let (dialled, accepted) = connect_in_pieces(piece, usize::MAX).await;
        let ((mut echoes, mut out), (mut input, mut back)) = (split(dialled), split(accepted));
        tokio::spawn(async move {
            out.write_all(&pattern(length)).await?;
            out.shutdown().await
        });
        tokio::spawn(async move {
            copy(&mut input, &mut back).await?;
            back.shutdown().await
        });
        let mut echo = Vec::new();
        echoes.read_to_end(&mut echo).await.unwrap();
        assert!(echo == pattern(length), "{piece}");
    }
}

#[tokio::test]
async fn a_changed_record_ends_the_stream_after_the_sound_ones_and_its_sender_is_told() {
    let (mut dialled, mut accepted) = connect_in_pieces(1 << 20, 20_000).await;
    dialled.write_all(&pattern(30_000)).await.unwrap();
    dialled.flush().await.unwrap();
    let mut received = Vec::new();
    for _ in 0..2 {
        let error = accepted.read_to_end(&mut received).await.unwrap_err();
        assert_eq!(error.kind(), ErrorKind::InvalidData);
    }
    assert!(received == pattern(16 << 10));
    assert_eq!(accepted.write_u8(0).await.unwrap_err().kind(), ErrorKind::InvalidData);
    assert_eq!(dialled.read_u8().await.unwrap_err().kind(), ErrorKind::InvalidData);
}

#[tokio::test]
async fn a_close_without_notice_is_not_taken_for_the_end() {
    let (mut dialled, mut accepted) = connect_in_pieces(1 << 20, usize::MAX).await;
    dialled.write_u8(7).await.unwrap();
    drop(dialled);
    let mut received = Vec::new();
    let error = accepted.read_to_end(&mut received).await.unwrap_err();
    assert_eq!((received, error.kind()), (vec![7], ErrorKind::UnexpectedEof));
}

/// rustls keeps places in our buffer while a message is unfinished, and would panic if we lost them.
#[tokio::test]
async fn a_hello_in_many_records_is_answered_unless_it_is_too_long() {
    let key = keyfile::generate();
    let recorder = bind("127.0.0.1:0").await.unwrap();
    let (address, public) = (recorder.local_addr().unwrap().to_string(), key.public());
    tokio::spawn(async move { Tls::default().dial(&address, public, None).await.is_ok() });
    let mut recorded = recorder.accept().await.unwrap().0;
    let mut header = [0; 3];
    recorded.read_exact(&mut header).await.unwrap();
    let mut hello = vec![0; recorded.read_u16().await.unwrap().into()];
    recorded.read_exact(&mut hello).await.unwrap();
    let endless = [&[1, 0, 0xff, 0][..], &[0; MAX_HANDSHAKE_BYTES]].concat();

    let port = reserve(([127, 0, 0, 1], 0).into()).unwrap();
    let address = port.local_addr().unwrap().to_string();
    let mut listener = Tls::default().listen(&address, &key).await.unwrap();
    for (message, piece) in [(&hello, 1), (&hello, 3), (&hello, 100), (&endless, 100)] {
        let mut caller = connect(&address).await.unwrap();
        let securing = tokio::spawn(listener.accept().await.secure());
        for part in message.chunks(piece) {
            let _ = caller.write_all(&[&header[..], &[0, part.len() as u8], part].concat()).await;
            tokio::task::yield_now().await;
        }
        if message == &hello {
            assert_eq!(caller.read_u8().await.unwrap(), header[0]);
        } else {
            let error = securing.await.unwrap().err().unwrap();
            assert_eq!(error.to_string(), "the handshake is too long");
        }
    }
}
