//! What gets into a block, and when (R9, R10).

use meterline_protocol::{
    ledger::{wire::*, *},
    *,
};
use meterline_settlement::{Book, Chain, Checked, check};

use crate::{evidence::*, world::*};

fn chain() -> Chain {
    Chain::new(&genesis()).unwrap()
}

fn signed(chain: &Chain, sender: usize, expires: u64, action: Action) -> Vec<u8> {
    encode(&Transaction::sign(&KEYS[sender], chain.book().ledger(), Height(expires), 0, action))
}

fn checked(chain: &Chain, sender: usize, expires: u64, action: Action) -> Checked {
    check(chain.book().ledger(), &signed(chain, sender, expires, action)).unwrap()
}

fn transfer() -> Action {
    Action::Transfer { to: key(STRANGER), amount: Amount(1) }
}

/// Admits copies of a transaction until its lane is full, and counts them. The copies get new ids
/// in their encoding, which spares the test 100,000 signatures.
fn fill(chain: &mut Chain, sender: usize, action: Action) -> usize {
    let height = chain.newest().height.0;
    let mut bytes = encode(&checked(chain, sender, height + 1, action));
    let refused = |copy: &usize| {
        bytes[..8].copy_from_slice(&copy.to_le_bytes());
        let verdict = chain.admit(borsh::from_slice(&bytes).unwrap());
        verdict.inspect_err(|why| assert_eq!(*why, Rejection::QueueFull)).is_err()
    };
    (0..).find(refused).unwrap()
}

fn senders(chain: &Chain) -> Vec<PublicKey> {
    let (height, mut senders) = (chain.newest().height, Vec::new());
    while let Finding::Block(Some((_, entries))) =
        chain.find(Query::Block { height, skip: senders.len() as u32 })
        && !entries.is_empty()
    {
        senders.extend(entries.iter().map(|entry| entry.sender));
    }
    senders
}

#[test]
fn only_a_sound_transaction_is_queued() {
    use Rejection::*;
    let mut chain = chain();
    chain.make_block(0);
    let (this, good) = (chain.book().ledger(), signed(&chain, RICH, 2, transfer()));
    let flipped = |at: usize| Vec::from_iter((0..).zip(&good).map(|(n, b)| b ^ u8::from(n == at)));
    let rows = vec![Leaves::default().row(0, 1, 0); MAX_ROWS + 1];
    let addresses = vec!["a".repeat(MAX_TRANSACTION)];
    let cases = [
        (signed(&chain, RICH, 2, Action::Claim { provider: ProviderId(0), rows }), TooLarge),
        (signed(&chain, RICH, 2, Action::RegisterHub { addresses, bond: Amount(1) }), TooLarge),
        (good[..good.len() - 1].to_vec(), Malformed),
        ([&good[..], &[0]].concat(), Malformed),
        (flipped(0), WrongLedger { this }),
        (flipped(8), BadSignature),
        (flipped(good.len() - 65), BadSignature),
        (flipped(good.len() - 1), BadSignature),
        (signed(&chain, RICH, 1, transfer()), Expired),
        (signed(&chain, RICH, 2 + MAX_LIFETIME, transfer()), TooEarly { height: Height(1) }),
    ];
    let before = chain.clone();
    for (bytes, expected) in cases {
        assert_eq!(check(this, &bytes).and_then(|checked| chain.admit(checked)), Err(expected));
        assert!(chain == before, "{expected:?} changed the chain");
    }
    for expires in [2, 1 + MAX_LIFETIME] {
        let verdict = chain.admit(checked(&chain, RICH, expires, transfer()));
        assert_eq!(verdict, Ok(Admitted::Queued { after: Height(1) }));
    }
    assert_eq!(chain.book(), before.book(), "nothing moves before the block");
}

#[test]
fn a_repeat_does_nothing_even_after_it_is_forgotten() {
    let mut chain = chain();
    let once = checked(&chain, RICH, MAX_LIFETIME, transfer());
    for _ in 0..2 {
        assert_eq!(chain.admit(once.clone()), Ok(Admitted::Queued { after: Height(0) }));
    }
    let outcome = Ok(Effect::Transferred { to: key(STRANGER), amount: Amount(1) });
    let first = Ok(Admitted::Executed(Executed { height: Height(1), outcome }));
    for height in 1..=KEPT_BLOCKS {
        chain.make_block(0);
        assert_eq!(chain.admit(once.clone()), first);
        // A busy ledger forgets as early as it may.
        if height < 44 {
            fill(&mut chain, RICH, Action::Transfer { to: key(RICH), amount: Amount::ZERO });
        }
    }
    chain.make_block(0);
    assert_eq!(chain.find(Query::Block { height: Height(1), skip: 0 }), Finding::Block(None));
    assert_eq!(chain.admit(once), Err(Rejection::Forgotten));
    assert_eq!(chain.book().balance(&key(STRANGER)), Amount(1));
}

#[test]
fn roots_go_first_deposits_do_not_starve_and_a_full_queue_says_so() {
    let mut chain = chain();
    let root = Action::PostRoot(Leaves::at_genesis().root(chain.book(), 0, 0));
    let claim = Action::Claim { provider: ProviderId(0), rows: vec![] };
    assert_eq!(fill(&mut chain, PROVIDERS[0], claim), 4 * MAX_BLOCK);
    chain.make_block(0);
    assert_eq!(senders(&chain), [key(PROVIDERS[0]); MAX_BLOCK], "a lone lane has the whole block");

    assert_eq!(fill(&mut chain, STRANGER, root.clone()), 2 * MAX_BLOCK);
    assert_eq!(fill(&mut chain, HUBS[0], root), 16, "a stranger's roots leave the hub's lane free");
    let queued = Queued { hubs: 16, disputes: 0, ordinary: 12_000, claims: 18_000 };
    assert_eq!(chain.queued(), queued);
    chain.make_block(0);
    let senders = senders(&chain);
    assert_eq!(senders[..16], [key(HUBS[0]); 16]);
    assert_eq!(senders[16..], [key(STRANGER), key(PROVIDERS[0])].repeat(2992), "failures count");
    assert_eq!(chain.newest().transactions as usize, MAX_BLOCK);
}

/// Demands one page after another, of those that nobody has, until one is turned away.
fn flood_with_demands(chain: &mut Chain, epoch: u32) -> u32 {
    let height = chain.newest().height.0;
    let refused = |page: &u32| {
        let from = AccountIndex((height as u32 * 1000 + page) * PAGE);
        let ask = Action::Demand { demand: demand(epoch, Subject::Accounts { from }), pages: 1 };
        chain.admit(checked(chain, RICH, height + 1, ask)).is_err()
    };
    (0..).find(refused).unwrap()
}

/// A root in block 1, and demands that can wait.
fn with_a_root() -> Chain {
    let mut genesis = short_genesis();
    genesis.terms.answer = 1000;
    let mut chain = Chain::new(&genesis).unwrap();
    post(&mut chain);
    chain
}

fn post(chain: &mut Chain) {
    let root = Action::PostRoot(Leaves::at_genesis().root(chain.book(), 0, 0));
    chain.admit(checked(chain, HUBS[0], chain.newest().height.0 + 1, root)).unwrap();
    chain.make_block(0);
}

fn takes_demands(chain: &Chain, epoch: u32) -> bool {
    let demand = demand(epoch, Subject::Providers { from: ProviderId(0) });
    act(&mut chain.book().clone(), RICH, Action::Demand { demand, pages: 1 }).is_ok()
}

#[test]
fn only_demands_that_will_be_paid_for_can_keep_another_out() {
    let mut chain = with_a_root();
    let page = |n| demand(1, Subject::Accounts { from: AccountIndex(n * PAGE) });
    let ask = |n| Action::Demand { demand: page(n), pages: 1 };
    fill(&mut chain, RICH, ask(0));
    assert_eq!(chain.queued().disputes, 1, "copies are ordinary transactions");
    (0..FINALITY).for_each(|_| chain.make_block(0));
    assert!(!takes_demands(&chain, 1), "so they extend no window");

    // One fee buys one place, and is taken before its sender can give it away.
    let mut chain = with_a_root();
    chain.admit(checked(&chain, RICH, 9, transfer())).unwrap();
    chain.make_block(0);
    let give_away = Action::Transfer { to: key(RICH), amount: Amount(1) };
    for action in [give_away, ask(1), ask(2)] {
        chain.admit(checked(&chain, STRANGER, 9, action)).unwrap();
    }
    assert_eq!((chain.queued().disputes, chain.queued().ordinary), (1, 2));
    chain.make_block(0);
    assert_eq!(chain.book().burned(), Amount(1));
}

#[test]
fn grace_costs_a_full_lane_of_fees_and_opens_no_window_again() {
    let mut chain = with_a_root();
    let hold =
        Action::Demand { demand: demand(1, Subject::Accounts { from: AccountIndex(0) }), pages: 1 };
    chain.admit(checked(&chain, RICH, 9, hold)).unwrap();
    (0..FINALITY).for_each(|_| chain.make_block(0));
    (0..2).for_each(|_| post(&mut chain));
    assert_eq!(flood_with_demands(&mut chain, 3), 512);
    for _ in 0..=GRACE {
        assert_eq!([1, 2, 3].map(|epoch| takes_demands(&chain, epoch)), [false, true, true]);
        chain.make_block(0);
    }
    assert_eq!([1, 2, 3].map(|epoch| takes_demands(&chain, epoch)), [false; 3]);
    assert_eq!(chain.book().burned(), Amount(1 + 512));
}

#[test]
fn a_liar_cannot_save_those_fees_by_freezing_its_own_hub_in_the_same_block() {
    let mut chain = Chain::new(&short_genesis()).unwrap();
    let leaves = Leaves::at_genesis().release(0, DEPOSIT + 1);
    let root = Action::PostRoot(leaves.root(chain.book(), 0, 0));
    chain.admit(checked(&chain, HUBS[0], 9, root)).unwrap();
    chain.make_block(0);
    chain.admit(checked(&chain, RICH, 9, leaves.misstated(1, 0))).unwrap();
    assert_eq!(flood_with_demands(&mut chain, 1), 512);
    chain.make_block(0);
    assert!(chain.book().freeze(HUB).is_some());
    assert_eq!(chain.book().burned(), Amount(512));
}

#[test]
fn a_hub_whose_roots_a_flood_keeps_open_has_that_much_longer_to_answer() {
    let (mut genesis, other) = (short_genesis(), HubId(1));
    (genesis.terms.answer, genesis.balances[0].1) = (1000, Amount(2000));
    let mut chain = Chain::new(&genesis).unwrap();
    let demand = Demand { hub: other, ..demand(1, Subject::Providers { from: ProviderId(0) }) };
    let ask = Action::Demand { demand, pages: 1 };
    for block in 0..3 * GRACE {
        let root = Action::PostRoot(Leaves::at_genesis().root(chain.book(), other.0, 0));
        chain.admit(checked(&chain, HUBS[1], block + 1, root)).unwrap();
        post(&mut chain);
        if block % GRACE == 0 {
            flood_with_demands(&mut chain, 1);
            chain.admit(checked(&chain, RICH, block + 2, ask.clone())).unwrap_err();
        }
    }
    assert_eq!(chain.book().burned(), Amount(3 * 512));
    let (mut book, leaves) = (chain.book().clone(), Leaves::at_genesis());
    let (now, stretch) = (chain.newest().height.0 + 1, 1 + (3 * GRACE).div_ceil(FINALITY.into()));
    let due = |book: &mut Book, demand| {
        act(book, RICH, Action::Demand { demand, pages: 1 }).unwrap();
        book.demand(demand).unwrap().deadline.0
    };
    assert_eq!(due(&mut book, demand), now + 1000 * stretch + stretch / 8);

    // Once grace is over, a new demand still allows for that page in full, until it is answered.
    pass(&mut book, 1000 * stretch as u32 - 1);
    let now = now + 1000 * stretch - 1;
    leaves.post(&mut book, other.0, 0);
    let epoch = Epoch(3 * GRACE as u32 + 1);
    assert_eq!(due(&mut book, Demand { epoch, ..demand }), now + 1000 + (stretch + 1) / 8);
    act(&mut book, HUBS[1], answer(demand, 0, leaves.opening(demand.subject))).unwrap();
    pass(&mut book, 100);
    leaves.post(&mut book, other.0, 0);
    assert_eq!(due(&mut book, Demand { epoch: epoch.next(), ..demand }), now + 100 + 1000);
}

#[test]
fn no_window_closes_on_a_dispute_that_was_turned_away() {
    let mut chain = Chain::new(&short_genesis()).unwrap();
    let send = |chain: &mut Chain, sender, action| {
        let sent = checked(chain, sender, chain.newest().height.0 + 1, action);
        chain.admit(sent).unwrap();
        (0..2).for_each(|_| chain.make_block(0));
    };
    let (leaves, providers) =
        (Leaves::at_genesis().release(0, DEPOSIT + 1), Subject::Providers { from: ProviderId(0) });
    let root = leaves.root(chain.book(), 0, 0);
    send(&mut chain, HUBS[0], Action::PostRoot(root));

    let ask = |subject| Action::Demand { demand: demand(1, subject), pages: 1 };
    assert_eq!(flood_with_demands(&mut chain, 1), 512);
    (0..FINALITY + 2).for_each(|_| chain.make_block(0));
    send(&mut chain, RICH, ask(providers));
    assert!(
        chain.book().demand(demand(1, providers)).is_some(),
        "it would be too late without the flood"
    );

    send(&mut chain, RICH, leaves.misstated(1, 0));
    let present = |paid: Paid| leaves.present(paid.1, vec![leaves.presented(paid)]);
    assert_eq!(fill(&mut chain, RICH, present((0, 0, 1, 1))), MAX_BLOCK);
    (0..GRACE).for_each(|_| chain.make_block(0));
    send(&mut chain, PROVIDERS[1], present((0, 1, 70, 1)));
    assert_eq!(chain.book().balance(&key(PROVIDERS[1])), Amount(70));
    send(&mut chain, RICH, leaves.refund(0));
    assert_eq!(chain.book().balance(&key(OWNERS[0][0])), Amount(29));
}

#[test]
fn one_claim_covers_forty_hubs_of_forty_thousand_providers() {
    let leaf = ProviderLeaf { pairs: Node { hash: Hash::default(), sum: 1 } };
    let proof = tree((0..40_000).map(|id| (id, leaf))).prove(0);
    let rows =
        (0..40).map(|hub| ClaimRow { hub: HubId(hub), epoch: Epoch(1), proof: proof.clone() });
    let (chain, claim) = (chain(), Action::Claim { provider: ProviderId(0), rows: rows.collect() });
    assert_eq!(signed(&chain, RICH, 1, claim.clone()).len(), 28_409);
    assert_eq!(encode(&checked(&chain, RICH, 1, claim)).len(), 2285, "proofs are not kept");
}

#[test]
fn a_checkpoint_is_the_state_when_it_began() {
    let mut chain = chain();
    fill(&mut chain, RICH, transfer());
    chain.make_block(0);
    let (then, mut chunks, mut restored) = (chain.clone(), chain.save(), Chain::default());
    restored.load(&chunks.next().unwrap()).unwrap();
    chain.make_block(0);
    for chunk in chunks {
        assert!(chunk.len() < 300 << 10);
        assert!(restored.clone().load(&chunk[..chunk.len() - 1]).is_err());
        restored.load(&chunk).unwrap();
    }
    assert!(restored == then && restored != chain);
    assert!(restored.load(&[]).is_err() && restored.load(&[200]).is_err());
}
