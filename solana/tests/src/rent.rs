//! What a carrier can charge a sender for rent.

use meterline_protocol::{ledger::*, *};

use crate::{ledger::*, world::*};

#[test]
fn a_sender_pays_only_for_accounts_that_were_really_made() {
    let mut ledger = Ledger::new(setup());
    let Terms { fee, registration_fee, .. } = ledger.book().terms();
    let pay = |to, amount| Action::Transfer { to: key(to), amount: Amount(amount) };
    ledger.fund(key(RICH), 1000);
    ledger.act_for_rent(RICH, pay(STRANGER, 2000), 0).unwrap();
    ledger.act_for_rent(RICH, pay(STRANGER, 100), 1).unwrap();
    ledger.act_for_rent(STRANGER, pay(SPARE, 101 - fee.0 - registration_fee.0), 1).unwrap_err();
    ledger.act_for_rent(STRANGER, pay(RICH, 100 - fee.0), 0).unwrap();
    ledger.act_for_rent(RICH, pay(STRANGER, 100), 0).unwrap();
    ledger.act_for_rent(RICH, Action::RegisterProvider { payee: key(RICH) }, 0).unwrap();
}
