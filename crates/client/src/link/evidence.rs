//! The receipts that a link shows to its hub, so that a hub which has lost them stops (R7).

use meterline_host::frame;
use meterline_protocol::{Receipt, hub::Request};

use super::Verified;

/// How many of its providers' receipts a relay passes on over one connection. Each costs the hub a
/// signature check, and a hub that has lost any has also lost the connection.
const MAX_PASSED_ON: usize = 64;

#[derive(Default)]
pub struct Evidence {
    /// A restored hub has lost the end of its log. So if it lacks any of our receipts, it lacks this.
    newest: Option<Receipt>,
    /// The last answer since then to a retry or a replay, which may be newer still.
    repeated: Option<Box<Receipt>>,
    unsent: Vec<Receipt>,
    passed_on: usize,
}

impl Evidence {
    /// A link cannot tell when a repeated statement was made, so that never displaces a new one.
    pub fn keep(&mut self, new: Option<Verified<'_>>, repeated: Option<Verified<'_>>) {
        if let Some(new) = new {
            (self.newest, self.repeated) = (Some(new.receipt()), None);
        }
        let mut kept = self.newest.iter().chain(self.repeated.as_deref());
        if let Some(repeated) = repeated
            && kept.all(|it| it.statement.epoch <= repeated.statement.epoch)
        {
            self.repeated = Some(repeated.receipt().into());
        }
    }

    pub fn start_connection(&mut self) {
        self.unsent = self.newest.iter().chain(self.repeated.as_deref()).cloned().collect();
        self.passed_on = 0;
    }

    pub fn pass_on(&mut self, receipt: Receipt) {
        if self.passed_on < MAX_PASSED_ON {
            self.passed_on += 1;
            self.unsent.push(receipt);
        }
    }

    pub fn send(&mut self, out: &mut Vec<u8>) {
        while let Some(receipt) = self.unsent.pop() {
            frame::put(out, &Request::Show(Box::new(receipt)));
        }
    }
}
