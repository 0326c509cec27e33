//! What gets into a block, and when (R9, R10).

use meterline_protocol::{
    ledger::{wire::*, *},
    *,
};
use meterline_settlement::{Chain, Checked, Envelope, check};

use crate::world::*;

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

/// Admits copies of a transaction until its class is full, and counts them. The copies get new ids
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

/// Under ZIP-215, a signature of zeros is good for any message under the key of zeros.
fn from_the_weak_key(ledger: LedgerId) -> Vec<u8> {
    let body = Body { ledger, sender: WEAK, expires: Height(2), nonce: 0, action: transfer() };
    encode(&Transaction { body, signature: Signature::default() })
}

#[test]
fn a_node_tells_the_newest_block_that_a_key_sent_in_or_else_the_last_that_it_forgot() {
    let mut chain = Chain::new(&genesis()).unwrap();
    let (ledger, transfer) =
        (genesis().id(), Action::Transfer { to: key(SPARE), amount: Amount(1) });
    for (block, sender) in (1..).zip([RICH, STRANGER, RICH, ADMIN]) {
        let signed = Transaction::sign(&KEYS[sender], ledger, Height(9), block, transfer.clone());
        chain.admit(check(ledger, &encode(&signed)).unwrap()).unwrap();
        chain.make_block(0);
    }
    for (oldest, heights) in [(0, [3, 2, 0]), (2, [3, 2, 1]), (4, [3, 3, 3])] {
        chain.forget_before(Height(oldest));
        let mut loaded = Chain::default();
        chain.save().for_each(|chunk| loaded.load(&chunk).unwrap());
        assert!(loaded == chain);
        let found = [RICH, STRANGER, SPARE].map(|it| loaded.find(Query::LastSent(key(it))));
        assert_eq!(found, heights.map(|it| Finding::LastSent(Height(it))));
    }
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
        (signed(&chain, RICH, 2, Action::SetHubAddresses { hub: HUB, addresses }), TooLarge),
        (signed(&chain, RICH, 2, Action::CashOut { to: [1; 32], amount: Amount(1) }), Malformed),
        (from_the_weak_key(this), WeakKey),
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
fn every_transaction_pays_its_fee_once_and_one_that_cannot_is_not_even_verified() {
    const FEE: u64 = 400;
    let mut genesis = genesis();
    genesis.terms.fee = Amount(FEE);
    let mut chain = Chain::new(&genesis).unwrap();
    let ledger = chain.book().ledger();
    let screen =
        |chain: &Chain, bytes: &[u8]| chain.screen(&Envelope::decode(ledger, bytes).unwrap());
    let queued = Ok(Admitted::Queued { after: Height(0) });
    let failing = signed(&chain, RICH, 9, Action::Freeze { hub: HUB });
    let too_much = Action::Transfer { to: key(STRANGER), amount: Amount(BALANCE - 2 * FEE + 1) };
    for bytes in [&failing, &signed(&chain, RICH, 9, too_much)] {
        assert_eq!(screen(&chain, bytes), None);
        for _ in 0..2 {
            assert_eq!(chain.admit(check(ledger, bytes).unwrap()), queued);
        }
        assert_eq!(screen(&chain, bytes), Some(queued.clone()), "a repeat is not verified again");
    }

    // The first two have paid already, so they cannot be used to queue a third for nothing.
    let balance = Amount(BALANCE - 2 * FEE);
    let cannot_pay = Err(Rejection::CannotPayFee { balance, fee: Amount(FEE) });
    let mut third = signed(&chain, RICH, 9, transfer());
    let before = chain.clone();
    assert_eq!(chain.admit(check(ledger, &third).unwrap()), cannot_pay);
    assert!(chain == before);
    *third.last_mut().unwrap() ^= 1;
    assert_eq!(screen(&chain, &third), Some(cannot_pay), "its signature is never looked at");

    chain.make_block(0);
    assert_eq!(chain.newest().transactions, 2);
    assert_eq!(balances(chain.book(), [RICH, STRANGER]), [balance.0, 0], "both failed, and paid");
    assert_eq!(chain.book().burned(), Amount(2 * FEE));
}

#[test]
fn a_settlement_that_would_spend_what_its_sender_keeps_costs_nothing() {
    const FEE: u64 = 400;
    let mut genesis = genesis();
    genesis.terms.fee = Amount(FEE);
    let mut chain = Chain::new(&genesis).unwrap();
    let ledger = chain.book().ledger();
    let settle = |chain: &Chain, kept, expires| {
        let mut action = Leaves::at_genesis().settle(0, 0);
        let Action::Settle { keep, .. } = &mut action else { unreachable!() };
        *keep = Amount(kept);
        signed(chain, RICH, expires, action)
    };
    let [first, second] = [8, 9].map(|expires| settle(&chain, BALANCE - FEE, expires));
    let cannot_pay = Rejection::CannotPayFee { balance: Amount::ZERO, fee: Amount(FEE) };
    let envelope = |bytes| Envelope::decode(ledger, bytes).unwrap();
    let ahead = [envelope(&first).id()].into();
    assert_eq!(chain.can_pay_behind(&envelope(&second), &ahead), Err(cannot_pay));
    assert!(chain.admit(check(ledger, &first).unwrap()).is_ok());
    assert_eq!(chain.admit(check(ledger, &second).unwrap()), Err(cannot_pay));
    assert_eq!(balances(chain.book(), [RICH]), [BALANCE - FEE]);
}

#[test]
fn roots_go_first_no_class_starves_and_a_full_queue_says_so() {
    let mut chain = chain();
    let root = certified(Leaves::at_genesis().root(chain.book(), 0, 0));
    let claim = Action::Claim { provider: ProviderId(0), rows: vec![] };
    assert_eq!(fill(&mut chain, PROVIDERS[0], claim), 4 * MAX_BLOCK);
    chain.make_block(0);
    assert_eq!(senders(&chain), [key(PROVIDERS[0]); MAX_BLOCK], "a lone class has the whole block");

    assert_eq!(fill(&mut chain, STRANGER, root.clone()), 2 * MAX_BLOCK);
    assert_eq!(fill(&mut chain, HUBS[1], root.clone()), 0, "another hub is a stranger too");
    assert_eq!(fill(&mut chain, RICH, Action::Freeze { hub: HUB }), MAX_BLOCK);
    assert_eq!(fill(&mut chain, HUBS[0], root), 4, "only its hot key can fill a hub's own class");
    let queued = Queued { roots: 4, exits: 6000, ordinary: 12_000, claims: 18_000 };
    assert_eq!(chain.queued(), queued);
    chain.make_block(0);
    let senders = senders(&chain);
    assert_eq!(senders[..4], [key(HUBS[0]); 4]);
    let turns = [RICH, STRANGER, PROVIDERS[0]].map(key).repeat(2000);
    assert_eq!(senders[4..], turns[..MAX_BLOCK - 4], "failures count");
    assert_eq!(chain.book().hub(HUB).unwrap().newest_epoch(), Epoch(1));
}

#[test]
fn one_claim_covers_forty_hubs_of_forty_thousand_providers() {
    let leaf = ProviderLeaf { pairs: Node { hash: Hash::default(), sum: 1 } };
    let proof = tree((0..40_000).map(|id| (id, leaf))).prove(0);
    let rows =
        (0..40).map(|hub| ClaimRow { hub: HubId(hub), epoch: Epoch(1), proof: proof.clone() });
    let (chain, claim) = (chain(), Action::Claim { provider: ProviderId(0), rows: rows.collect() });
    assert_eq!(signed(&chain, RICH, 1, claim.clone()).len(), 28_409);
    assert_eq!(encode(&checked(&chain, RICH, 1, claim)).len(), 2335, "proofs are not kept");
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

#[test]
fn a_batch_is_authenticated_exactly_as_its_transactions_are_alone() {
    let ledger = book().ledger();
    let sign = |nonce| {
        Transaction::sign(&KEYS[RICH], ledger, Height(9), nonce, Action::Freeze { hub: HUB })
    };
    let forged = Transaction { signature: sign(1).signature, ..sign(99) };
    let weak = Transaction {
        body: Body { sender: WEAK, ..sign(0).body },
        signature: Signature::default(),
    };
    for (odd, expected) in [
        (sign(99), None),
        (forged, Some(Rejection::BadSignature)),
        (weak, Some(Rejection::WeakKey)),
    ] {
        let mut batch = Vec::from_iter((0..9).map(sign));
        batch[5] = odd;
        let decoded = batch.iter().map(|it| Envelope::decode(ledger, &encode(it)).unwrap());
        let results = Envelope::authenticate_all(decoded.collect(), |sender| *sender == key(RICH));
        let rejections = results.into_iter().map(Result::err);
        assert!(rejections.eq((0..9).map(|place| expected.filter(|_| place == 5))), "{expected:?}");
    }
}

#[test]
#[ignore = "known bug: journal/bugs/hubs/paid-floods.md"]
fn one_sender_cannot_fill_the_queue() {
    let mut chain = chain();
    let fund = Action::Transfer { to: key(STRANGER), amount: chain.book().terms().fee };
    chain.admit(checked(&chain, RICH, 2, fund)).unwrap();
    chain.make_block(0);
    fill(&mut chain, RICH, transfer());
    assert_eq!(chain.admit(checked(&chain, STRANGER, 2, transfer())).err(), None);
}
