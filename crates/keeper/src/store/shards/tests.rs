//! The cap and the bound on attempts, among commands that run ahead of their commit.

use meterline_orders::{
    Allowance, AttemptKey, CallId, Finding, Item, Order, Payment, Purpose, Take, Verdict,
};
use meterline_protocol::{
    AccountId, AccountIndex, AttemptId, Epoch, GroupProof, Hash, LedgerId, Receipt, Signature,
    Voucher, hub::Step,
};

use super::*;

const NOW_MS: u64 = 1_800_000_000_000;
const PRICE: Amount = Amount(10);
const TAKEN: Amount = Amount(777);

/// The two commands of a payer's first order.
fn order(payer: u32, room: Amount) -> [Take; 2] {
    let (signer, signature) =
        (PublicKey(Hash::of(&[&payer.to_le_bytes()]).0), Signature::default());
    let account = AccountId { hub: HubId(0), index: AccountIndex(payer) };
    let voucher = Voucher { account, provider: ProviderId(0), total: PRICE, signature };
    let (call, unanswered) = (CallId::new(NOW_MS, 0), Vec::new());
    let first = Take {
        order: Order { signer, voucher, call, seq: 1, limit: PRICE, unanswered, reserve: None },
        purpose: Purpose::Settle { item: Item::new("/", None), price: PRICE, keep_ms: 1 },
        token: [1; 16],
        payment: Payment::Unsent([1; 8]),
        is_signer_known: true,
        figure_key: Default::default(),
        findings: vec![Finding::NoReceipt, Finding::Asked],
        allowance: Allowance { limit: TAKEN + room, rooted: Epoch(0) },
    };
    let id =
        AttemptKey { account, total: PRICE, id: [1; 8] }.with_figure(PRICE, first.figure_key).id;
    let step = Step { previous: Amount::ZERO, epoch: Epoch(1), attempt: AttemptId(id) };
    let proof = GroupProof { size: 1, first: 0, flanks: Vec::new(), signature };
    let receipt = Receipt { statement: step.statement(LedgerId::default(), &voucher), proof };
    let findings = vec![Finding::Receipt((voucher, receipt).into())];
    [first.clone(), Take { payment: Payment::Reached, findings, ..first }]
}

fn request(take: Take) -> Request {
    Request { signer: take.order.signer, command: Command::Take(take.into()), answer: None }
}

fn takings(total: Amount) -> BTreeMap<HubId, Takings> {
    [(HubId(0), Takings { total, ..Takings::default() })].into()
}

fn new_shards() -> Shards {
    let shards = Shards::new(ProviderId(0), InstanceId(1));
    shards.load([]);
    shards.collect(&mut Vec::new(), &takings(TAKEN), NOW_MS, &mut Vec::new()).unwrap();
    shards
}

/// Returns the replies, and how many were left to the writer. It applies the log to `logged`.
fn commit(
    shards: &Shards,
    takes: impl Iterator<Item = Take>,
    logged: &mut Table,
) -> (Vec<Reply>, usize) {
    let (mut replies, mut left) = (Vec::new(), Vec::new());
    for request in takes.map(request) {
        match shards.try_run(&request, || NOW_MS) {
            Some(ran) => replies.push(ran.reply),
            None => left.push((request, oneshot::channel().0)),
        }
    }
    let (count, mut outputs) = (left.len(), Vec::new());
    shards.collect(&mut left, &takings(TAKEN), NOW_MS, &mut outputs).unwrap();
    for output in outputs {
        replies.extend(output.replies.into_iter().map(|(_, reply)| reply));
        for rows in output.rows.finish() {
            rows.for_each(|signer, all| all.into_iter().for_each(|it| logged.apply(signer, it)))
                .unwrap();
        }
    }
    (replies, count)
}

#[test]
fn shards_together_take_exactly_the_cap_and_the_log_rebuilds_their_rows() {
    let (all, some, none) = (2000..=2000, 1..=1999, 0..=0);
    for (room, by_writer) in
        [(15, &all), (10_005, &all), (19_999, &some), (20_000, &some), (1 << 40, &none)]
    {
        let (shards, mut logged) = (new_shards(), Table::default());
        let step = |step: usize| (0..2000).map(move |it| order(it, Amount(room))[step].clone());
        let (replies, _) = commit(&shards, step(0), &mut logged);
        assert!(replies.iter().all(|it| matches!(it.verdict, Verdict::Send(_))), "{room}");
        let (replies, left) = commit(&shards, step(1), &mut logged);
        assert!(by_writer.contains(&left), "{room}: {left}");
        let settled = replies.iter().filter(|it| matches!(it.verdict, Verdict::Settled { .. }));
        let (revenue, fits) =
            (replies.iter().map(|it| it.received.0).sum::<u64>(), room.min(20_000));
        assert_eq!((revenue, settled.count() as u64), (fits, fits / PRICE.0));
        assert_eq!(logged.iter().count(), 2000);
        for (signer, rows) in logged.iter() {
            assert_eq!(
                shards.shards[shards.number_of(signer)].lock().table.get(signer),
                Some(rows)
            );
        }
    }
}

#[test]
fn no_commit_passes_the_cap_whatever_others_have_taken_since_the_last() {
    let room = Amount(20_480);
    for by_others in [0, 19_200, 19_201, 20_480] {
        let shards = new_shards();
        let takes = (0..2000).flat_map(|it| order(it, room)).map(request);
        let ran = takes.filter_map(|it| shards.try_run(&it, || NOW_MS));
        let taken = Amount(by_others) + ran.map(|it| it.reply.received).sum();
        let stored = takings(TAKEN + Amount(by_others));
        let commit = shards.collect(&mut Vec::new(), &stored, NOW_MS, &mut Vec::new());
        assert_eq!(commit.is_ok(), taken <= room, "{by_others}");
    }
}

#[test]
fn shards_together_open_exactly_a_hubs_attempts() {
    let (shards, mut logged) = (new_shards(), Table::default());
    commit(&shards, (0..40_000).map(|it| order(it, Amount(1 << 40))[0].clone()), &mut logged);
    assert_eq!(shards.totals().attempts[&HubId(0)], MAX_ATTEMPTS_PER_HUB);
    assert_eq!(logged.attempts_at(HubId(0)), MAX_ATTEMPTS_PER_HUB);

    let at_another_hub = (1..3000).map(|total| {
        let [mut take, _] = order(40_000, Amount(1 << 40));
        (take.order.voucher.account.hub, take.order.voucher.total) = (HubId(1), Amount(10 * total));
        take.order.call = CallId::new(NOW_MS, total.into());
        take
    });
    commit(&shards, at_another_hub, &mut logged);
    assert_eq!(logged.attempts_at(HubId(1)), 2048);
}
