//! A seeded simulation of a whole fleet.

pub mod dice;
pub mod world;
