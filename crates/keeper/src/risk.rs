//! When to trust a hub's receipt with work (R16). No socket, no clock.

use meterline_client::{Error, Reason};
use meterline_protocol::{
    Amount, Epoch, HubId, Refusal,
    ledger::{HubInfo, PostedRoot},
};

/// How far a receipt's epoch may be ahead of the newest posted root. One epoch may be sealed and
/// one open; two more allow for news that is a block or two old.
const AHEAD: u32 = 4;

/// What the ledger says of a hub, and what we stand to lose there.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Standing {
    pub hub: HubId,
    pub posted: Epoch,
    pub last_final: Epoch,
    pub frozen: bool,
    /// Receipted, and in no final root.
    pub exposed: Amount,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Objection {
    Refuse(Reason),
    Wait,
}

impl Standing {
    pub fn of(hub: &HubInfo) -> Self {
        let epoch = |root: Option<PostedRoot>| root.map_or(Epoch(0), |posted| posted.root.epoch);
        let (posted, last_final) = (epoch(hub.newest), epoch(hub.newest));
        let (frozen, exposed) = (hub.frozen.is_some(), Amount::ZERO);
        Self { hub: hub.id, posted, last_final, frozen, exposed }
    }

    pub fn is_older_than(&self, other: &Self) -> bool {
        (self.frozen, self.last_final, self.posted) < (other.frozen, other.last_final, other.posted)
    }

    /// A receipt dated far ahead could not be held against any root until then.
    pub fn is_plausible(&self, epoch: Epoch) -> bool {
        epoch.0 <= self.posted.0.saturating_add(AHEAD)
    }

    /// Why not to submit a voucher. Only an attempt that cannot have been sent before is refused
    /// for the cap (R3).
    pub fn before(&self, cap: Amount, price: Option<Amount>, first: bool) -> Option<Objection> {
        let (room, least) = (cap.saturating_sub(self.exposed), price.unwrap_or(Amount(1)));
        if self.frozen {
            Some(Objection::Refuse(Reason::Hub(Refusal::Frozen)))
        } else if least <= room {
            None
        } else if first || least > cap {
            Some(Objection::Refuse(Reason::OverCap { room }))
        } else {
            Some(Objection::Wait)
        }
    }

    /// Why not to serve on a receipt that brought the exposure to `exposed`. Parallel calls can
    /// all find room before, and reserving it would let a voucher that buys nothing hold it.
    pub fn after(&self, cap: Amount, epoch: Epoch, exposed: Amount) -> Option<Error> {
        if self.frozen {
            Some(Error::Frozen(self.hub))
        } else if !self.is_plausible(epoch) {
            Some(Error::Implausible { hub: self.hub, epoch })
        } else {
            (exposed > cap).then_some(Error::AtCap(self.hub))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAP: Amount = Amount(100);

    #[test]
    fn a_voucher_is_submitted_only_if_it_fits_the_cap_of_a_live_hub() {
        let over = |room| Some(Objection::Refuse(Reason::OverCap { room: Amount(room) }));
        let frozen = Some(Objection::Refuse(Reason::Hub(Refusal::Frozen)));
        for (name, (is_frozen, exposed), price, first, expected) in [
            ("to the unit", (false, 90), Some(10), true, None),
            ("one over", (false, 90), Some(11), true, over(10)),
            ("a retry may have been paid", (false, 90), Some(11), false, Some(Objection::Wait)),
            ("but not if it never fitted", (false, 90), Some(101), false, over(10)),
            ("no price, and room", (false, 99), None, true, None),
            ("no price, and no room", (false, 100), None, true, over(0)),
            ("frozen", (true, 0), Some(1), true, frozen),
        ] {
            let it = Standing { frozen: is_frozen, exposed: Amount(exposed), ..Default::default() };
            assert_eq!(it.before(CAP, price.map(Amount), first), expected, "{name}");
        }
    }

    #[test]
    fn a_receipt_is_served_only_if_it_is_plausible_and_within_the_cap() {
        let hub = HubId(0);
        for (frozen, epoch, exposed, expected) in [
            (false, 11, 100, None),
            (false, 1, 0, None),
            (false, 12, 0, Some(Error::Implausible { hub, epoch: Epoch(12) })),
            (false, 8, 101, Some(Error::AtCap(hub))),
            (true, 8, 0, Some(Error::Frozen(hub))),
        ] {
            let standing = Standing { frozen, posted: Epoch(7), ..Standing::default() };
            assert_eq!(standing.after(CAP, Epoch(epoch), Amount(exposed)), expected);
        }
    }
}
