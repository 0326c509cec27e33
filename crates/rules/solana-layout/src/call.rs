//! Instructions together with the accounts that they need.

use alloc::{vec, vec::Vec};

use meterline_protocol::{
    AccountId, Amount, HubId, ProviderId, PublicKey, encode,
    ledger::{AccountInfo, Action, MAX_VALIDATORS, PresentedRow, Repayment, Transaction},
};
use meterline_settlement::Book;

use crate::{Address, Instruction, MAX_TRANSACTION_ADDRESSES, MAX_TRANSACTION_BYTES, Seed, Setup};

/// A new hub or provider gets its id only when it is executed, and others may come first. So it
/// lists the accounts of this many ids.
const NEXT_HUBS: usize = 8;
const NEXT_PROVIDERS: usize = 48;
/// A claim decodes and encodes each of its hubs, and the heap has no room for more of the largest.
const MAX_CLAIMED_HUBS: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct AccountMeta {
    pub address: Address,
    pub is_signer: bool,
    pub is_writable: bool,
}

/// One instruction to the program. The payer is the first account, and none is listed twice.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Call {
    pub program: Address,
    pub accounts: Vec<AccountMeta>,
    pub data: Vec<u8>,
}

impl Call {
    pub fn initialize(program: Address, payer: Address, setup: Setup) -> Self {
        let mut call = Self::reported(program, payer, &Instruction::Initialize(setup));
        call.accounts.push(AccountMeta { address: program, is_signer: true, is_writable: false });
        call.add(setup.mint, false);
        call.add_vault();
        call
    }

    /// `from` is a token account of `payer`.
    pub fn fund(
        program: Address,
        payer: Address,
        from: Address,
        to: PublicKey,
        amount: Amount,
    ) -> Self {
        let mut call = Self::reported(program, payer, &Instruction::Fund { from, to, amount });
        call.add(from, true);
        call.add_own([Seed::Balance(to)]);
        call.add_vault();
        call
    }

    /// `book` may lag behind the chain. If the list lacks an account for that reason, the program
    /// aborts, and the same transaction can be wrapped again later.
    pub fn execute(
        program: Address,
        carrier: Address,
        book: &Book,
        transaction: &Transaction,
    ) -> Self {
        let (sender, action) = (transaction.body.sender, &transaction.body.action);
        let mut call = Self::reported(program, carrier, &Instruction::Execute(encode(transaction)));
        call.add_own([Seed::Mark(transaction.id())]);
        call.add_own([sender, PublicKey(carrier.0)].map(Seed::Balance));
        call.add_own(Seed::touched_by(book, sender, action));
        if let Action::CashOut { to, .. } = *action {
            call.add(Address(to), true);
            call.add_vault();
        }
        call
    }

    /// Turns the call that executes `transaction` into one that charges its sender for new accounts.
    pub fn for_rent(self, transaction: &Transaction) -> Self {
        Self { data: encode(&Instruction::ExecuteForRent(encode(transaction))), ..self }
    }

    /// Returns the rent of up to 60 marks and pairs to `payer`, who need not sign.
    pub fn sweep(program: Address, payer: Address, accounts: &[Address]) -> Self {
        let mut call = Self { program, accounts: Vec::new(), data: encode(&Instruction::Sweep) };
        call.add(payer, true);
        call.add(Seed::Head.address(&program), false);
        accounts.iter().for_each(|&address| call.add(address, true));
        call
    }

    /// The size of a signed transaction of version 1 that has only this instruction, that its payer
    /// pays for, and that sets a priority fee and all three limits.
    pub fn transaction_bytes(&self) -> usize {
        const FIXED: usize = 1 + 3 + 4 + 32 + 2 + (8 + 3 * 4) + 4;
        let signers = self.accounts.iter().filter(|account| account.is_signer).count().max(1);
        FIXED + 32 * self.addresses() + self.accounts.len() + self.data.len() + 64 * signers
    }

    /// Whether Solana takes a transaction of that size, with that many addresses.
    pub fn fits(&self) -> bool {
        self.transaction_bytes() <= MAX_TRANSACTION_BYTES
            && self.addresses() <= MAX_TRANSACTION_ADDRESSES
    }

    /// Whether this call, which executes `action`, fits, and stays within the VM's limits too.
    pub fn can_run(&self, action: &Action) -> bool {
        self.fits()
            && !matches!(action, Action::Claim { rows, .. } if rows.len() > MAX_CLAIMED_HUBS)
    }

    fn addresses(&self) -> usize {
        1 + self.accounts.iter().filter(|account| account.address != self.program).count()
    }

    fn reported(program: Address, payer: Address, instruction: &Instruction) -> Self {
        let payer = AccountMeta { address: payer, is_signer: true, is_writable: true };
        let mut call = Self { program, accounts: vec![payer], data: encode(instruction) };
        call.add_own([Seed::Head]);
        call.add(Address::SYSTEM_PROGRAM, false);
        call.add(Address::INSTRUCTIONS_SYSVAR, false);
        call
    }

    fn add(&mut self, address: Address, is_writable: bool) {
        if self.accounts.iter().all(|account| account.address != address) {
            self.accounts.push(AccountMeta { address, is_signer: false, is_writable });
        }
    }

    /// All are writable. That delays nobody, since every transaction writes the head.
    fn add_own(&mut self, seeds: impl IntoIterator<Item = Seed>) {
        seeds.into_iter().for_each(|seed| self.add(seed.address(&self.program), true));
    }

    fn add_vault(&mut self) {
        self.add_own([Seed::Vault]);
        self.add(Address::TOKEN_PROGRAM, false);
    }
}

impl Seed {
    /// The accounts that the rule of `action` may touch, apart from its sender's balance.
    pub fn touched_by(book: &Book, sender: PublicKey, action: &Action) -> Vec<Self> {
        let mut needs = Needs { book, seeds: Vec::new() };
        needs.action(sender, action);
        needs.seeds
    }
}

/// Collects the accounts that an action's rule may touch. The program does not rely on this list.
struct Needs<'a> {
    book: &'a Book,
    seeds: Vec<Seed>,
}

impl Needs<'_> {
    #[expect(clippy::too_many_lines, reason = "it has one arm for each action")]
    fn action(&mut self, sender: PublicKey, action: &Action) -> &mut Self {
        let book = self.book;
        match *action {
            Action::Transfer { to, .. } => self.add([Seed::Balance(to)]),
            Action::CashOut { .. } => self,
            Action::RegisterValidator { .. } => self.add([Seed::Validator(sender)]),
            Action::AdmitHub(ref admission) => {
                let next = (0..=u16::MAX).skip(book.hub_counts().0).take(NEXT_HUBS);
                let validators = admission.validators.iter().take(MAX_VALIDATORS);
                self.add([Seed::HubName(admission.key)])
                    .add(next.map(HubId).map(Seed::Hub))
                    .add(validators.copied().map(Seed::Validator))
            }
            Action::SetHubAddresses { hub, .. } | Action::PauseAccounts { hub, .. } => {
                self.add([Seed::Hub(hub)])
            }
            Action::RaiseMaxPairs { limit, .. } => self.add([Seed::Hub(limit.hub)]),
            Action::SetHubRelays { hub, ref relays } => {
                self.add([Seed::Hub(hub)]).add(relays.iter().map(|it| Seed::Validator(it.key)))
            }
            Action::ReplaceValidator { replacement, .. } => {
                self.add([Seed::Hub(replacement.hub), Seed::Validator(replacement.new)])
            }
            Action::CloseHub { hub, successor } => {
                self.add([Seed::Hub(hub)]).add(successor.map(Seed::Hub))
            }
            Action::RegisterProvider { .. } => {
                let next = (book.provider_count()..).take(NEXT_PROVIDERS).map(ProviderId);
                self.add([Seed::ProviderName(sender)]).add(next.map(Seed::Provider))
            }
            Action::ReplaceProviderKey { provider, new_key }
            | Action::SwapProviderKey { provider, new_key } => self
                .add([Seed::Provider(provider), Seed::ProviderName(new_key.key)])
                .add([Seed::Balance(book.admin())])
                .add(book.provider(provider).map(|old| Seed::ProviderName(old.key))),
            Action::NameStore { .. } | Action::AdvanceStore { .. } => self
                .add([Seed::ProviderName(sender)])
                .add(book.provider_of(&sender).map(|provider| Seed::Provider(provider.id))),
            Action::Repay { ref repayment, .. } => self.repayment(repayment),
            Action::RepayFromFloat { ref repayment, .. } => {
                self.repayment(repayment).add([Seed::Roots(repayment.account.hub)])
            }
            Action::SetFloat { provider, .. } => self.payee(provider),
            Action::FundFloat { provider, .. }
            | Action::SetRefundCeiling { provider, .. }
            | Action::LockCounts { provider, .. } => self.add([Seed::Provider(provider)]),
            Action::OpenAccount { hub, signer, .. } => self.opening(sender, hub, signer),
            Action::Redeposit { from, hub, .. } => match book.account(from) {
                Some(old) => self.account(from).opening(old.owner, hub, old.signer),
                None => self.account(from),
            },
            Action::BeginMove { from, hub, .. } | Action::OldBeginMove { from, hub, .. } => {
                let new =
                    |old: AccountInfo| Seed::Account { owner: old.owner, hub, signer: old.signer };
                self.account(from).add([Seed::Hub(hub)]).add(book.account(from).map(new))
            }
            Action::FinishMove { from, to, .. } | Action::OldFinishMove { from, to, .. } => {
                self.account(from).account(to)
            }
            Action::Deposit { account, .. }
            | Action::TopUp { account, .. }
            | Action::RequestWithdrawal { account, .. } => self.account(account),
            Action::BuyPairs { account, .. } => self.account(account).hub_owner(account.hub),
            Action::PostRoot { ref root, .. } => self.roots(root.hub),
            Action::Freeze { hub } => self.roots(hub),
            Action::ProveFraud(ref fraud) => self.roots(fraud.receipt.statement.account.hub),
            Action::Claim { provider, ref rows } => {
                rows.iter().fold(self.payee(provider), |needs, row| needs.roots(row.hub))
            }
            Action::Withdraw { account, .. } | Action::Refund { account, .. } => self
                .account(account)
                .roots(account.hub)
                .add(book.account(account).map(|account| Seed::Balance(account.owner))),
            Action::Present { hub, provider, ref rows, .. } => self.receipts(hub, provider, rows),
            Action::Reserve { hub, provider, ref rows, .. } => {
                self.receipts(hub, provider, rows).add([Seed::ProviderName(sender)])
            }
            Action::Settle { account, provider, .. } => {
                self.roots(account.hub).payee(provider).pair(account, provider)
            }
        }
    }

    fn add(&mut self, seeds: impl IntoIterator<Item = Seed>) -> &mut Self {
        self.seeds.extend(seeds);
        self
    }

    fn roots(&mut self, hub: HubId) -> &mut Self {
        self.add([Seed::Hub(hub), Seed::Roots(hub)])
    }

    fn hub_owner(&mut self, hub: HubId) -> &mut Self {
        self.add(self.book.hub(hub).map(|hub| Seed::Balance(hub.owner)))
    }

    fn opening(&mut self, owner: PublicKey, hub: HubId, signer: PublicKey) -> &mut Self {
        self.hub_owner(hub).add([Seed::Hub(hub), Seed::Account { owner, hub, signer }])
    }

    fn account(&mut self, id: AccountId) -> &mut Self {
        let (hub, found) = (id.hub, self.book.account(id));
        self.add([Seed::Hub(hub)]).add(found.map(|it| Seed::Account {
            owner: it.owner,
            hub,
            signer: it.signer,
        }))
    }

    fn repayment(&mut self, repayment: &Repayment) -> &mut Self {
        let &Repayment { provider, account, .. } = repayment;
        let (hub, needs) = (account.hub, self.add([Seed::Provider(provider)]));
        let Some(AccountInfo { owner, signer, .. }) = needs.book.account(account) else {
            return needs.add([Seed::Hub(hub)]);
        };
        needs.add([
            Seed::Account { owner, hub, signer },
            Seed::Balance(owner),
            Seed::Repaid(provider, signer),
        ])
    }

    fn payee(&mut self, id: ProviderId) -> &mut Self {
        self.add(self.book.provider(id).map(|it| Seed::Balance(it.payee))).add([Seed::Provider(id)])
    }

    fn pair(&mut self, account: AccountId, provider: ProviderId) -> &mut Self {
        self.account(account).add([Seed::Pair(account, provider)])
    }

    fn receipts(&mut self, hub: HubId, provider: ProviderId, rows: &[PresentedRow]) -> &mut Self {
        let accounts = rows.iter().map(|row| row.receipt.statement.account);
        accounts.fold(self.roots(hub).payee(provider), |needs, id| needs.pair(id, provider))
    }
}
