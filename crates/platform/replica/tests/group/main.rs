//! Groups of replicas on loopback sockets and real folders.

mod adoption;
mod audit;
mod checkpoints;
mod copies;
mod deltas;
mod failover;
mod faults;
mod floors;
mod folders;
mod forks;
mod harness;
mod lanes;
mod leadership;
mod machine;
mod malformed;
mod membership;
mod on_demand;
mod quarantine;
mod repair;
mod restart;
mod slowness;
mod strangers;
