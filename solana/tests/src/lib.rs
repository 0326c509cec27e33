//! Tests of the linked program on Solana's VM. A build for the host would not do, since the linker
//! can miscompile.

#![cfg(test)]

mod actions;
mod agreement;
mod attacks;
mod ledger;
mod limits;
mod rent;
mod samples;
mod sizes;
mod story;
mod vm;
#[allow(dead_code)]
#[path = "../../../crates/rules/settlement/tests/rules/world.rs"]
mod world;
