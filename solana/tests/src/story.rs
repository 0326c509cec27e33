//! One successful action of every kind, with proofs as long as a large ledger's.

use meterline_protocol::{ledger::*, relay::RelayInfo, *};
use meterline_solana_layout::Call;
use meterline_sumtree::{Leaf, Tree};

use crate::{ledger::*, vm::*, world::*};

pub const PAYER: usize = OWNERS[0][0];
pub const PROVIDER: ProviderId = ProviderId(0);
const HOT: usize = PROVIDERS[0];
const EPOCH: Epoch = Epoch(1);

/// The steps of a proof among a hub's accounts, among its providers, and among a provider's pairs.
pub type Depths = [u32; 3];
/// 75,000 accounts, 40,000 providers and 1,000 pairs.
pub const USUAL: Depths = [17, 16, 10];

/// A key that is none of the parties'.
pub fn other_key(n: u32) -> SecretKey {
    SecretKey::from_seed(Hash::of(&[&n.to_le_bytes()]).0)
}

/// A tree in which key 0 lies this deep.
fn deep<L: Leaf + Copy>(depth: u32, leaf: L) -> Tree<L> {
    tree([0].into_iter().chain((0..depth).map(|bit| 1 << bit)).map(|key| (key, leaf)))
}

pub struct Story<'a> {
    pub ledger: Ledger,
    /// It is given each call to send. Those that only prepare others have no name.
    send: &'a mut dyn FnMut(&mut Vm, &'static str, &Call) -> Done,
    depths: Depths,
    accounts: Tree<AccountLeaf>,
    providers: Tree<ProviderLeaf>,
    pairs: Tree<PairLeaf>,
}

impl<'a> Story<'a> {
    pub fn new(
        depths: Depths,
        send: &'a mut dyn FnMut(&mut Vm, &'static str, &Call) -> Done,
    ) -> Self {
        let mut ledger = Ledger::new(setup());
        (0..PARTIES)
            .filter(|n| !PAYEES.contains(n))
            .for_each(|n| drop(ledger.fund(key(n), 100_000)));
        let leaf = AccountLeaf { deposited: Amount(900), spent: Amount(1), released: Amount(5) };
        let pairs = deep(depths[2], PairLeaf { total: Amount(1) });
        let providers = deep(depths[1], ProviderLeaf { pairs: pairs.root() });
        Self { ledger, send, depths, accounts: deep(depths[0], leaf), providers, pairs }
    }

    pub fn all(&mut self) {
        self.until_the_freeze();
        self.exits();
    }

    pub fn until_the_freeze(&mut self) {
        self.before_the_roots();
        self.roots();
    }

    pub fn before_the_roots(&mut self) {
        self.hubs();
        self.parties();
    }

    fn act(&mut self, name: &'static str, sender: usize, action: Action) -> Effect {
        let call = self.ledger.call_for(sender, action);
        let done = (self.send)(&mut self.ledger.vm, name, &call);
        let fate = self.ledger.compare(&call, &Ok(done));
        self.ledger.audit();
        let Fate::Executed(Ok(effect)) = fate else { panic!("{name}: {fate:?}") };
        if let Effect::Claimed { bad_rows, .. } | Effect::Presented { bad_rows, .. } = &effect {
            assert_eq!(bad_rows, &[]);
        }
        effect
    }

    fn hubs(&mut self) {
        let address = || String::from("replica-0.hub-00.example.net:7000");
        let register =
            || Action::RegisterValidator { address: address(), proof_address: address() };
        for validator in VALIDATORS {
            self.act("", validator, register());
        }
        self.act("`RegisterValidator`", SPARE, register());
        for hub in 0..5 {
            let admission =
                Admission { addresses: vec![address(); 3], ..admission(other_key(hub).public()) };
            self.act(if hub == 1 { "`AdmitHub`" } else { "" }, ADMIN, Action::AdmitHub(admission));
        }
        let (hub, addresses) = (HubId(4), vec![address(); 3]);
        self.act("`SetHubAddresses`", HUB_OWNER, Action::SetHubAddresses { hub, addresses });
        let relay = |n| RelayInfo {
            key: other_key(n).public(),
            address: "relay-000.example.net:7000".into(),
        };
        let relays = (100..136).map(relay).collect();
        self.act("`SetHubRelays`, 36 relays", HUB_OWNER, Action::SetHubRelays { hub, relays });
        let (old, new) = (key(VALIDATORS[0]), key(SPARE));
        let replacement = Replacement { hub: HubId(3), old, new, earlier: 0, expires: Height(9) };
        let validators =
            attestations(&VALIDATORS[..3], &replacement.message(self.ledger.book().ledger()));
        self.act(
            "`ReplaceValidator`",
            HUB_OWNER,
            Action::ReplaceValidator { replacement, validators },
        );
        let limit = PairLimit { hub, max_pairs: 200, expires: Height(9) };
        let validators =
            attestations(&VALIDATORS[..3], &limit.message(self.ledger.book().ledger()));
        self.act("`RaiseMaxPairs`", HUB_OWNER, Action::RaiseMaxPairs { limit, validators });
        self.act("`PauseAccounts`", HUB_OWNER, Action::PauseAccounts { hub, paused: true });
        self.act("", HUB_OWNER, Action::PauseAccounts { hub, paused: false });
    }

    fn parties(&mut self) {
        let (account, amount) = (account(0, 0), Amount(50));
        self.act("`Transfer`, to a new key", RICH, Action::Transfer { to: key(PAYEES[0]), amount });
        self.act("`CashOut`", RICH, Action::CashOut { to: TOKENS.0, amount });
        self.act("`RegisterProvider`", RICH, Action::RegisterProvider { payee: key(PAYEES[0]) });
        let message = provider_key_message(self.ledger.book().ledger(), PROVIDER);
        let new_key = Attestation::sign(&KEYS[PAYEES[0]], &message);
        self.act(
            "`SwapProviderKey`",
            PAYEES[0],
            Action::SwapProviderKey { provider: PROVIDER, new_key },
        );
        let new_key = Attestation::sign(&KEYS[HOT], &message);
        self.act(
            "`ReplaceProviderKey`",
            PAYEES[0],
            Action::ReplaceProviderKey { provider: PROVIDER, new_key },
        );
        self.act("`NameStore`", HOT, Action::NameStore { store: Some(1) });
        let position = StorePosition { store: 1, generation: 1, records: 1 };
        self.act("`AdvanceStore`", HOT, Action::AdvanceStore { position });
        let open = |hub, signer| Action::OpenAccount {
            hub: HubId(hub),
            signer: key(signer),
            deposit: Amount(850),
        };
        self.act("`OpenAccount`", PAYER, open(0, 0));
        for n in 1..5 {
            self.act("", PAYER, open(0, n));
            self.act("", PAYER, open(n as u16, 1));
        }
        self.act("`Deposit`", PAYER, Action::Deposit { account, amount });
        self.act("`BuyPairs`", PAYER, Action::BuyPairs { account, pairs: 2 });
        self.act("`RequestWithdrawal`", PAYER, Action::RequestWithdrawal { account, amount });
    }

    pub fn roots(&mut self) {
        self.ledger.pass(SLOTS);
        for (hub, name) in (0..4).zip(["", "`PostRoot`, a hub's first, 3 validators", "", ""]) {
            self.act(name, RICH, self.next_root(hub));
        }
        let claim = |hubs: u16| {
            let row = |hub| self.claim_row(hub);
            Action::Claim { provider: PROVIDER, rows: (0..hubs).map(row).collect() }
        };
        let (one, most) = (claim(1), claim(if self.depths == USUAL { 4 } else { 3 }));
        self.act("`Claim`, 1 hub", HOT, one);
        self.act("`Claim`, 4 hubs", HOT, most);
        let (from, since, until) = (account(0, 0), Amount::ZERO, Amount(5));
        self.act(
            "`Withdraw`",
            RICH,
            Action::Withdraw { account: from, epoch: EPOCH, proof: self.accounts.prove(0) },
        );
        self.act(
            "`Redeposit`, to a new account",
            PAYER,
            Action::Redeposit { from, since, until, hub: HubId(1), amount: until },
        );
        self.moves();
        self.act(
            "`CloseHub`",
            HUB_OWNER,
            Action::CloseHub { hub: HubId(2), successor: Some(HubId(1)) },
        );
        self.act("`Freeze`", HUB_OWNER, Action::Freeze { hub: HubId(2) });
        let (hub_key, receipt) = (other_key(0).public(), self.row(0, 2).receipt);
        let fraud = FraudProof { hub_key, receipt, epoch: EPOCH, proof: self.pair() };
        self.act("`ProveFraud`", HOT, Action::ProveFraud(Box::new(fraud)));
    }

    fn moves(&mut self) {
        let (from, to) = (account(0, 2), account(3, 1));
        self.act(
            "`BeginMove`",
            PAYER,
            Action::BeginMove { from, hub: to.hub, withdrawals: 0, old_moves: 0 },
        );
        self.act(
            "",
            PAYER,
            Action::OpenAccount { hub: to.hub, signer: key(2), deposit: Amount::ZERO },
        );
        self.act("`FinishMove`", PAYER, finish_move(self.ledger.book(), PAYER, from, to, 0));
        self.act("`TopUp`", PAYER, Action::TopUp { account: to, amount: Amount(5) });
        let position = StorePosition { store: 1, generation: 1, records: 2 };
        let refund = Repayment { position, ..repayment(PROVIDER.0, to, 0) };
        self.act(
            "`Repay`, a signer's first",
            PAYER,
            repay(self.ledger.book().ledger(), HOT, refund),
        );
    }

    pub fn exits(&mut self) {
        let paid = |paid| Effect::Presented {
            provider: PROVIDER,
            paid: Amount(paid),
            short: Amount::ZERO,
            bad_rows: Vec::new(),
        };
        self.float();
        assert_eq!(self.act("`Present`, 1 receipt", HOT, self.present(11)), paid(10));
        assert_eq!(self.act("", HOT, self.present(11)), paid(0));
        assert_eq!(self.act("`Reserve`, 5 receipts", HOT, self.reserve(5, 31)), paid(0));
        self.ledger.pass(16 * SLOTS);
        assert_eq!(self.act("`Settle`", PAYER, self.settle()), paid(20));
        let account = account(0, 0);
        let refunded = self.act("`Refund`", RICH, self.refund());
        assert_eq!(refunded, Effect::Refunded { account, paid: Amount(900 - 31 - 5) });
        self.act("`RepayFromFloat`, a signer's first", HOT, self.repay_from_float(0, 20));
    }

    fn float(&mut self) {
        let (provider, amount) = (PROVIDER, Amount(40));
        self.act("`FundFloat`, a provider's first", RICH, Action::FundFloat { provider, amount });
        self.act("`SetFloat`", HOT, Action::SetFloat { provider, target: Amount(35) });
        self.act("", RICH, Action::Transfer { to: key(PAYEES[0]), amount });
        self.act(
            "`SetRefundCeiling`",
            PAYEES[0],
            Action::SetRefundCeiling { provider, ceiling: amount },
        );
        self.act("`LockCounts`", HOT, Action::LockCounts { provider, is_locked: true });
    }

    /// For the account whose receipts are presented.
    pub fn repay_from_float(&self, before: u64, amount: u64) -> Action {
        let position = StorePosition { store: 1, generation: 1, records: 3 };
        let first = repayment(PROVIDER.0, account(0, 0), before);
        let repayment = Box::new(Repayment { position, amount: Amount(amount), ..first });
        Action::RepayFromFloat { repayment, proof: Some((EPOCH, Box::new(self.pair()))) }
    }

    pub fn next_root(&self, hub: u16) -> Action {
        let root = Leaves::default().root(self.ledger.book(), hub, 1);
        let root =
            Root { accounts: self.accounts.root(), providers: self.providers.root(), ..root };
        let hub = Attestation::sign(&other_key(hub.into()), &root.message());
        let certificate =
            Certificate { hub, validators: attestations(&VALIDATORS[..3], &root.message()) };
        Action::PostRoot { root: Box::new(root), certificate }
    }

    pub fn claim_row(&self, hub: u16) -> ClaimRow {
        ClaimRow { hub: HubId(hub), epoch: EPOCH, proof: self.providers.prove(0) }
    }

    pub fn refund(&self) -> Action {
        Action::Refund { account: account(0, 0), proof: self.accounts.prove(0) }
    }

    pub fn present(&self, total: u64) -> Action {
        let row = PresentedRow {
            pair: self.pairs.prove(0),
            account: self.accounts.prove(0),
            ..self.row(0, total)
        };
        let (hub_key, proof) = (other_key(0).public(), self.providers.prove(0));
        Action::Present { hub: HUB, hub_key, provider: PROVIDER, proof, rows: vec![row] }
    }

    pub fn reserve(&self, accounts: u32, total: u64) -> Action {
        let rows = (0..accounts).map(|index| self.row(index, total)).collect();
        Action::Reserve { hub: HUB, hub_key: other_key(0).public(), provider: PROVIDER, rows }
    }

    pub fn settle(&self) -> Action {
        let (pair, leaf) = (self.pair(), self.accounts.prove(0));
        Action::Settle {
            account: account(0, 0),
            provider: PROVIDER,
            pair,
            leaf,
            keep: Amount::ZERO,
        }
    }

    fn pair(&self) -> PairProof {
        PairProof { provider: self.providers.prove(0), pair: self.pairs.prove(0) }
    }

    /// A receipt out of a full group, without proofs.
    fn row(&self, index: u32, total: u64) -> PresentedRow {
        self.row_among(MAX_GROUP, index, total)
    }

    pub fn row_among(&self, group: usize, index: u32, total: u64) -> PresentedRow {
        let (ledger, signer) = (self.ledger.book().ledger(), &KEYS[index as usize]);
        let statement = receipted_on(ledger, (index, 0, total, EPOCH.0)).0.statement;
        let proof = Group::sign(&vec![statement.hash(); group], &other_key(0)).prove(0..1);
        PresentedRow {
            receipt: Receipt { statement, proof },
            signer: signer.public(),
            voucher: Voucher::sign(signer, ledger, statement.account, PROVIDER, Amount(total))
                .signature,
            pair: Proof::default(),
            account: Proof::default(),
        }
    }
}

pub fn honestly(vm: &mut Vm, name: &'static str, call: &Call) -> Done {
    vm.send(call).expect(name)
}
