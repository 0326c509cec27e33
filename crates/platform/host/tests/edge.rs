//! The real network, folder and key files keep their promises.

use std::{fs, os::unix::fs::PermissionsExt};

use meterline_host::{Folder, Net, Tls, frame, keyfile, reserve};

#[tokio::test]
async fn each_side_learns_the_others_key_and_an_impostor_is_refused() {
    let [server, client, other] = [(); 3].map(|()| keyfile::generate());
    let port = reserve(([127, 0, 0, 1], 0).into()).unwrap();
    let address = port.local_addr().unwrap().to_string();
    let net = Tls::default();
    let mut listener = net.listen(&address, &server).await.unwrap();
    for (pinned, ours, connects) in
        [(&server, Some(&client), true), (&server, None, true), (&other, None, false)]
    {
        let accept = async { listener.accept().await.secure().await };
        let (accepted, dialled) = tokio::join!(accept, net.dial(&address, pinned.public(), ours));
        assert_eq!((accepted.is_ok(), dialled.is_ok()), (connects, connects));
        if let Ok((_, seen)) = accepted {
            assert_eq!(seen, ours.map(|key| key.public()));
        }
    }
}

#[tokio::test]
async fn a_bad_frame_is_named() {
    let cases: [(&[u8], &str); 5] = [
        (&[2, 0, 0, 0, 7, 0], "Ok(7)"),
        (&[9, 0, 0, 0], "Err(Oversized"),
        (&[1, 0, 0, 0, 7], "Err(Malformed"),
        (&[3, 0, 0, 0, 7, 0, 0], "Err(Malformed"),
        (&[2, 0, 0, 0, 7], "Err(Closed"),
    ];
    for (mut bytes, expected) in cases {
        let got = format!("{:?}", frame::Reader::new(8).next::<u16>(&mut bytes).await);
        assert!(got.starts_with(expected), "{got} is not {expected}");
    }
}

#[test]
fn a_folder_has_one_user() {
    let folder = tempfile::tempdir().unwrap();
    let first = Folder::open(folder.path()).unwrap();
    assert!(Folder::open(folder.path()).is_err());
    drop(first);
    assert!(Folder::open(folder.path()).is_ok());
}

#[test]
fn a_folder_is_let_go_even_while_another_thread_starts_programs() {
    let folder = tempfile::tempdir().unwrap();
    let start = || (0..100).all(|_| std::process::Command::new("true").status().is_ok());
    let starter = std::thread::spawn(start);
    while !starter.is_finished() {
        Folder::open(folder.path()).unwrap();
    }
    assert!(starter.join().unwrap());
}

#[test]
fn a_key_stays_private() {
    let (folder, key) = (tempfile::tempdir().unwrap(), keyfile::generate());
    let path = folder.path().join("key");
    keyfile::write(&path, &key).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert!(keyfile::write(&path, &keyfile::generate()).is_err());
    assert_eq!(keyfile::read(&path).unwrap().public(), key.public());
    assert!(!format!("{key:?}").contains(&hex::encode(key.expose_seed())));
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    assert!(keyfile::read(&path).unwrap_err().to_string().contains("chmod 600"));
}
