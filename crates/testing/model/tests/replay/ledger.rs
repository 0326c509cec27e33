//! The real ledger's rules. Each of the model's events is one block, and a tick is many.

use meterline_model::settlement::{
    ACCOUNTS, Action as Move, NO_ROOT, PAIRS, QUORUM, Receipt as Held, RootId, SEATS, Scenario,
    Step, World,
};
use meterline_protocol::{
    feed::{Cursor, Page},
    ledger::*,
    *,
};
use meterline_settlement::{Book, Operation};

use crate::translate::*;

/// The blocks in a tick. A run has fewer than a third as many events.
const TICK: u32 = 200;
/// The name that both of the model's stores take on the ledger.
const STORE: u64 = 7;

pub struct Ledger {
    book: Book,
    /// The block that is being made.
    now: Height,
    /// The feed, with one page for each of the model's events.
    pages: Vec<Page>,
    approval: Option<Replacement>,
}

fn genesis(scenario: &Scenario) -> Genesis {
    // A third of a tick less, so that a window ends between two ticks wherever in a tick it began.
    // So does the notice of a replacement, which is two windows.
    let window = |ticks: u8| u32::from(ticks) * TICK - TICK / 3;
    let validators = KEY.validators.each_ref().map(SecretKey::public);
    let registered = |key| ValidatorInfo {
        key,
        address: "validator:7000".into(),
        proof_address: "validator:7001".into(),
    };
    let provider = |(key, payee): (&SecretKey, &SecretKey)| GenesisProvider {
        key: key.public(),
        payee: payee.public(),
    };
    let admission = Admission {
        key: KEY.hot.public(),
        owner: KEY.owner.public(),
        addresses: vec!["hub:7000".into()],
        relays: Vec::new(),
        validators: validators[..SEATS].into(),
        quorum: QUORUM as u8,
        max_pairs: scenario.pair_limit.into(),
    };
    Genesis {
        terms: Terms {
            lease_s: 6,
            silence: window(scenario.silence),
            presentation: window(scenario.presentation),
            backlog: 1,
            fee: Amount::ZERO,
            opening_pairs: scenario.allowance.into(),
            ..Terms::default()
        },
        balances: KEY.payers.iter().map(|payer| (payer.public(), Amount(1 << 30))).collect(),
        providers: KEY.providers[..scenario.providers]
            .iter()
            .zip(&KEY.payees)
            .map(provider)
            .collect(),
        validators: validators.map(registered).into(),
        hubs: vec![GenesisHub { admission, accounts: Vec::new() }],
        ..Genesis::empty(KEY.admin.public())
    }
}

impl Ledger {
    pub fn new(scenario: &Scenario) -> Self {
        let book = Book::new(&genesis(scenario)).unwrap();
        let mut ledger = Self { book, now: Height(1), pages: Vec::new(), approval: None };
        if scenario.float_changes > 0 {
            ledger.send(&KEY.providers[0], Action::NameStore { store: Some(STORE) });
            ledger.set_ceiling(&KEY.payees[0], scenario.ceiling);
        }
        for account in ACCOUNTS.into_iter().filter(|account| scenario.opening[*account] > 0) {
            ledger.deposit(account, scenario.opening[account]);
            ledger.end_page();
        }
        ledger
    }

    pub fn id(&self) -> LedgerId {
        self.book.ledger()
    }

    pub fn feed(&self, from: Cursor) -> Page {
        self.book.feed(HUB, from).unwrap()
    }

    pub fn page(&self, index: u8) -> Page {
        self.pages[usize::from(index)].clone()
    }

    pub fn root(&self, world: &World, id: RootId) -> Root {
        let root = world.root(id);
        let last_page = root.seen.checked_sub(1).map(|index| &self.pages[usize::from(index)]);
        Root {
            ledger: self.id(),
            hub: HUB,
            epoch: Epoch(root.epoch.into()),
            previous: match root.previous {
                NO_ROOT => Hash::default(),
                _ => self.book.root(HUB, Epoch(u32::from(root.epoch) - 1)).unwrap().root.id(),
            },
            seen: last_page.map_or(Height(0), |page| page.to.seen().unwrap()),
            accounts: account_tree(&root.leaves).root(),
            providers: provider_tree(&root.leaves).root(),
        }
    }

    fn end_block(&mut self) {
        self.book.end_block();
        self.now.0 += 1;
    }

    fn end_page(&mut self) {
        self.end_block();
        let from = self.pages.last().map_or(Cursor::default(), |page| page.to);
        self.pages.push(self.feed(from));
    }

    /// Executes a transaction. Whether it succeeded shows in the state, which is compared next.
    fn send(&mut self, sender: &SecretKey, action: Action) {
        let _ = self.book.execute(sender.public(), &Operation::of(self.id(), action));
    }

    fn send_as_anyone(&mut self, action: Action) {
        self.send(&KEY.admin, action);
    }

    fn deposit(&mut self, account: usize, units: u8) {
        let payer = &KEY.payers[account];
        let action = match self.book.account(account_id(account)) {
            Some(_) => Action::Deposit { account: account_id(account), amount: amount(units) },
            None => {
                Action::OpenAccount { hub: HUB, signer: payer.public(), deposit: amount(units) }
            }
        };
        self.send(payer, action);
    }

    pub fn play(&mut self, scenario: &Scenario, before: &World, step: &Step) {
        let after = &step.world_after;
        match step.action {
            Move::Tick => {
                // The model's providers show their receipts just before the window closes.
                for pair @ (account, provider) in PAIRS {
                    let shown = |world: &World| {
                        let record = world.ledger.accounts[account];
                        (record.presented[provider], record.reserved[provider])
                    };
                    if shown(after) != shown(before) {
                        let total = before.providers[provider].receipts[account].total;
                        self.show(scenario, before, pair, total, scenario.reservations);
                    }
                }
                while self.now.0 < u64::from(after.ledger.now) * u64::from(TICK) {
                    self.end_block();
                }
            }
            Move::Deposit { account, amount } => self.deposit(account, amount),
            Move::RequestWithdrawal { account: payer, amount: units } => {
                let request =
                    Action::RequestWithdrawal { account: account_id(payer), amount: amount(units) };
                self.send(&KEY.payers[payer], request);
            }
            Move::BuyPair { account: payer } => {
                self.send(
                    &KEY.payers[payer],
                    Action::BuyPairs { account: account_id(payer), pairs: 1 },
                );
            }
            Move::Post { root, signers } => self.post(self.root(before, root), signers.iter()),
            Move::Close => self.send(&KEY.owner, Action::CloseHub { hub: HUB, successor: None }),
            Move::FreezeByOwner => self.send(&KEY.owner, Action::Freeze { hub: HUB }),
            Move::FreezeForSilence => self.send_as_anyone(Action::Freeze { hub: HUB }),
            Move::FreezeForFraud => self.prove_fraud(before),
            Move::ApproveReplacement { old, new } if step.is_accepted => {
                self.approve(before, old, new)
            }
            Move::AnnounceReplacement => self.announce(before),
            Move::Present { account, provider, total } => {
                self.show(scenario, before, (account, provider), total, false);
            }
            Move::Reserve { account, provider, total } => {
                self.show(scenario, before, (account, provider), total, true);
            }
            Move::SetFloat { target } => {
                let set = Action::SetFloat { provider: provider_id(0), target: amount(target) };
                self.send(&KEY.providers[0], set);
            }
            Move::FundFloat { amount: units } => {
                let fund = Action::FundFloat { provider: provider_id(0), amount: amount(units) };
                self.send(&KEY.payers[1], fund);
            }
            Move::SetCeiling { ceiling, by_payee } => {
                self.set_ceiling(&if by_payee { &KEY.payees } else { &KEY.providers }[0], ceiling);
            }
            Move::RepayFromFloat { account, store, amount, root } => {
                self.repay(before, (account, store), amount, root);
            }
            payout => self.pay_out(before, payout),
        }
        if after.ledger.height() > before.ledger.height() {
            self.end_page();
        }
    }

    fn set_ceiling(&mut self, sender: &SecretKey, ceiling: u8) {
        let (provider, ceiling) = (provider_id(0), amount(ceiling));
        self.send(sender, Action::SetRefundCeiling { provider, ceiling });
    }

    fn repay(&mut self, world: &World, (account, store): (usize, usize), units: u8, id: RootId) {
        let before = amount(world.ledger.float.refunded[account][store]);
        let repayment = Box::new(Repayment {
            provider: provider_id(0),
            position: StorePosition { store: STORE, generation: 0, records: 0 },
            origin: store as u64,
            account: account_id(account),
            amount: amount(units),
            before,
            seen: before,
            totals: Amount::ZERO,
        });
        let root = world.root(id);
        let proof = Box::new(PairProof {
            provider: provider_tree(&root.leaves).prove(0),
            pair: pair_tree(&root.leaves, 0).prove(account as u32),
        });
        let proof = (id != NO_ROOT).then_some((Epoch(root.epoch.into()), proof));
        self.send(&KEY.providers[0], Action::RepayFromFloat { repayment, proof });
    }

    fn post(&mut self, root: Root, signers: impl Iterator<Item = usize>) {
        let attest = |key: &SecretKey| Attestation::sign(key, &root.message());
        let validators = signers.map(|key| attest(&KEY.validators[key])).collect();
        let certificate = Certificate { hub: attest(&KEY.hot), validators };
        self.send_as_anyone(Action::PostRoot { root: Box::new(root), certificate });
    }

    fn approve(&mut self, world: &World, old: u8, new: u8) {
        self.approval = Some(Replacement {
            hub: HUB,
            old: KEY.validators[usize::from(old)].public(),
            new: KEY.validators[usize::from(new)].public(),
            earlier: self.book.hub(HUB).unwrap().replacements,
            expires: Height(u64::from(world.ledger.now + 1) * u64::from(TICK) - 1),
        });
    }

    fn announce(&mut self, world: &World) {
        let Some(replacement) = self.approval else { return };
        let message = replacement.message(self.id());
        let attest = |key: &u8| Attestation::sign(&KEY.validators[usize::from(*key)], &message);
        let validators = world.ledger.committee.seats[..QUORUM].iter().map(attest).collect();
        self.send(&KEY.owner, Action::ReplaceValidator { replacement, validators });
    }

    /// Does nothing for an action that is not a claim, a withdrawal, a settlement or a refund.
    fn pay_out(&mut self, world: &World, action: Move) {
        let epoch = |id| Epoch(world.root(id).epoch.into());
        let action = match action {
            Move::Claim { provider, root } => {
                let proof = provider_tree(&world.root(root).leaves).prove(provider as u32);
                let rows = vec![ClaimRow { hub: HUB, epoch: epoch(root), proof }];
                Action::Claim { provider: provider_id(provider), rows }
            }
            Move::Withdraw { account, root } => {
                let proof = account_tree(&world.root(root).leaves).prove(account as u32);
                Action::Withdraw { account: account_id(account), epoch: epoch(root), proof }
            }
            Move::Refund { account } => {
                let proof = account_tree(&world.newest().leaves).prove(account as u32);
                Action::Refund { account: account_id(account), proof }
            }
            Move::Settle { account, provider } => {
                let frozen = &world.newest().leaves;
                Action::Settle {
                    account: account_id(account),
                    provider: provider_id(provider),
                    pair: PairProof {
                        provider: provider_tree(frozen).prove(provider as u32),
                        pair: pair_tree(frozen, provider).prove(account as u32),
                    },
                    leaf: account_tree(frozen).prove(account as u32),
                    keep: amount(0),
                }
            }
            _ => return,
        };
        self.send_as_anyone(action);
    }

    fn receipt(&self, (account, provider): (usize, usize), held: Held) -> Receipt {
        let statement = Statement {
            ledger: self.id(),
            account: account_id(account),
            provider: provider_id(provider),
            previous: Amount::ZERO,
            total: amount(held.total),
            epoch: Epoch(held.epoch.into()),
            attempt: 0.into(),
        };
        Receipt { statement, proof: Group::sign(&[statement.hash()], &KEY.hot).prove(0..1) }
    }

    /// Presents a receipt, or reserves it.
    fn show(
        &mut self,
        scenario: &Scenario,
        world: &World,
        pair: (usize, usize),
        total: u8,
        reserves: bool,
    ) {
        let (account, provider) = pair;
        let frozen = &world.newest().leaves;
        let row = PresentedRow {
            receipt: self.receipt(pair, Held { total, epoch: 1 }),
            signer: KEY.payers[account].public(),
            voucher: best_voucher(self.id(), scenario, pair, total).signature,
            pair: pair_tree(frozen, provider).prove(account as u32),
            account: account_tree(frozen).prove(account as u32),
        };
        let (hub, hub_key, rows) = (HUB, KEY.hot.public(), vec![row]);
        let (key, proof) = (&KEY.providers[provider], provider_tree(frozen).prove(provider as u32));
        let provider = provider_id(provider);
        match reserves {
            true => self.send(key, Action::Reserve { hub, hub_key, provider, rows }),
            false => self.send_as_anyone(Action::Present { hub, hub_key, provider, proof, rows }),
        }
    }

    /// Tries every receipt that a provider holds against each root that the model keeps.
    fn prove_fraud(&mut self, world: &World) {
        for root in world.ledger.chain.iter().rev().take(2).map(|id| world.root(*id)) {
            for (account, provider) in PAIRS {
                let held = world.providers[provider].receipts[account];
                self.send_as_anyone(Action::ProveFraud(Box::new(FraudProof {
                    hub_key: KEY.hot.public(),
                    receipt: self.receipt((account, provider), held),
                    epoch: Epoch(root.epoch.into()),
                    proof: PairProof {
                        provider: provider_tree(&root.leaves).prove(provider as u32),
                        pair: pair_tree(&root.leaves, provider).prove(account as u32),
                    },
                })));
            }
        }
    }

    pub fn assert_agrees(&self, world: &World) {
        let model = &world.ledger;
        let hub = self.book.hub(HUB).unwrap();
        assert_eq!(hub.pool, amount(model.pool));
        assert_eq!(hub.newest_epoch(), Epoch(world.newest().epoch.into()));
        assert_eq!(hub.closed.is_some(), model.is_closed);
        assert_eq!(hub.frozen.is_some(), model.frozen_at.is_some());

        let public = |key: u8| KEY.validators[usize::from(key)].public();
        let seats = Vec::from_iter(hub.validators.iter().map(|validator| validator.key));
        assert_eq!(seats, model.committee.seats.map(public));
        // A frozen hub takes no root, so the model need not cancel its pending replacement.
        let pending = model.committee.pending.filter(|_| model.frozen_at.is_none());
        let incoming = hub.pending_replacement.map(|pending| pending.new.key);
        assert_eq!(incoming, pending.map(|pending| public(pending.new)));

        for (index, account) in model.accounts.iter().enumerate() {
            let real = self.book.account(account_id(index));
            assert_eq!(real.map_or(Amount::ZERO, |it| it.deposited), amount(account.deposited));
            assert_eq!(real.map_or(Amount::ZERO, |it| it.withdrawn), amount(account.withdrawn));
        }
        for (account, provider) in PAIRS {
            let id = account_id(account);
            let real = self.book.reserved(provider_id(provider), id).find(|(it, _)| *it == id);
            let reserved = model.accounts[account].reserved[provider];
            assert_eq!(real.map_or(Amount::ZERO, |(_, total)| total), amount(reserved));
        }
        let payees = KEY.payees.each_ref().map(|it| self.book.balance(&it.public()));
        assert_eq!(payees, [model.float.to_payee, model.paid_to(1)].map(amount));
        let float = self.book.float(provider_id(0)).unwrap_or_default();
        assert_eq!([float.held, float.today], [model.float.held, model.float.today].map(amount));
        for account in ACCOUNTS {
            let refunded = self.book.refunded(provider_id(0), account_id(account));
            assert_eq!(refunded, amount(model.float.refunded_to(account)));
        }
    }
}
