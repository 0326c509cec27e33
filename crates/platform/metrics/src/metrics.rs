//! A node's status as Prometheus metrics. They are read from it at each scrape, never kept twice.

use std::fmt::{self, Debug};

use meterline_protocol::{
    Awaited,
    hub::{self, Traffic, WAIT_BOUNDS_US},
    ledger,
};
use prometheus_client::{
    collector::Collector,
    encoding::{DescriptorEncoder, EncodeMetric, NoLabelSet, text},
    metrics::{MetricType, counter::ConstCounter, gauge::ConstGauge},
    registry::Registry,
};

use crate::process::Process;

/// What a process says about itself.
pub trait Vitals: Send + Sync + 'static {
    /// Why it is not ready, if it is not.
    fn hindrance(&self) -> Option<String>;
    fn measure(&self, sheet: &mut Sheet) -> fmt::Result;
    /// The ports that it shares between callers.
    fn listeners(&self) -> &[meterline_listener::Report] {
        &[]
    }
}

/// The status of a hub's or the ledger's replica.
pub trait Replica: Send + Sync + 'static {
    fn role(&self) -> Role<'_>;
    /// Why it has stopped for good, if it has.
    fn stopped(&self) -> Option<String> {
        None
    }
    fn measure(&self, sheet: &mut Sheet) -> fmt::Result;
}

/// A replica's standing in its group.
pub struct Role<'a> {
    replica: u8,
    leader: Option<u8>,
    serving: bool,
    waiting_for: &'a [u8],
}

impl Role<'_> {
    pub fn leads(&self) -> bool {
        self.leader == Some(self.replica)
    }

    fn awaited(&self) -> Option<Awaited> {
        Awaited::of(self.replica, self.waiting_for)
    }

    /// Why it does not serve, if it does not.
    pub fn hindrance(&self) -> Option<String> {
        (!self.serving).then(|| match (self.awaited(), self.waiting_for, self.leader) {
            (Some(awaited), ..) => awaited.to_string(),
            (None, [], None) => "has no leader".into(),
            (None, [], Some(_)) => "is catching up, or its hub has no lease (R14)".into(),
            (None, others, _) => {
                format!("waits at the restart barrier for replicas {others:?} (R7)")
            }
        })
    }
}

impl Replica for (hub::Status, Traffic) {
    fn role(&self) -> Role<'_> {
        let hub::Status { replica, leader, serving, ref waiting_for, .. } = self.0;
        Role { replica, leader, serving, waiting_for }
    }

    fn stopped(&self) -> Option<String> {
        let foreign_root = self.0.foreign_root.filter(|_| !self.0.frozen)?;
        Some(foreign_root.to_string())
    }

    fn measure(&self, sheet: &mut Sheet) -> fmt::Result {
        let (status, traffic) = self;
        measure_settlement(status, sheet)?;
        let (sealed, computed) = (seconds(status.sealed_at_ms), seconds(status.computed_at_ms));
        sheet.gauges(&[
            ("hub_frozen", "1 once the ledger has frozen the hub", status.frozen.into()),
            ("hub_accounts", "Accounts at the hub", status.accounts.into()),
            ("hub_pairs", "Pairs of an account and a provider", status.pairs as f64),
            ("hub_next_block", "The next block that it will apply", status.next_block.0 as f64),
            ("hub_seal_timestamp_seconds", "When the newest seal was made", sealed),
            ("hub_root_timestamp_seconds", "When this replica last computed a root", computed),
        ])?;
        let epochs =
            [("open", status.epoch), ("computed", status.computed), ("posted", status.posted)];
        let epochs = epochs.map(|(stage, epoch)| (stage, ConstGauge::new(f64::from(epoch.0))));
        sheet.family("hub_epoch", "The newest epoch at each stage", "stage", epochs)?;
        let help = "Vouchers that ever raised a total, in the whole hub: the same at each replica";
        sheet.one("hub_receipts", help, &ConstCounter::new(status.receipts))?;
        let Traffic { receipted, refused, again, .. } = *traffic;
        let answers = [("receipted", receipted), ("refused", refused), ("again", again)];
        let answers = answers.map(|(outcome, count)| (outcome, ConstCounter::new(count)));
        sheet.family(
            "hub_answers",
            "This replica's answers, retries included",
            "outcome",
            answers,
        )?;

        let bounds = WAIT_BOUNDS_US.iter().map(|&us| us as f64 / 1e6).chain([f64::INFINITY]);
        let buckets: Vec<_> = bounds.zip(traffic.waits).collect();
        let (sum, count) = (traffic.waited_us as f64 / 1e6, traffic.waits.iter().sum());
        let help = "From a voucher's entering a batch until its answer is signed";
        let mut waits =
            sheet.0.encode_descriptor("hub_wait_seconds", help, None, MetricType::Histogram)?;
        waits.encode_histogram::<NoLabelSet>(sum, count, &buckets, None)
    }
}

/// The metrics of what could keep a hub's roots from the ledger.
fn measure_settlement(status: &hub::Status, sheet: &mut Sheet) -> fmt::Result {
    let is_waiting = status.posted.next() < status.epoch && !status.frozen;
    let waiting_since = if is_waiting { seconds(status.sealed_at_ms) } else { 0.0 };
    let is_stopped = status.foreign_root.is_some();
    let retirement = status.retirement as u8;
    sheet.gauges(&[
        (
            "hub_unposted_seal_timestamp_seconds",
            "When the seal was made whose root is not in a block yet, or 0 if there is none",
            waiting_since,
        ),
        (
            "hub_foreign_root",
            "1 once the hub has met a root or a receipt that it lacks",
            is_stopped.into(),
        ),
        ("hub_retirement", "0 open, 1 closed, 2 draining, 3 drained", retirement.into()),
        ("hub_pair_limit", "The most pairs that the hub may hold", status.pair_limit as f64),
        ("hub_quorum", "How many validators must sign a root", status.quorum.into()),
    ])?;
    if let Some(balance) = status.fee_balance {
        sheet.gauges(&[
            ("hub_fee_balance", "The hot key's balance on the ledger, in units", balance.0 as f64),
            ("hub_root_fee", "What posting one root costs, in units", status.root_fee.0 as f64),
        ])?;
    }
    let each = |value: fn(&hub::ValidatorStatus) -> u32| {
        let gauge = move |validator| ConstGauge::new(f64::from(value(validator)));
        status.validators.iter().map(move |it| (it.key.to_string(), gauge(it)))
    };
    let help = "As this replica sees each validator: 0 unreachable, 1 behind, 2 refusing, 3 ready";
    sheet.family("hub_validator_state", help, "validator", each(|it| it.state as u32))?;
    let help = "The newest epoch whose leaves each validator says that it holds";
    sheet.family("hub_validator_epoch", help, "validator", each(|it| it.holds.0))
}

impl Replica for ledger::Status {
    fn role(&self) -> Role<'_> {
        let Self { replica, leader, serving, ref waiting_for, .. } = *self;
        Role { replica, leader, serving, waiting_for }
    }

    fn measure(&self, sheet: &mut Sheet) -> fmt::Result {
        let ledger::Header { height, unix_ms, transactions, .. } = self.newest;
        sheet.gauges(&[
            ("ledger_height", "The newest block", height.0 as f64),
            ("ledger_block_timestamp_seconds", "When the newest block was made", seconds(unix_ms)),
            ("ledger_block_transactions", "Transactions in the newest block", transactions.into()),
            ("ledger_providers", "Registered providers", self.providers.into()),
            (
                "ledger_lease_seconds",
                "How long a posted seal lets a hub serve",
                self.terms.lease_s.into(),
            ),
        ])?;
        let ledger::Queued { roots, exits, ordinary, claims } = self.queued;
        let queued =
            [("roots", roots), ("exits", exits), ("ordinary", ordinary), ("claims", claims)];
        let queued = queued.map(|(class, count)| (class, ConstGauge::new(f64::from(count))));
        sheet.family("ledger_queued", "Transactions that wait for a block", "class", queued)
    }
}

fn seconds(unix_ms: u64) -> f64 {
    unix_ms as f64 / 1e3
}

pub(crate) fn render(process: &Process, vitals: impl Vitals) -> String {
    let (mut registry, mut page) = (Registry::with_prefix("meterline"), String::new());
    registry.register_collector(Box::new(Scrape(process.clone(), vitals)));
    text::encode(&mut page, &registry).expect("a string takes any text");
    page
}

struct Scrape<V>(Process, V);

impl<V> Debug for Scrape<V> {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a scrape")
    }
}

impl<V: Vitals> Collector for Scrape<V> {
    fn encode(&self, encoder: DescriptorEncoder) -> fmt::Result {
        let mut sheet = Sheet(encoder);
        let Self(process, vitals) = self;
        sheet.gauges(&[("ready", "1 when /readyz is 200", vitals.hindrance().is_none().into())])?;
        process.measure(&mut sheet)?;
        vitals.measure(&mut sheet)
    }
}

impl Vitals for hub::Vitals {
    fn hindrance(&self) -> Option<String> {
        self.public.hindrance()
    }

    fn measure(&self, sheet: &mut Sheet) -> fmt::Result {
        Vitals::measure(&self.public, sheet)?;
        if let Some(spare) = self.spare_replicas {
            let help = "Voters that serve, beyond a majority";
            sheet.gauges(&[("hub_spare_replicas", help, spare as f64)])?;
        }
        let sent = ConstCounter::new(self.replication_sent_bytes);
        sheet.one(
            "hub_replication_sent_bytes",
            "What it has sent to its fellow replicas",
            &sent,
        )?;
        let sent = ConstCounter::new(self.client_sent_bytes);
        sheet.one("hub_client_sent_bytes", "What it has sent to its clients", &sent)?;
        sheet.gauges(&[
            ("hub_epoch_length_seconds", "How often it seals", seconds(self.epoch_ms)),
            ("hub_lease_seconds", "How long a posted seal lets it serve", seconds(self.lease_ms)),
            ("hub_ledger_height", "The newest block it has heard of", self.ledger_height.0 as f64),
        ])
    }
}

impl<R: Replica> Vitals for R {
    fn hindrance(&self) -> Option<String> {
        self.stopped().or_else(|| self.role().hindrance())
    }

    fn measure(&self, sheet: &mut Sheet) -> fmt::Result {
        let role = self.role();
        sheet.gauges(&[
            ("serving", "1 if this replica answers its clients", role.serving.into()),
            ("leading", "1 if it leads its group", role.leads().into()),
            ("has_leader", "1 if it knows a leader", role.leader.is_some().into()),
            (
                "awaited_replicas",
                "Peers it waits for at the restart barrier",
                if role.awaited().is_some() { 0.0 } else { role.waiting_for.len() as f64 },
            ),
            (
                "awaits_operator",
                "1 while no majority of its group's disks is known to be current",
                (role.awaited() == Some(Awaited::Operator)).into(),
            ),
        ])?;
        Replica::measure(self, sheet)
    }
}

/// Takes metrics by name and meaning.
pub struct Sheet<'a>(DescriptorEncoder<'a>);

impl Sheet<'_> {
    pub fn one(&mut self, name: &str, help: &str, metric: &impl EncodeMetric) -> fmt::Result {
        metric.encode(self.0.encode_descriptor(name, help, None, metric.metric_type())?)
    }

    pub fn gauges(&mut self, rows: &[(&str, &str, f64)]) -> fmt::Result {
        rows.iter()
            .try_for_each(|&(name, help, value)| self.one(name, help, &ConstGauge::new(value)))
    }

    pub fn family(
        &mut self,
        name: &str,
        help: &str,
        label: &str,
        members: impl IntoIterator<Item = (impl AsRef<str>, impl EncodeMetric)>,
    ) -> fmt::Result {
        let members = members.into_iter().map(|(value, metric)| ([value], metric));
        self.table(name, help, [label], members)
    }

    /// As [`Self::family`], with several labels.
    pub fn table<const LABELS: usize>(
        &mut self,
        name: &str,
        help: &str,
        labels: [&str; LABELS],
        members: impl IntoIterator<Item = ([impl AsRef<str>; LABELS], impl EncodeMetric)>,
    ) -> fmt::Result {
        let mut members = members.into_iter().peekable();
        let Some((_, first)) = members.peek() else { return Ok(()) };
        let mut family = self.0.encode_descriptor(name, help, None, first.metric_type())?;
        for (values, metric) in members {
            let pairs = Vec::from_iter(labels.into_iter().zip(values.iter().map(AsRef::as_ref)));
            metric.encode(family.encode_family(&pairs)?)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replica_that_is_not_ready_says_why() {
        for (serving, leader, waiting_for, words) in [
            (true, Some(1), &[][..], "ready"),
            (true, None, &[], "ready"),
            (false, None, &[], "no leader"),
            (false, Some(1), &[], "catching up"),
            (false, None, &[2], "restart barrier for replicas [2]"),
            (false, None, &[0], "waits for its operator"),
            (false, None, &[255], "waits for the founding"),
        ] {
            let said = Role { replica: 0, leader, serving, waiting_for }.hindrance();
            assert!(said.as_deref().unwrap_or("ready").contains(words), "{said:?}");
        }
    }
}
