//! The whole system on real processes, as its users and its enemies meet it.

mod bad_input;
mod claiming;
mod exits;
mod honest_hub;
mod lies;
mod lying_hub;
mod paying;
mod program;
mod restarts;
mod rig;
mod security;
