//! The agent's side of `docs/x402.md`: pays for HTTP calls within an owner's budgets.
//!
//! It does no I/O and needs no runtime. A [`Call`] sends and pauses through its [`Transport`], and
//! the [`Wallet`] reads the time from its [`Environment`]. It follows the same rules as the Python
//! and TypeScript wallets, and runs the same `sdk/wallet-cases.txt`.
//!
//! Unlike theirs, its budgets can outlast it. Each change to its [`Books`] is an [`Entry`], which
//! the environment may save and a later wallet may start from.

mod answer;
mod books;
mod call;
mod call_state;
mod mark;
mod messages;
mod pair;
mod payment;
mod purchase;
mod refund;
mod sent_calls;
mod stream;
mod transport;
mod wallet;

pub use answer::AnswerProgress;
pub use books::{Books, Budget, Day, Entry, PairId, Signed, Spender, Tally};
pub use call::{Call, Delivery, Request};
pub use messages::{Need, PaymentError};
pub use refund::{RefundRequest, RefundState};
pub use sent_calls::{Fingerprint, SentCall, SentCalls};
pub use stream::{StreamReader, Taken};
pub use transport::{Content, Lost, Response, Target, Transport, decides, names_terms};
pub use wallet::{DEFAULT_CEILING, Environment, Options, Payment, Status, Wallet};

/// The rules subtract amounts and add up what strangers say, so they count in a type that holds any
/// such sum.
type Units = i128;

fn units(amount: meterline_protocol::Amount) -> Units {
    amount.0.into()
}

fn amount(units: Units) -> meterline_protocol::Amount {
    meterline_protocol::Amount(units.try_into().expect("budgets and ceilings bound what is signed"))
}
