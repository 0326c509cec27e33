//! The world must be as cruel as it claims, or passing in it means nothing.

use std::{cell::RefCell, collections::BTreeSet, rc::Rc, time::Duration};

use meterline_host::Disk;
use meterline_protocol::SecretKey;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{Instant, sleep},
};

use super::*;

fn pass(world: &mut World, time: Millis) -> Vec<Exit> {
    (0..time / world.tick).flat_map(|_| world.step()).map(|(_, exit)| exit).collect()
}

fn contents(drive: &Drive, name: &str) -> Option<Vec<u8>> {
    let file = drive.open(name).ok()?;
    let mut bytes = vec![0; file.size().unwrap() as usize];
    file.read_at(&mut bytes, 0).unwrap();
    Some(bytes)
}

/// A sender counts up, a byte every 10 ms, to a receiver that notes what it hears.
fn counting(seed: u64) -> (World, [MachineId; 2], Rc<RefCell<Vec<u8>>>) {
    let mut world = World::new(Dice::new(seed), 5);
    world.network.lock().weather = Weather { max_delay: 30, loss: 0.05 };
    let (from, to, heard) = (world.add("from"), world.add("to"), Rc::new(RefCell::new(Vec::new())));
    let (key, noted) = (SecretKey::from_seed([1; 32]), heard.clone());
    let public = key.public();
    world.start(to, async move |host| {
        let mut door = host.net.listen("to:1", &key).await.unwrap();
        let (mut stream, _) = door.accept().await.secure().await.unwrap();
        loop {
            match stream.read_u8().await {
                Ok(byte) => noted.borrow_mut().push(byte),
                Err(error) => return Exit::Failed(format!("{:?}", error.kind())),
            }
        }
    });
    world.start(from, async move |host| {
        let mut stream = host.net.dial("to:1", public, None).await.unwrap();
        for byte in 0..=255 {
            if stream.write_u8(byte).await.is_err() {
                break;
            }
            sleep(Duration::from_millis(10)).await;
        }
        std::future::pending().await
    });
    pass(&mut world, 1500);
    (world, [from, to], heard)
}

#[test]
fn a_cut_holds_bytes_back_and_loses_none() {
    let (mut world, [from, to], heard) = counting(1);
    world.network.lock().cut(from, to);
    let before = heard.borrow().len();
    pass(&mut world, 5000);
    assert_eq!(heard.borrow().len(), before);
    world.network.lock().heal(from, to);
    pass(&mut world, 2000);
    assert_eq!(*heard.borrow(), (0..=255).collect::<Vec<u8>>());
}

#[test]
fn a_peer_hears_of_a_kill_or_a_reset_but_not_of_a_power_cut() {
    type Fault = fn(&mut World, MachineId);
    let cases: [(Fault, _); 3] = [
        (World::kill, vec![Exit::Failed("UnexpectedEof".into())]),
        (|w, id| w.network.lock().reset(id, 1.0), vec![Exit::Failed("ConnectionReset".into())]),
        (World::cut_power, vec![]),
    ];
    for (fault, expected) in cases {
        let (mut world, [from, _], _) = counting(2);
        fault(&mut world, from);
        assert_eq!(pass(&mut world, 5000), expected);
    }
}

#[test]
fn a_paused_process_wakes_to_find_that_time_has_passed() {
    let mut world = World::new(Dice::new(3), 5);
    let id = world.add("sleeper");
    world.start(id, async |_| {
        let began = Instant::now();
        sleep(Duration::from_millis(100)).await;
        Exit::Failed(began.elapsed().as_secs().to_string())
    });
    pass(&mut world, 50);
    world.machine(id).paused = true;
    assert_eq!(pass(&mut world, 7000), []);
    world.machine(id).paused = false;
    assert_eq!(pass(&mut world, 5), [Exit::Failed("7".into())]);
}

#[test]
fn a_power_cut_keeps_what_was_synced_and_loses_keeps_or_tears_the_rest() {
    let mut outcomes = BTreeSet::new();
    for seed in 0..100 {
        let mut world = World::new(Dice::new(seed), 5);
        let id = world.add("writer");
        world.start(id, async |host| {
            let file = host.disk.create("log").unwrap();
            file.write_at(&[1; 512], 0).unwrap();
            file.sync().await.unwrap();
            host.disk.sync().await.unwrap();
            file.write_at(&[2; 1024], 512).unwrap();
            host.disk.create("new").unwrap();
            Exit::Done
        });
        assert_eq!(pass(&mut world, 50), [Exit::Done]);
        world.cut_power(id);
        let drive = &world.machine(id).drive;
        let sectors: Vec<u8> = contents(drive, "log").unwrap().into_iter().step_by(512).collect();
        outcomes.insert((sectors, contents(drive, "new").is_some()));
    }
    let logs = [vec![1], vec![1, 2], vec![1, 0, 2], vec![1, 2, 2]];
    let expected = logs.into_iter().flat_map(|log| [(log.clone(), false), (log, true)]);
    assert_eq!(outcomes, expected.collect());
}

#[test]
fn a_fuse_cuts_the_power_between_two_calls() {
    let mut world = World::new(Dice::new(4), 5);
    let id = world.add("writer");
    world.start(id, async |host| {
        for name in ["first", "second"] {
            host.disk.create(name).unwrap();
            host.disk.sync().await.unwrap();
        }
        Exit::Done
    });
    world.machine(id).drive.light_fuse(Some(3));
    assert_eq!(pass(&mut world, 50), [Exit::PowerFailed]);
    assert_eq!(world.machine(id).drive.list().unwrap(), ["first"]);
}
