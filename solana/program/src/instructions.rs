//! The four instructions.

use alloc::boxed::Box;

use meterline_protocol::{
    Amount, Height, PublicKey, encode,
    ledger::{Action, Effect, Outcome, Rejection},
};
use meterline_settlement::{Book, Checked, Envelope};
use meterline_solana_layout::{
    Address, Fault, Head, MAX_ACCOUNTS, MAX_PROVIDERS, Rent, Report, Seed, Setup, data::Table,
};
use meterline_solana_syscalls::{is_weak, syscall};
use pinocchio::{
    ProgramResult,
    cpi::set_return_data,
    error::ProgramError,
    sysvars::{Sysvar, clock::Clock, instructions::Instructions},
};

use crate::{
    accounts::{Accounts, address, bytes},
    refuse, require,
    rows::Rows,
    vault,
};

#[inline(never)]
pub fn initialize(accounts: &'static Accounts, setup: &Setup) -> ProgramResult {
    require(accounts.at(&accounts.program).is_signer(), Fault::NOT_SIGNED);
    require(accounts.of(Seed::Head).is_data_empty(), Fault::INITIALIZED);
    let is_sound = setup.terms.check().is_ok() && setup.slots_per_height > 0;
    require(is_sound && !is_weak(&setup.admin.0), Fault::BAD_SETUP);
    let change = Change::new(accounts, Head::new(&accounts.program, setup, Clock::get()?.slot))?;
    vault::create(accounts, &setup.mint)?;
    change.finish(None, 0)
}

#[inline(never)]
pub fn fund(
    accounts: &'static Accounts,
    from: &Address,
    to: PublicKey,
    amount: Amount,
) -> ProgramResult {
    let change = Change::next(accounts)?;
    vault::take(accounts, from, amount)?;
    let mut book = change.book();
    require(book.fund(to, amount).is_ok(), Fault::BAD_FUNDING);
    book.commit();
    change.finish(None, 0)
}

#[inline(never)]
pub fn execute(
    accounts: &'static Accounts,
    transaction: &[u8],
    is_for_rent: bool,
) -> ProgramResult {
    let change = Change::next(accounts)?;
    let envelope =
        Envelope::decode_with_vault(change.head.ledger, transaction).map_err(rejected)?;
    let mark = Seed::Mark(envelope.id());
    require(accounts.of(mark).is_data_empty(), Fault::EXECUTED);
    accounts.set(mark, Table::Rent, &Rent { payer: change.payer, until: envelope.expires() });
    let cash_out = match *envelope.action() {
        Action::CashOut { to, .. } => Some(Address(to)),
        _ => None,
    };

    let mut book = change.book();
    let most_rented = if is_for_rent { book.unpaid_accounts(envelope.action()) } else { 0 };
    let (sender, owned) = (envelope.sender(), is_for_rent.then(|| change.others_accounts()));
    let outcome = book.carry(PublicKey(change.payer.0), &verify(envelope)?).map_err(rejected)?;
    book.commit();
    let rented = owned.map_or(0, |before| most_rented.min(change.others_accounts() - before));
    if rented > 0 {
        let mut book = change.book();
        book.charge_rent(sender, PublicKey(change.payer.0), rented).map_err(rejected)?;
        book.commit();
    }
    match outcome {
        Ok(Effect::CashedOut { amount }) => {
            vault::pay(accounts, &cash_out.expect("only that action has this effect"), amount)?;
        }
        Ok(Effect::AccountOpened { account, .. }) => {
            require(account.index.0 < MAX_ACCOUNTS, Fault::FULL)
        }
        Ok(Effect::ProviderRegistered { provider }) => {
            require(provider.0 < MAX_PROVIDERS, Fault::FULL)
        }
        _ => {}
    }
    change.finish(Some(outcome), rented)
}

/// It changes nothing that a rule can read, so mirrors need not hear of it.
#[inline(never)]
pub fn sweep(accounts: &Accounts) -> ProgramResult {
    let (mut payer, now) = (accounts.payer, head(accounts).height_at(Clock::get()?.slot));
    for mut account in accounts.owned() {
        if Rent::due_to(&bytes(&account), now) == Some(address(&payer)) {
            payer.set_lamports(payer.lamports() + account.lamports());
            account.close()?;
        }
    }
    Ok(())
}

#[inline(never)]
fn verify(envelope: Envelope) -> Result<Checked, ProgramError> {
    Ok(envelope.authenticate().map_err(rejected)?.verify())
}

fn rejected(rejection: Rejection) -> ProgramError {
    ProgramError::Custom(Fault::code(&rejection))
}

fn head(accounts: &Accounts) -> Head {
    Head::read(&bytes(&accounts.of(Seed::Head))).unwrap_or_else(|| refuse(Fault::NOT_INITIALIZED))
}

/// An instruction that every mirror must repeat.
struct Change {
    accounts: &'static Accounts,
    payer: Address,
    /// The head as it will be afterwards.
    head: Head,
    now: Height,
}

impl Change {
    /// A mirror reads a transaction's own instructions, and its return data, which a later
    /// instruction would erase.
    fn new(accounts: &'static Accounts, head: Head) -> Result<Self, ProgramError> {
        require(accounts.payer.is_signer(), Fault::NOT_SIGNED);
        let sysvar = accounts.at(&Address::INSTRUCTIONS_SYSVAR);
        let all = Instructions::try_from(&sysvar)?;
        let is_last = usize::from(all.load_current_index()) + 1 == all.num_instructions();
        require(is_last && syscall!("sol_get_stack_height") == 1, Fault::NOT_LAST);
        Ok(Self {
            accounts,
            payer: address(&accounts.payer),
            head,
            now: head.height_at(head.last_slot),
        })
    }

    #[inline(never)]
    fn next(accounts: &'static Accounts) -> Result<Self, ProgramError> {
        let (head, last_slot) = (head(accounts), Clock::get()?.slot);
        Self::new(accounts, Head { sequence: head.sequence + 1, last_slot, ..head })
    }

    /// How many of the instruction's accounts the program has made, apart from the payer's balance.
    fn others_accounts(&self) -> u8 {
        let own = self.accounts.of(Seed::Balance(PublicKey(self.payer.0)));
        self.accounts.owned().filter(|it| *it != own).count() as u8
    }

    fn book(&self) -> Box<Book> {
        let Head { ledger, admin, terms, .. } = self.head;
        // A pair is created after its hub's freeze, so by then the window has closed.
        let until = Height(self.now.0 + u64::from(terms.presentation));
        let rows = Rows { accounts: self.accounts, pair_rent: Rent { payer: self.payer, until } };
        Book::over(Box::leak(Box::new(rows)), ledger, admin, terms, self.now)
    }

    #[inline(never)]
    fn finish(&self, outcome: Option<Outcome>, rented: u8) -> ProgramResult {
        self.accounts.set(Seed::Head, Table::Head, &self.head);
        self.accounts.pay_rent()?;
        let (sequence, carrier) = (self.head.sequence, PublicKey(self.payer.0));
        set_return_data(&encode(&Report { sequence, height: self.now, carrier, outcome, rented }));
        Ok(())
    }
}
