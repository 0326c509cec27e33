use meterline_protocol::{
    AccountId, AccountIndex, AccountLeaf, Epoch, Hash, Height, HubId, LedgerId, Node, PairLeaf,
    ProviderId, ProviderLeaf, PublicKey,
    ledger::{BadRow, Entry, Failure, Header, TransactionId},
};

use super::{Promise::*, *};
use crate::check::answers::Change;

const ACCOUNT: AccountId = AccountId { hub: HubId(0), index: AccountIndex(0) };

/// One payer deposits 100 and pays one provider 30 in epoch 1. In epoch 2 it tops up by 20,
/// pays 40 more, and withdraws the other 50.
struct Run {
    payer: Payer,
    record: Record,
    chain: Chain,
}

fn root(epoch: u32, previous: Hash, [deposited, spent, released]: [u64; 3]) -> Root {
    let [deposited, spent, released] = [deposited, spent, released].map(Amount);
    let pairs = Node::root_of(&[(0, PairLeaf { total: spent })]).unwrap();
    Root {
        ledger: LedgerId::default(),
        hub: HubId(0),
        epoch: Epoch(epoch),
        previous,
        seen: Height(epoch.into()),
        accounts: Node::root_of(&[(0, AccountLeaf { deposited, spent, released })]).unwrap(),
        providers: Node::root_of(&[(0, ProviderLeaf { pairs })]).unwrap(),
    }
}

fn block(height: u64, effects: Vec<Effect>) -> Block {
    let (id, sender) = (TransactionId(Hash::default()), PublicKey([0; 32]));
    let entries: Vec<_> =
        effects.into_iter().map(|e| Entry { id, sender, outcome: Ok(e) }).collect();
    let (unix_ms, transactions) = (2_000 * height, entries.len() as u32);
    Block { header: Header { height: Height(height), unix_ms, transactions, bytes: 0 }, entries }
}

fn claimed(paid: u64, bad_rows: Vec<(u8, BadRow)>) -> Effect {
    Effect::Claimed { provider: ProviderId(0), paid: Amount(paid), bad_rows }
}

fn change(epoch: u32, total: u64) -> Change {
    let (provider, account) = (ProviderId(0), ACCOUNT.index);
    Change { provider, epoch: Epoch(epoch), account, total: Amount(total) }
}

impl Run {
    fn honest() -> Self {
        let first = root(1, Hash::default(), [100, 30, 0]);
        let asks = vec![
            Effect::Deposited { account: ACCOUNT, amount: Amount(20) },
            Effect::WithdrawalRequested { account: ACCOUNT, amount: Amount::MAX, request: 1 },
        ];
        let mut run = Self {
            payer: Payer { deposit: Amount(100), ..Payer::default() },
            record: Record::default(),
            chain: Chain {
                blocks: vec![block(1, vec![]), block(2, asks), block(3, vec![claimed(70, vec![])])],
                roots: vec![vec![first]],
                pools: vec![],
                balances: vec![Amount(70)],
            },
        };
        run.record.changes = vec![vec![change(2, 70), change(1, 30), change(2, 50)]];
        run.record.least_left = vec![(ACCOUNT.index, Amount::ZERO, true)];
        run.release(50);
        run
    }

    /// Hub and ledger agree on what was released.
    fn release(&mut self, released: u64) {
        let roots = &mut self.chain.roots[0];
        *roots = vec![roots[0], root(2, roots[0].id(), [120, 70, released])];
        let withdrawn = Effect::Withdrawn { account: ACCOUNT, paid: Amount(released) };
        self.chain.blocks.truncate(3);
        self.chain.blocks.push(block(4, vec![withdrawn]));
        self.chain.pools = vec![Amount(50u64.saturating_sub(released))];
    }

    fn audit(self) -> Findings {
        audit(&[[self.payer].into()], vec![self.record], &self.chain)
    }
}

#[test]
fn an_honest_run_passes() {
    let findings = Run::honest().audit();
    assert_eq!((findings.paid, findings.leaves_max, findings.roots_recomputed), (Amount(70), 1, 2));
    assert!(findings.violations.into_list().is_empty());
}

#[test]
fn each_wrong_ending_breaks_its_promise() {
    type Spoil = fn(&mut Run);
    let cases: [(Spoil, Promise); 17] = [
        (|run| run.record.push(change(1, 31)), RootsMatchReceipts),
        (|run| run.record.changes[0][1].epoch = Epoch(2), RootsMatchReceipts),
        (|run| run.record.push(change(3, 71)), RootsMatchReceipts),
        (|run| run.chain.roots[0][1].accounts.hash = Hash::default(), RootsMatchReceipts),
        (|run| run.chain.roots[0][1].previous = Hash::default(), RootsAreInOrder),
        (|run| run.chain.roots[0][1].epoch = Epoch(3), RootsAreInOrder),
        (|run| run.release(51), SpendingIsWithinDeposits),
        (|run| run.payer.deposit = Amount(29), SpendingIsWithinDeposits),
        (|run| run.release(29), WithdrawalsPayTheUnspent),
        (|run| run.release(49), RefusalsAreJustified),
        (|run| run.chain.blocks.push(block(5, vec![claimed(70, vec![])])), ClaimsPayOnce),
        (|run| run.chain.balances[0] = Amount(69), ClaimsPayOnce),
        (|run| run.chain.pools[0] = Amount(1), ClaimsPayOnce),
        (
            |run| run.chain.blocks.push(block(5, vec![claimed(0, vec![(0, BadRow::BadProof)])])),
            ClaimsPayOnce,
        ),
        (|run| run.chain.blocks[1].header.unix_ms -= 100, BlocksKeepTheirLimits),
        (
            |run| run.chain.blocks.push(block(5, vec![claimed(0, vec![]); 6_001])),
            BlocksKeepTheirLimits,
        ),
        (|run| run.chain.blocks[1].entries[0].outcome = Err(Failure::NotOwner), TheFleetKeepsGoing),
    ];
    for (case, (spoil, promise)) in cases.into_iter().enumerate() {
        let mut run = Run::honest();
        spoil(&mut run);
        let found = run.audit().violations.into_list();
        assert!(found.iter().any(|found| found.promise == promise), "case {case}: {found:?}");
    }
}
