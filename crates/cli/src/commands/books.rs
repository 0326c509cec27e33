//! `meterline books`: a provider's period, as a table, CSV or JSON.

use std::{collections::BTreeMap, ops::RangeInclusive, path::PathBuf};

use anyhow::{Result, ensure};
use meterline_client::Client;
use meterline_keeper::{
    books::Books,
    payouts::{Gap, OnLedger},
    sales::{Day, Item},
};
use meterline_protocol::{AccountId, Amount};
use serde_json::{Map, Value, json};

use super::{
    location,
    sales::{date, day, field},
};
use crate::report::{Report, grouped};

/// It needs no key, and gateways may be running. It exits with 1 if the books do not reconcile.
#[derive(clap::Args)]
pub struct Args {
    /// The provider's store: a file or a postgres:// URL. A gateway's file is in its folder, as
    /// */provider.receipts
    #[arg(long, value_name = "STORE", env = "METERLINE_RECEIPTS", hide_env_values = true)]
    receipts: PathBuf,
    /// Such as 2027-01, in UTC [default: all time]
    #[arg(long, value_parser = month, conflicts_with_all = ["from", "to"])]
    month: Option<RangeInclusive<Day>>,
    /// The first day, such as 2027-01-01
    #[arg(long, value_name = "DATE", value_parser = day)]
    from: Option<Day>,
    /// The last day
    #[arg(long, value_name = "DATE", value_parser = day)]
    to: Option<Day>,
    #[arg(long, default_value = "day")]
    by: By,
    /// Print only the rows, as CSV
    #[arg(long, conflicts_with = "json")]
    csv: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum By {
    Day,
    Route,
    Model,
    Payer,
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Group {
    Day(Day),
    UnknownDay,
    Name(String),
    Payer(AccountId),
}

#[derive(Clone, Copy, Default)]
struct Sums {
    calls: i128,
    sales: i128,
    written_off: i128,
    refunds: i128,
    received: i128,
    payouts: i128,
    fees: i128,
}

type Figures = Vec<(&'static str, i128)>;

/// The sums of each row, of the period, of the days before it, and of all time.
#[derive(Default)]
struct Period {
    rows: BTreeMap<Group, Sums>,
    total: Sums,
    before: Sums,
    ever: Sums,
}

impl Args {
    pub async fn run(self, client: &Client) -> Result<Report> {
        let days =
            self.month.unwrap_or(self.from.unwrap_or_default()..=self.to.unwrap_or(Day(u32::MAX)));
        ensure!(!days.is_empty(), "--from is later than --to: swap them");
        let books = Books::read(client, location(self.receipts)?).await?;
        let Period { rows, total, before, ever } = Period::new(&books, &days, self.by);
        let (heading, columns) = self.by.layout();
        let figures = |sums: &Sums| sums.figures()[..columns].to_vec();
        let mut rows =
            Vec::from_iter(rows.iter().map(|(group, sums)| (group.name(), figures(sums))));
        let mut period = total.figures();
        period.extend([
            ("credit_at_start", before.credit()),
            ("credit_at_end", before.credit() + total.credit()),
        ]);
        let (all_time, troubles) = reconcile(&books, ever);
        let unknown = unknowns(&books, &days);
        let named = |(name, figures): &(String, Figures)| {
            let mut row = object(figures);
            row[heading] = json!(name);
            row
        };
        let json = json!({
            "rows": Vec::from_iter(rows.iter().map(named)), "period": object(&period),
            "all_time": object(&all_time), "reconciled": troubles.is_empty(), "troubles": troubles,
            "unknown": unknown,
        });
        let headings = figures(&total).into_iter().map(|it| it.0);
        let mut text = String::new();
        if self.csv {
            text += &format!("{heading},{}\n", Vec::from_iter(headings).join(","));
            for (name, figures) in rows {
                let cells = String::from_iter(figures.iter().map(|it| format!(",{}", it.1)));
                text += &format!("{}{cells}\n", field(&name));
            }
        } else {
            rows.push(("all".into(), figures(&total)));
            let width = rows.iter().map(|it| it.0.len()).fold(heading.len(), usize::max);
            text += &format!(
                "{heading:width$}{}\n",
                String::from_iter(headings.map(|it| format!(" {it:>14}")))
            );
            for (name, figures) in rows {
                let cells =
                    String::from_iter(figures.iter().map(|it| format!(" {:>14}", number(it.1))));
                text += &format!("{name:width$}{cells}\n");
            }
            let verdict = if troubles.is_empty() { "reconcile" } else { "DO NOT reconcile" };
            text += &format!("\nThe period:\n{}\nAll time:\n{}", list(&period), list(&all_time));
            text += &format!("\nThe books {verdict} with the ledger.");
        }
        unknown.iter().chain(&troubles).for_each(|line| eprintln!("{line}"));
        let report = Report::new(text, json);
        Ok(if troubles.is_empty() { report } else { report.failed() })
    }
}

impl By {
    /// The heading of the rows' names, and how many of the [figures](Sums::figures) a row has.
    fn layout(self) -> (&'static str, usize) {
        match self {
            Self::Day => ("day", 7),
            Self::Route => ("route", 3),
            Self::Model => ("model", 3),
            Self::Payer => ("payer", 4),
        }
    }

    fn group(self, day: Day, item: Option<&Item>, payer: Option<AccountId>) -> Option<Group> {
        Some(match self {
            Self::Day => Group::Day(day),
            Self::Route => Group::Name(item?.route.to_string()),
            Self::Model => Group::Name(item?.model.as_deref().unwrap_or_default().into()),
            Self::Payer => Group::Payer(payer?),
        })
    }
}

impl Group {
    fn name(&self) -> String {
        match self {
            Self::Day(day) => date(*day),
            Self::UnknownDay => "unknown".into(),
            Self::Name(name) => name.clone(),
            Self::Payer(account) => account.to_string(),
        }
    }
}

impl Sums {
    fn add(&mut self, on_ledger: OnLedger) {
        self.payouts += wide(on_ledger.payouts);
        self.fees += wide(on_ledger.fees);
    }

    fn credit(&self) -> i128 {
        self.received - self.sales - self.refunds
    }

    fn figures(&self) -> Figures {
        vec![
            ("calls", self.calls),
            ("sales", self.sales),
            ("written_off", self.written_off),
            ("refunds", self.refunds),
            ("received", self.received),
            ("payouts", self.payouts),
            ("fees", self.fees),
        ]
    }
}

impl Period {
    fn new(books: &Books, days: &RangeInclusive<Day>, by: By) -> Self {
        let (mut this, refund) = (Self::default(), Item::refund());
        let mut add = |day: Day, item: Option<&Item>, payer, add: &dyn Fn(&mut Sums)| {
            add(&mut this.ever);
            if day < *days.start() {
                add(&mut this.before);
            } else if days.contains(&day) {
                add(&mut this.total);
                if let Some(group) = by.group(day, item, payer) {
                    add(this.rows.entry(group).or_default());
                }
            }
        };
        for (&day, sales) in &books.trading.days {
            add(day, None, None, &|sums| {
                sums.received += sales.received.values().copied().map(wide).sum::<i128>()
            });
            for (item, payers) in &sales.sold {
                for (&payer, it) in payers {
                    if *item == refund {
                        add(day, None, Some(payer), &|sums| sums.refunds += i128::from(it.charged));
                        continue;
                    }
                    add(day, Some(item), Some(payer), &|sums| {
                        sums.calls += i128::from(it.calls);
                        sums.sales += i128::from(it.charged);
                        sums.written_off += i128::from(it.written_off);
                    });
                }
            }
        }
        let gaps = books.payouts.gaps.iter().filter(|it| it.sums != OnLedger::default());
        let (dated, undated): (Vec<&Gap>, _) = gaps.partition(|it| it.first == it.last);
        for (&day, it) in
            books.payouts.days.iter().chain(dated.iter().map(|it| (&it.last, &it.sums)))
        {
            add(day, None, None, &|sums| sums.add(*it));
        }
        for gap in undated.into_iter().filter(|it| is_within(it, days)) {
            this.total.add(gap.sums);
            if matches!(by, By::Day) {
                this.rows.entry(Group::UnknownDay).or_default().add(gap.sums);
            }
        }
        this
    }
}

fn is_within(gap: &Gap, days: &RangeInclusive<Day>) -> bool {
    days.contains(&gap.first) && days.contains(&gap.last)
}

/// What the period's figures may lack.
fn unknowns(books: &Books, days: &RangeInclusive<Day>) -> Vec<String> {
    let mut all = Vec::new();
    if !books.is_witnessed {
        all.push("it is unknown whether this is the store's newest copy: no hub could say".into());
    }
    let touches = |it: &&Gap| it.first <= *days.end() && *days.start() <= it.last;
    for gap in books.payouts.gaps.iter().filter(touches) {
        let when = format!("between {} and {}", date(gap.first), date(gap.last));
        if !is_within(gap, days) && gap.sums != OnLedger::default() {
            let OnLedger { payouts, fees } = gap.sums;
            all.push(format!(
                "payouts of {payouts} and fees of {fees} fell on unknown days {when}, and are not \
                 counted in this period"
            ));
        }
        if gap.may_hide_fees {
            all.push(format!(
                "the fees {when} are unknown, since the ledger had forgotten some blocks or the hot \
                 key was replaced: add any top-up of the hot key that was made while no instance \
                 ran, and whatever else it paid around a replacement"
            ));
        }
    }
    all
}

/// Sales, refunds, credit and other earnings must equal what the ledger has paid, owes or is yet to see.
/// The second value says where they do not.
fn reconcile(books: &Books, ever: Sums) -> (Figures, Vec<String>) {
    let (credit, mut troubles) = (wide(books.trading.credit), Vec::new());
    if credit != ever.credit() {
        troubles
            .push(format!("payers' balances are {credit}, but the sales leave {}", ever.credit()));
    }
    let [mut paid, mut claimable, mut unsealed, mut other, mut missing] = [0; 5];
    for (hub, it) in &books.hubs {
        let received = books.trading.days.values().filter_map(|day| day.received.get(hub));
        let surplus = wide(it.paid) + wide(it.claimable) + wide(it.unsealed)
            - received.copied().map(wide).sum::<i128>();
        // Other earnings at the hub can make up for a loss in the surplus, but not in the count.
        let short = wide(it.unpaid).max(-surplus);
        if short > 0 {
            troubles.push(format!(
                "hub {hub} pays {short} less than was received there: see `statement`"
            ));
        }
        paid += wide(it.paid);
        claimable += wide(it.claimable);
        unsealed += wide(it.unsealed);
        other += surplus + short;
        missing += short;
    }
    let figures = vec![
        ("sales", ever.sales),
        ("refunds", ever.refunds),
        ("credit", credit),
        ("other_earnings", other),
        ("paid", paid),
        ("claimable", claimable),
        ("unsealed", unsealed),
        ("missing", missing),
        ("float", wide(books.float.held)),
        ("float_funded", wide(books.float.funded)),
        ("float_refunded", wide(books.float.refunded)),
        ("to_payee", paid + wide(books.float.released) - wide(books.float.kept)),
    ];
    (figures, troubles)
}

fn month(text: &str) -> Result<RangeInclusive<Day>, &'static str> {
    let nth = |number| day(&format!("{}-{number}", text.trim())).ok();
    let days = nth(1).zip((28..=31).rev().find_map(nth));
    days.map(|(first, last)| first..=last).ok_or("write a month as year-month, such as 2027-01")
}

fn wide(amount: Amount) -> i128 {
    amount.0.into()
}

fn number(figure: i128) -> String {
    u64::try_from(figure).map_or_else(|_| figure.to_string(), grouped)
}

fn list(figures: &Figures) -> String {
    figures
        .iter()
        .map(|(name, it)| format!("  {:16}{:>18}\n", name.replace('_', " "), number(*it)))
        .collect()
}

/// Figures are strings, because a JavaScript reader would round a large number.
fn object(figures: &Figures) -> Value {
    Map::from_iter(figures.iter().map(|(name, it)| (name.to_string(), it.to_string().into())))
        .into()
}

#[cfg(test)]
mod tests {
    use meterline_keeper::{
        books::AtHub,
        sales::{Sales, Totals, Trading},
    };
    use meterline_protocol::HubId;

    use super::*;

    #[test]
    fn a_payout_of_an_unknown_day_counts_only_in_a_period_that_surely_has_it() {
        let (trading, payouts, hubs, float) = Default::default();
        let mut books = Books { trading, payouts, hubs, float, is_witnessed: true };
        let [first, last] = ["2028-01-31", "2028-02-01"].map(|it| day(it).unwrap());
        let sums = OnLedger { payouts: Amount(20), fees: Amount(1) };
        books.payouts.gaps.push(Gap { first, last, sums, may_hide_fees: false });
        let [february, march] = ["2028-02", "2028-03"].map(|it| month(it).unwrap());
        for (days, payouts, unknown) in [(first..=last, 20, 0), (february, 0, 1), (march, 0, 0)] {
            let period = Period::new(&books, &days, By::Day);
            assert_eq!((period.total.payouts, unknowns(&books, &days).len()), (payouts, unknown));
            assert!(period.rows.keys().all(|it| *it == Group::UnknownDay));
        }
    }

    #[test]
    fn a_month_has_its_own_days_and_one_unit_too_few_is_noticed() {
        let sold = Totals { charged: 3, calls: 1, written_off: 0 };
        let payers = [("0/0".parse().unwrap(), sold)].into_iter().collect();
        let sales = Sales {
            received: [(HubId(0), Amount(10))].into(),
            sold: [(Item::new("/", None), payers)].into(),
        };
        let days = ["2028-01-31", "2028-02-01", "2028-02-29", "2028-03-01"]
            .map(|it| (day(it).unwrap(), sales.clone()));
        for (credit, paid, troubles) in [(28, 38, 0), (28, 37, 1), (29, 38, 1)] {
            let at_hub = AtHub {
                paid: Amount(paid),
                claimable: Amount(1),
                unsealed: Amount(1),
                unpaid: Amount::ZERO,
            };
            let trading =
                Trading { days: days.clone().into(), credit: Amount(credit), ..Trading::default() };
            let books = Books {
                trading,
                payouts: Default::default(),
                hubs: [(HubId(0), at_hub)].into(),
                float: Default::default(),
                is_witnessed: true,
            };
            let period = Period::new(&books, &month("2028-2").unwrap(), By::Day);
            assert_eq!((period.rows.len(), period.before.credit(), period.total.sales), (2, 7, 6));
            assert_eq!(reconcile(&books, period.ever).1.len(), troubles);
        }
    }
}
