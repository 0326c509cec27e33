//! Tells whether a follower's commands wait long while those of its peers do not, as when its link is
//! too narrow for them. This module does no I/O.

use tokio::time::Instant;

use crate::{ReplicaId, Tuning, net::Report, policy::Lag};

/// These two do not follow the round trip or the store time, since a narrow link lengthens both.
const PROMPT_HEARTBEATS: u32 = 20;
const LATE_HEARTBEATS: u32 = 60;

#[derive(Default)]
pub struct Promptness {
    leader: Option<ReplicaId>,
    commands: Lag,
    entries: Lag,
}

/// How much work has been begun, and how much of that has ended.
pub type Work = (u64, u64);

pub struct Verdict {
    /// Neither its own commands nor the entries of its log wait long to be applied. The entries count
    /// since a replica with no commands would otherwise look prompt in a slow group.
    pub is_prompt: bool,
    /// Its commands are late, while the leader and every other peer that serves are prompt. A delay
    /// that they share is no reason to move a client.
    pub is_slow_alone: bool,
}

impl Promptness {
    pub fn look(
        &mut self,
        now: Instant,
        tuning: &Tuning,
        leader: Option<ReplicaId>,
        [commands, entries]: [Work; 2],
        reports: &[(ReplicaId, Report)],
    ) -> Verdict {
        // The wait for an election says nothing about this replica.
        if self.leader != leader {
            *self = Self { leader, ..Self::default() };
        }
        let commands = self.commands.look(now, commands.0, commands.1);
        let entries = self.entries.look(now, entries.0, entries.1);
        let serving = || reports.iter().filter(|(_, report)| report.serving);
        let others_are_prompt = serving().any(|(id, _)| Some(*id) == leader)
            && serving().all(|(_, report)| report.is_prompt);
        Verdict {
            is_prompt: commands.max(entries) < tuning.heartbeats(PROMPT_HEARTBEATS),
            is_slow_alone: commands >= tuning.heartbeats(LATE_HEARTBEATS) && others_are_prompt,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_a_follower_whose_commands_alone_are_late_sends_its_clients_away() {
        // This is replica 0. It has a command that waits for so long, and sees these leaders meanwhile.
        for (case, ms, leaders, peers_are_prompt, is_slow_alone) in [
            ("a narrow link", 3000, [1, 1], [true, true], true),
            ("a short delay", 2900, [1, 1], [true, true], false),
            ("a slow log", 3000, [1, 1], [false, true], false),
            ("another follower is slow too", 3000, [1, 1], [true, false], false),
            ("a failover", 3000, [2, 1], [true, true], false),
            ("it leads", 3000, [0, 0], [true, true], false),
        ] {
            let report = |is_prompt| Report { serving: true, is_prompt, ..Report::default() };
            let reports = Vec::from_iter((1..).map(ReplicaId).zip(peers_are_prompt.map(report)));
            let (mut promptness, start) = (Promptness::default(), Instant::now());
            let [_, verdict] = [(0, leaders[0]), (ms, leaders[1])].map(|(ms, leader)| {
                let (now, leader) = (start + Duration::from_millis(ms), Some(ReplicaId(leader)));
                promptness.look(now, &Tuning::default(), leader, [(1, 0), (0, 0)], &reports)
            });
            assert_eq!(verdict.is_slow_alone, is_slow_alone, "{case}");
        }
    }
}
