//! Decides which replica leads. Raft makes any choice safe; this module makes it a useful one.
//!
//! Raft keeps a leader for as long as its heartbeats arrive, even if it can do nothing else. So
//! every replica checks itself at each of a leader's duties, and one rule compares the results:
//!
//! > A leader hands over once it has been failing at a duty for that duty's grace period, while a
//! > follower was able at it and is no worse at any duty that matters more.
//!
//! The rule looks at effects, so it covers causes that nobody has thought of. Trouble that all
//! replicas share, such as overload or a ledger that is down, makes no follower better and so moves
//! nothing.
//!
//! - `duty`: what a duty is, and the reports in which the replica's owner adds its own.
//! - `health`, `cpu_steal`, `starvation`, `latency`: how a replica checks itself.
//! - `succession`: the rule.
//! - `election`: the timers that replace a silent leader, and how a leader falls silent.
//! - `candidates`: the order in which followers then stand.

pub mod candidates;
pub mod cpu_steal;
pub mod duty;
pub mod election;
pub mod health;
pub mod latency;
pub mod starvation;
pub mod succession;
