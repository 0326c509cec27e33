//! What a machine went through during a run, whoever caused it: cores that its host took, slow
//! syncs, and the packets that it carried and lost. Any of these can explain a bad run.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::read_to_string,
    io,
    ops::{Range, RangeInclusive},
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use meterline_host::cores;
use serde::Serialize;
use tokio::{sync::oneshot, time::sleep_until};

use crate::{
    tally::Waits,
    time::{Clock, Micros, SECOND, seconds},
};

const SYNC_INTERVAL: Duration = Duration::from_millis(5);
const SYNC_BYTES: usize = 4096;

#[derive(BorshSerialize, BorshDeserialize)]
pub struct Noise {
    /// The seconds of processor time that the host had taken so far, at some times of the run.
    stolen: BTreeMap<Micros, f64>,
    /// How long each sync of the probe took, if there was one.
    pub syncs: Option<Waits>,
    pub network: Option<NetworkLoad>,
}

/// Averages over the measured time, for the whole machine.
#[derive(Clone, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct NetworkLoad {
    /// TCP segments that had to be sent again.
    pub resent_per_s: f64,
    /// Those that carried anything, by name.
    pub interfaces: BTreeMap<String, InterfaceLoad>,
}

#[derive(Clone, Debug, PartialEq, Serialize, BorshSerialize, BorshDeserialize)]
pub struct InterfaceLoad {
    pub packets_in_per_s: f64,
    pub packets_out_per_s: f64,
    pub dropped_per_s: f64,
}

impl Noise {
    /// Returns when the `measured` time is over. With a `folder`, it also probes that disk.
    pub async fn follow(clock: Clock, measured: Range<Micros>, folder: Option<&Path>) -> Self {
        let syncs = async {
            let folder = folder?.to_owned();
            sleep_until(clock.instant(measured.start)).await;
            probe_disk(folder, clock, measured.end).await
        };
        let (stolen, syncs, network) =
            tokio::join!(follow_host(clock, &measured), syncs, follow_network(clock, &measured));
        Self { stolen, syncs, network }
    }

    /// The cores that the host took, on average, between the first and last look in that `span`.
    pub fn stolen_cores(&self, span: RangeInclusive<Micros>) -> Option<f64> {
        let mut looks = self.stolen.range(span);
        let ((start, before), (end, after)) = (looks.next()?, looks.next_back()?);
        Some((after - before) / seconds(end - start))
    }
}

/// Looks each second, and when the `measured` time starts and ends.
async fn follow_host(clock: Clock, measured: &Range<Micros>) -> BTreeMap<Micros, f64> {
    let seconds = (0..measured.end).step_by(SECOND as usize);
    let times: BTreeSet<_> = seconds.chain([measured.start, measured.end]).collect();
    let mut stolen = BTreeMap::new();
    for at in times {
        sleep_until(clock.instant(at)).await;
        stolen.extend(cores::stolen().map(|(so_far, _)| (at, so_far.as_secs_f64())));
    }
    stolen
}

/// Overwrites and syncs one block again and again, until the `end`.
async fn probe_disk(folder: PathBuf, clock: Clock, end: Micros) -> Option<Waits> {
    let (done, is_done) = oneshot::channel();
    std::thread::spawn(move || -> io::Result<()> {
        let file = tempfile::tempfile_in(folder)?;
        let mut syncs = Waits::new(3);
        while clock.now() < end && !done.is_closed() {
            let began = clock.now();
            file.write_all_at(&[began as u8; SYNC_BYTES], 0)?;
            file.sync_data()?;
            syncs.record(clock.now() - began);
            std::thread::sleep(SYNC_INTERVAL);
        }
        let _ = done.send(syncs);
        Ok(())
    });
    is_done.await.ok()
}

async fn follow_network(clock: Clock, measured: &Range<Micros>) -> Option<NetworkLoad> {
    let look = async |at| {
        sleep_until(clock.instant(at)).await;
        let devices = read_to_string("/proc/net/dev").ok()?;
        Counters::parse(&devices, &read_to_string("/proc/net/snmp").ok()?)
    };
    let before = look(measured.start).await?;
    Some(look(measured.end).await?.since(&before, seconds(measured.end - measured.start)))
}

/// Linux's counts since it booted.
struct Counters {
    resent: u64,
    /// By interface: packets received, sent and dropped.
    interfaces: BTreeMap<String, [u64; 3]>,
}

impl Counters {
    fn parse(devices: &str, snmp: &str) -> Option<Self> {
        let mut tcp = snmp.lines().filter(|line| line.starts_with("Tcp:"));
        let mut tcp = tcp.next()?.split(' ').zip(tcp.next()?.split(' '));
        let resent = tcp.find(|(name, _)| *name == "RetransSegs")?.1.parse().ok()?;
        let mut interfaces = BTreeMap::new();
        for (name, counts) in devices.lines().filter_map(|line| line.split_once(':')) {
            // Each direction has eight columns, which begin with bytes, packets, errors and drops.
            let column = |at| counts.split_whitespace().nth(at)?.parse::<u64>().ok();
            interfaces
                .insert(name.trim().into(), [column(1)?, column(9)?, column(3)? + column(11)?]);
        }
        Some(Self { resent, interfaces })
    }

    fn since(self, before: &Self, seconds: f64) -> NetworkLoad {
        let rate = |now: u64, before: u64| now.saturating_sub(before) as f64 / seconds;
        let mut interfaces = BTreeMap::new();
        for (name, now) in self.interfaces {
            let Some(old) = before.interfaces.get(&name).filter(|old| **old != now) else {
                continue;
            };
            let load = InterfaceLoad {
                packets_in_per_s: rate(now[0], old[0]),
                packets_out_per_s: rate(now[1], old[1]),
                dropped_per_s: rate(now[2], old[2]),
            };
            interfaces.insert(name, load);
        }
        NetworkLoad { resent_per_s: rate(self.resent, before.resent), interfaces }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn packets_and_resent_segments_are_read_from_their_columns() {
        let counters = |n: u64| {
            let (received, sent, resent) = (10 * n, 20 * n, 6 * n);
            let devices = format!(
                "Inter-| Receive | Transmit\n face |bytes packets|bytes packets\n\
                 lo: 1 1 0 0 0 0 0 0 1 1 0 0 0 0 0 0\n\
                 eth0: 9 {received} 0 {n} 0 0 0 0 9 {sent} 0 {n} 0 0 0 0\n"
            );
            let snmp = format!("Ip: A\nIp: 1\nTcp: OutSegs RetransSegs\nTcp: 7 {resent}\n");
            Counters::parse(&devices, &snmp).unwrap()
        };
        let eth0 =
            InterfaceLoad { packets_in_per_s: 5.0, packets_out_per_s: 10.0, dropped_per_s: 1.0 };
        let expected =
            NetworkLoad { resent_per_s: 3.0, interfaces: [("eth0".into(), eth0)].into() };
        assert_eq!(counters(2).since(&counters(1), 2.0), expected);
    }
}
