//! Billing of model calls by the usage that the model server reports. Nothing here does I/O or
//! reads a clock. `docs/x402.md` specifies the parts that wallets share.
//!
//! Payments cannot be taken back, so reserving a call's worst case would strand money as credit.
//! Counting the text does not work either, because a payer can ask for tokens that print nothing.
//! So the server may work a little ahead of the money, but output is released only when the call's
//! funds reach its *cover*: the most that the call can have cost so far.
//!
//! 1. An [`Endpoint`] checks a request against its [`Model`]s and makes a [`Call`].
//! 2. The call's [`Quote`] bounds its cost, and gives its first payment.
//! 3. A [`Meter`] holds a stream's events back until they are covered.
//! 4. The server's last report gives the [`Outcome`], which is what the call is charged for.

mod charges;
mod closing;
mod counts;
mod events;
mod json;
mod mcp;
mod mcp_answer;
mod meter;
mod model;
mod money;
mod origin;
mod prompt;
mod quote;
mod report;
mod request;
mod scan;
mod server;
mod skim;
mod text;
pub mod x402;

pub use self::{
    charges::{Cause, Charge, Ending, Sent},
    closing::{Closing, Event, Funds, Output, Step},
    events::{Splitter, data as event_data},
    mcp::{MAX_ID_BYTES, Message, RpcError, RpcRequest, ToolPrices},
    meter::{End, MAX_BUFFERED, Meter},
    model::{Model, Usage},
    money::{BadCost, CostUnit, Money, dollars},
    origin::Origin,
    quote::Quote,
    report::{BEYOND_BOUND, Basis, Outcome, usage_of_answer},
    request::{BadRequest, Call, Endpoint, PriceTable, Priced},
    server::{Format, Server},
};
pub use mcp_answer::{AnswerReader, Said};

/// How each of the gateway's notes in a stream begins. To other clients a note is a comment.
pub const NOTE_PREFIX: &str = ": meterline ";
/// How many tokens of output a stream pays for at a time.
pub const STEP_TOKENS: u64 = 100;
/// The usual number of bytes in a token. It is used only for estimates, never for bounds.
const BYTES_PER_TOKEN: u64 = 4;

#[cfg(test)]
mod fixtures {
    use super::*;

    /// A token costs 2 units as input, 1 from the cache, 3 written to it, and 10 as output.
    const MODEL: &str = "name='tiny'\ninput=2000000\ncached=1000000\nwritten=3000000\n\
                         output=10000000\ncontext=8192\nmax_output=1000\n";

    pub fn endpoint(server: Server, format: Format, settings: &str) -> Endpoint {
        let model = toml::from_str(&format!("{MODEL}{settings}")).unwrap();
        Endpoint::new(server, format, &[model])
    }
}
