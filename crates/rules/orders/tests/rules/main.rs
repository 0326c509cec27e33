//! The rules, one case at a time. The simulation's story `orders` runs them against real hubs.

mod buying;
mod catching_up;
mod converting;
mod counting;
mod delivery;
mod escrow;
mod paying;
mod pledging;
mod racing;
mod refunding;
mod reserving;
mod store;
