//! Random actions. Each is made to suit the book, and then each of its parts may be spoilt.

use std::collections::BTreeMap;

use fastrand::Rng;
use meterline_odd_signatures as odd;
use meterline_protocol::{ledger::*, relay::RelayInfo, *};
use meterline_settlement::Book;

use crate::{vm::TOKENS, world::*};

pub struct Generator {
    pub rng: Rng,
    pub book: Book,
    pub now: Height,
    /// The leaves of every root that was made, by its id.
    leaves: BTreeMap<Hash, Leaves>,
}

/// An action, and the party that should send it.
type Sent = (usize, Action);

fn party(public: PublicKey) -> usize {
    (0..PARTIES).find(|&n| key(n) == public).unwrap_or(STRANGER)
}

impl Generator {
    pub fn new(seed: u64) -> Self {
        Self {
            rng: Rng::with_seed(seed),
            book: Book::default(),
            now: Height(1),
            leaves: BTreeMap::new(),
        }
    }

    pub fn one_in(&mut self, n: u32) -> bool {
        self.rng.u32(..n) == 0
    }

    /// Mostly `right`.
    fn or<T>(&mut self, right: T, wrong: impl FnOnce(&mut Self) -> T) -> T {
        if self.one_in(14) { wrong(self) } else { right }
    }

    pub fn anyone(&mut self) -> usize {
        self.rng.usize(..PARTIES)
    }

    /// Random bytes are mostly no point, or a point with a part of small order.
    fn key(&mut self, party: usize) -> PublicKey {
        self.or(key(party), |it| match it.rng.u8(..4) {
            0 => PublicKey(*it.rng.choice(&*odd::SMALL_ORDER).unwrap()),
            1 => PublicKey(std::array::from_fn(|_| it.rng.u8(..))),
            _ => key(it.anyone()),
        })
    }

    fn any_key(&mut self) -> PublicKey {
        let party = self.anyone();
        self.key(party)
    }

    fn amount(&mut self) -> Amount {
        let small = self.rng.u64(1..200);
        Amount(
            self.or(small, |it| {
                [0, u64::MAX, it.rng.u64(..) >> it.rng.u8(..64)][it.rng.usize(..3)]
            }),
        )
    }

    fn address(&mut self) -> String {
        let length = self.rng.usize(1..40);
        "a".repeat(self.or(length, |it| [0, 255, 255, 256][it.rng.usize(..4)]))
    }

    /// Half are of the odd kinds that ZIP-215 accepts, and a few are of those that it just refuses.
    pub fn sign(&mut self, party: usize, message: &[u8]) -> Signature {
        match self.rng.u8(..60) {
            0 => self.rng.choice(odd::invalid(&KEYS[party], message)).unwrap().1,
            1..30 => odd::sign(&KEYS[party], message, self.rng.usize(..odd::KINDS)),
            _ => KEYS[party].sign(message),
        }
    }

    fn attest(&mut self, signer: PublicKey, message: &[u8]) -> Attestation {
        if self.one_in(60) {
            // Anyone can sign for a key of small order.
            let [key, r] = [(); 2].map(|()| *self.rng.choice(&*odd::SMALL_ORDER).unwrap());
            let signature = Signature([r, [0; 32]].concat().try_into().unwrap());
            return Attestation { key: PublicKey(key), signature };
        }
        let signer = self.or(party(signer), Self::anyone);
        Attestation { key: key(signer), signature: self.sign(signer, message) }
    }

    fn quorum(&mut self, hub: &HubInfo, message: &[u8]) -> Vec<Attestation> {
        hub.validators.iter().map(|validator| self.attest(validator.key, message)).collect()
    }

    fn hub(&mut self, suits: impl Fn(&HubInfo) -> bool) -> Option<HubInfo> {
        let any = self.or(false, |_| true);
        let hubs = Vec::from_iter(self.book.hubs(HUB).filter(|hub| any || suits(hub)));
        self.rng.choice(hubs)
    }

    fn hub_id(&mut self, hub: &HubInfo) -> HubId {
        self.or(hub.id, |it| HubId(it.rng.u16(..12)))
    }

    /// An account's id, owner and signer. Low indexes are likelier, so that actions meet.
    fn account(&mut self, hub: &HubInfo) -> (AccountId, usize, usize) {
        let index = self.rng.u32(..hub.accounts.max(1)) >> self.rng.u8(..2);
        let id = account(hub.id.0, self.or(index, |_| hub.accounts));
        let found = self.book.account(id);
        found.map_or((id, STRANGER, STRANGER), |it| (id, party(it.owner), party(it.signer)))
    }

    /// A provider's id, hot key and payee.
    fn provider(&mut self) -> (ProviderId, usize, usize) {
        let id = self.rng.u32(..3);
        let id = ProviderId(self.or(id, |it| it.rng.u32(..25)));
        let found = self.book.provider(id);
        found.map_or((id, STRANGER, STRANGER), |it| (id, party(it.key), party(it.payee)))
    }

    /// An epoch of the hub, and mostly its leaves.
    fn root(&mut self, hub: &HubInfo) -> (Epoch, Leaves) {
        let other = |it: &mut Self| Epoch(it.rng.u32(..hub.newest_epoch().0 + 2));
        let named = self.or(hub.newest_epoch(), other);
        let shown = self.or(named, other);
        let leaves = self.book.root(hub.id, shown).and_then(|it| self.leaves.get(&it.root.id()));
        (named, leaves.cloned().unwrap_or_default())
    }

    pub fn next(&mut self) -> Sent {
        loop {
            let is_live = |hub: &HubInfo| hub.frozen.is_none();
            let is_open = |hub: &HubInfo| hub.frozen.is_some() && !hub.window_closed;
            let sent = match self.rng.u8(..100) {
                0..14 => Some(self.of_a_party()),
                14..18 => self.admission(),
                18..27 => self.hub(is_live).map(|hub| self.of_a_hub(&hub)),
                27..50 => self.hub(is_live).map(|hub| self.of_a_payer(&hub)),
                50..59 => self.hub(is_live).map(|hub| self.post(&hub)),
                59..65 => Some(self.claim()),
                65..88 => self.hub(is_open).map(|hub| self.receipts(&hub)),
                _ => self.hub(|hub| !is_live(hub)).map(|hub| self.payout(&hub)),
            };
            if let Some((sender, action)) = sent {
                return (self.or(sender, Self::anyone), action);
            }
        }
    }

    fn of_a_party(&mut self) -> Sent {
        let (anyone, (provider, hot, payee), store) =
            (self.anyone(), self.provider(), self.rng.u64(..2));
        match self.rng.u8(..9) {
            0 => (anyone, Action::Transfer { to: self.any_key(), amount: self.amount() }),
            1 => {
                let all = self.book.balance(&key(anyone)).saturating_sub(self.book.terms().fee);
                let amount = if self.one_in(4) { all } else { self.amount() };
                (anyone, Action::CashOut { to: TOKENS.0, amount })
            }
            2..5 => {
                let (address, proof_address) = (self.address(), self.address());
                (
                    self.rng.usize(VALIDATORS[0]..=SPARE),
                    Action::RegisterValidator { address, proof_address },
                )
            }
            5 => (anyone, Action::RegisterProvider { payee: self.any_key() }),
            6 => {
                let signed = self.or(provider, |it| it.provider().0);
                let new_key =
                    self.attest(key(anyone), &provider_key_message(self.book.ledger(), signed));
                (payee, Action::SwapProviderKey { provider, new_key })
            }
            7 => (hot, Action::NameStore { store: (!self.one_in(4)).then_some(store) }),
            _ => {
                let position = StorePosition {
                    store,
                    generation: self.rng.u64(..3),
                    records: self.rng.u64(..),
                };
                (hot, Action::AdvanceStore { position })
            }
        }
    }

    fn relays(&mut self, most: usize) -> Vec<RelayInfo> {
        (0..self.rng.usize(..=most))
            .map(|_| RelayInfo { key: self.any_key(), address: self.address() })
            .collect()
    }

    fn admission(&mut self) -> Option<Sent> {
        let validators =
            Vec::from_iter(VALIDATORS[self.rng.usize(..4)..].iter().map(|&n| self.key(n)));
        let admission = Admission {
            key: self.any_key(),
            owner: self.key(HUB_OWNER),
            addresses: vec![self.address()],
            relays: self.relays(1),
            quorum: self.or(validators.len() as u8 / 2 + 1, |it| it.rng.u8(..6)),
            validators,
            max_pairs: self.rng.u32(3..12),
        };
        (self.book.hub_counts().1 < 2).then_some((ADMIN, Action::AdmitHub(admission)))
    }

    fn of_a_hub(&mut self, info: &HubInfo) -> Sent {
        let (hub, is_old) = (self.hub_id(info), self.now.0 > info.admitted.0 + 40);
        let action = match self.rng.u8(..if is_old { 11 } else { 6 }) {
            0 if self.one_in(2) => Action::PauseAccounts { hub, paused: self.one_in(3) },
            5 if self.one_in(2) => {
                let expires = Height(self.now.0 + self.rng.u64(..4) - 1);
                let limit = PairLimit { hub, max_pairs: self.rng.u32(3..14), expires };
                let validators = self.quorum(info, &limit.message(self.book.ledger()));
                Action::RaiseMaxPairs { limit, validators }
            }
            0 => Action::SetHubAddresses {
                hub,
                addresses: (0..self.rng.u8(..9)).map(|_| self.address()).collect(),
            },
            1 => Action::SetHubRelays { hub, relays: self.relays(4) },
            2..5 => {
                let replacement = Replacement {
                    hub,
                    old: self.key(VALIDATORS[3]),
                    new: self.key(SPARE),
                    earlier: self.or(info.replacements, |_| 9),
                    expires: Height(self.now.0 + self.rng.u64(..4) - 1),
                };
                let validators = self.quorum(info, &replacement.message(self.book.ledger()));
                Action::ReplaceValidator { replacement, validators }
            }
            5 => return (self.anyone(), Action::Freeze { hub }),
            6 => Action::CloseHub {
                hub,
                successor: self.hub(|_| true).map(|it| it.id).filter(|_| self.one_in(2)),
            },
            7 => Action::Freeze { hub },
            _ => {
                let (provider, (epoch, leaves)) = (self.provider().0, self.root(info));
                let row = self.receipt(info, provider, &leaves);
                let proof = PairProof {
                    provider: leaves.provider_tree().prove(provider.0),
                    pair: row.pair,
                };
                Action::ProveFraud(Box::new(FraudProof {
                    hub_key: info.key,
                    receipt: row.receipt,
                    epoch,
                    proof,
                }))
            }
        };
        (party(info.owner), action)
    }

    fn of_a_payer(&mut self, info: &HubInfo) -> Sent {
        let (hub, (account, owner, signer), amount) =
            (self.hub_id(info), self.account(info), self.amount());
        let action = match self.rng.u8(..if info.accounts == 0 { 2 } else { 8 }) {
            0 => {
                return (
                    self.anyone(),
                    Action::OpenAccount { hub, signer: self.any_key(), deposit: amount },
                );
            }
            1 => Action::OpenAccount { hub, signer: key(signer), deposit: amount },
            2 => Action::Deposit { account, amount },
            3 => Action::BuyPairs { account, pairs: amount.0 as u32 },
            4 => Action::RequestWithdrawal { account, amount },
            5 => {
                let hub = self.hub(|hub| hub.frozen.is_none()).map_or(hub, |it| it.id);
                let (since, until) = (Amount(self.rng.u64(..5)), self.amount());
                Action::Redeposit { from: account, since, until, hub, amount }
            }
            _ => {
                let (epoch, leaves) = self.root(info);
                leaves.withdrawal(account, epoch.0)
            }
        };
        (owner, action)
    }

    /// Mostly moves and changes of keys, which need several steps that fit each other.
    pub fn next_of_moves(&mut self) -> Sent {
        let sent = match self.rng.u8(..10) {
            0..2 => Some(self.of_a_new_key()),
            2..9 => self.of_a_move(),
            _ => None,
        };
        let Some((sender, action)) = sent else { return self.next() };
        (self.or(sender, Self::anyone), action)
    }

    /// Refunds of credit, and the naming that they need.
    pub fn next_of_refunds(&mut self) -> Sent {
        let (provider, hot, _) = self.provider();
        self.refund_of(provider, hot)
    }

    /// Floats, the payouts that fill them, and refunds from them.
    pub fn next_of_floats(&mut self) -> Sent {
        let ((provider, hot, payee), amount) = (self.provider(), self.amount());
        let (sender, action) = match self.rng.u8(..20) {
            0..2 => (hot, Action::SetFloat { provider, target: amount }),
            2 => (self.anyone(), Action::FundFloat { provider, amount }),
            3 => (payee, Action::SetRefundCeiling { provider, ceiling: amount }),
            4 => (payee, Action::LockCounts { provider, is_locked: self.one_in(3) }),
            5..12 => return self.next(),
            _ => match self.refund_of(provider, hot) {
                (_, Action::Repay { repayment, .. }) => (hot, self.out_of_the_float(*repayment)),
                naming => naming,
            },
        };
        (self.or(sender, Self::anyone), action)
    }

    fn out_of_the_float(&mut self, it: Repayment) -> Action {
        let hub = self.book.hub(it.account.hub).expect("the account's hub exists");
        let (epoch, leaves) = self.root(&hub);
        let pair = leaves.pair_tree(it.provider.0).prove(it.account.index.0);
        let proof = PairProof { provider: leaves.provider_tree().prove(it.provider.0), pair };
        let repayment = Box::new(Repayment { amount: Amount(it.amount.0 / 16), ..it });
        Action::RepayFromFloat {
            repayment,
            proof: (!self.one_in(5)).then(|| (epoch, proof.into())),
        }
    }

    fn refund_of(&mut self, provider: ProviderId, hot: usize) -> Sent {
        let Some(store) = self.book.provider(provider).and_then(|it| it.store) else {
            return (hot, Action::NameStore { store: Some(self.rng.u64(..2)) });
        };
        let Some(hub) = self.hub(|hub| hub.accounts > 0) else { return self.next() };
        if self.one_in(8) {
            return (hot, Action::NameStore { store: None });
        }
        let ((account, _, signer), amount, totals) =
            (self.account(&hub), self.amount(), self.amount());
        let (counts, origin) = (self.book.repaid(provider, key(signer)), self.rng.u64(..2));
        let seen = self.or(Repaid::sum(&counts, origin), |_| totals);
        let before = self.or(seen, |_| totals);
        let position = StorePosition {
            store: self.or(store, |_| 2),
            generation: 1,
            records: self.rng.u64(..),
        };
        let repayment =
            Repayment { provider, position, origin, account, amount, before, seen, totals };
        let hot_key = self.attest(key(hot), &repayment.message(self.book.ledger()));
        (self.anyone(), Action::Repay { repayment: repayment.into(), hot_key })
    }

    fn of_a_new_key(&mut self) -> Sent {
        let (anyone, (provider, _, payee)) = (self.anyone(), self.provider());
        if self.one_in(3) {
            return (anyone, Action::RegisterProvider { payee: key(payee) });
        }
        let new_key = self.attest(key(anyone), &provider_key_message(self.book.ledger(), provider));
        (payee, Action::ReplaceProviderKey { provider, new_key })
    }

    fn of_a_move(&mut self) -> Option<Sent> {
        let may_be_frozen = self.one_in(4);
        let info = self.hub(|hub| hub.accounts > 0 && (may_be_frozen || hub.frozen.is_none()))?;
        let ((from, owner, signer), amount) = (self.account(&info), self.amount());
        let old = self.book.record(from)?;
        let action = match (self.rng.u8(..6), old.moves.pending) {
            (0, _) => Action::TopUp { account: from, amount },
            (_, None) => {
                let hub = self.hub(|hub| hub.frozen.is_none() && hub.id != from.hub)?.id;
                Action::BeginMove {
                    from,
                    hub,
                    withdrawals: self.or(old.withdrawals(), |_| 9),
                    old_moves: 0,
                }
            }
            (1, _) => Action::RequestWithdrawal { account: from, amount },
            (2, _) => {
                let (epoch, leaves) = self.root(&info);
                leaves.withdrawal(from, epoch.0)
            }
            (_, Some(PendingMove { hub, since })) => {
                let (signer, AccountInfo { requests, withdrawn, .. }) = (key(signer), old.info);
                let is_new = |it: &AccountInfo| it.id.hub == hub && it.signer == signer;
                let Some(to) = self.book.accounts_of(key(owner), None).find(is_new) else {
                    return Some((owner, Action::OpenAccount { hub, signer, deposit: amount }));
                };
                let owner =
                    self.attest(key(owner), &move_message(self.book.ledger(), from, to.id, 9));
                let amount = self.or(withdrawn - since, |_| amount);
                Action::FinishMove {
                    from,
                    to: to.id,
                    requests,
                    withdrawn,
                    amount,
                    expires: 9,
                    owner,
                }
            }
        };
        Some((owner, action))
    }

    fn post(&mut self, hub: &HubInfo) -> Sent {
        let newest = hub.newest.and_then(|it| self.leaves.get(&it.root.id()));
        let mut leaves = newest.cloned().unwrap_or_default();
        leaves.accounts.resize(hub.accounts as usize, [0; 3]);
        for index in 0..hub.accounts {
            let deposited = self.book.account(account(hub.id.0, index)).unwrap().deposited.0;
            let [known, spent, released] = &mut leaves.accounts[index as usize];
            *known = deposited;
            let most = (deposited - *spent - *released) / 6;
            let (provider, paid) = (self.rng.u32(..3), self.rng.u64(..=most));
            leaves = leaves.pay(index, provider, paid).release(index, self.rng.u64(..=most));
        }
        if self.one_in(40) {
            // The hub and its validators lie together.
            *leaves.pairs.entry((0, 0)).or_default() += 2000;
        }
        let seen = self.or(self.now.0 - 1, |it| it.rng.u64(..it.now.0 + 2));
        let mut root = leaves.root(&self.book, hub.id.0, seen);
        match self.rng.u8(..40) {
            0 => root.ledger.0[0] ^= 1,
            1 => root.epoch = Epoch(self.amount().0 as u32),
            2 => root.previous.0[0] ^= 1,
            3 => root = hub.newest.map_or(root, |it| it.root),
            _ => {}
        }
        self.leaves.entry(root.id()).or_insert(leaves);
        let message = root.message();
        let certificate = Certificate {
            hub: self.attest(hub.key, &message),
            validators: self.quorum(hub, &message),
        };
        (party(hub.key), Action::PostRoot { root: Box::new(root), certificate })
    }

    fn claim(&mut self) -> Sent {
        let (provider, hot, _) = self.provider();
        let rows = (0..self.rng.u8(..5)).filter_map(|_| {
            let hub = self.hub(|hub| hub.newest.is_some())?;
            let (epoch, leaves) = self.root(&hub);
            Some(leaves.row(self.hub_id(&hub).0, epoch.0, provider.0))
        });
        (hot, Action::Claim { provider, rows: rows.collect() })
    }

    fn receipt(&mut self, hub: &HubInfo, provider: ProviderId, leaves: &Leaves) -> PresentedRow {
        let (ledger, (account, _, signer)) = (self.book.ledger(), self.account(hub));
        let rooted = leaves.pairs.get(&(provider.0, account.index.0)).copied().unwrap_or(0);
        let total = Amount(rooted.saturating_add(self.amount().0 / 4).saturating_sub(5));
        let epoch = Epoch(hub.newest_epoch().0 + self.rng.u32(..4));
        let (previous, attempt) = Default::default();
        let statement = Statement { ledger, account, provider, previous, total, epoch, attempt };

        let mut hashes = vec![Hash::default(); self.rng.usize(1..7)];
        let place = self.rng.usize(..hashes.len());
        hashes[place] = statement.hash();
        let group = Group::sign(&hashes, &KEYS[0]);
        let signature = self.sign(party(hub.key), &group.message());
        let signer = self.or(signer, Self::anyone);
        PresentedRow {
            receipt: Receipt {
                statement,
                proof: GroupProof { signature, ..group.prove(place..place + 1) },
            },
            signer: key(signer),
            voucher: self.sign(signer, &Voucher::message(ledger, account, provider, total)),
            pair: leaves.pair_tree(provider.0).prove(account.index.0),
            account: leaves.account_tree().prove(account.index.0),
        }
    }

    fn receipts(&mut self, info: &HubInfo) -> Sent {
        let (hub, hub_key, (provider, hot, _)) =
            (self.hub_id(info), self.key(party(info.key)), self.provider());
        let leaves = self.root(info).1;
        let rows = (0..self.rng.u8(..4)).map(|_| self.receipt(info, provider, &leaves)).collect();
        if self.one_in(3) {
            return (hot, Action::Reserve { hub, hub_key, provider, rows });
        }
        let proof = leaves.provider_tree().prove(provider.0);
        (hot, Action::Present { hub, hub_key, provider, proof, rows })
    }

    fn payout(&mut self, hub: &HubInfo) -> Sent {
        let ((account, owner, _), provider, leaves) =
            (self.account(hub), self.provider().0, self.root(hub).1);
        let leaf = leaves.account_tree().prove(account.index.0);
        if self.one_in(3) {
            return (owner, Action::Refund { account, proof: leaf });
        }
        let pair = leaves.pair_tree(provider.0).prove(account.index.0);
        let pair = PairProof { provider: leaves.provider_tree().prove(provider.0), pair };
        (owner, Action::Settle { account, provider, pair, leaf, keep: self.amount() })
    }
}
