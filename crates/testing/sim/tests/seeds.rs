//! The seeds that every change is checked with.

use std::{collections::BTreeMap, process::Command};

fn sim(arguments: &[&str]) -> (bool, String) {
    let output =
        Command::new(env!("CARGO_BIN_EXE_meterline-sim")).args(arguments).output().unwrap();
    (output.status.success(), String::from_utf8(output.stdout).unwrap())
}

/// How often each kind of thing happened, which a run prints last.
fn counts_in(printed: &str) -> BTreeMap<String, u64> {
    serde_json::from_str(printed.lines().last().unwrap()).unwrap()
}

/// Runs a story's first seeds, which must pass, and must see each of `kinds` at least five times.
fn run(story: &str, seeds: &str, kinds: &str) {
    let (passed, printed) = sim(&["run", seeds, "--story", story]);
    assert!(
        passed,
        "replay with `cargo run -p meterline-sim replay SEED --story {story}`\n{printed}"
    );
    let counts = counts_in(&printed);
    for kind in kinds.split_whitespace() {
        assert!(counts.get(kind) >= Some(&5), "too little of {kind} in {counts:?}");
    }
}

const VALIDATOR_HARMS: &str = "ValidatorHungDisk ValidatorFirewall ValidatorMtuHole \
    ValidatorHalfFlows ValidatorHungCalls ValidatorStallThread \
    ValidatorDead ValidatorPowerLoss ValidatorFuse ValidatorPaused \
    ValidatorSlowDisk ValidatorFailingDisk ValidatorCutFromLedger ValidatorCutFromHubs \
    ValidatorWiped ValidatorRewound ValidatorCorrupted ValidatorLying";

#[test]
fn every_promise_holds_and_everything_is_tried() {
    let (passed, printed) = sim(&["run", "200"]);
    assert!(
        passed,
        "replay with `RUST_LOG=info cargo run -p meterline-sim replay SEED`\n{printed}"
    );
    let counts = counts_in(&printed);
    let answers = "Read Receipted Superseded Early Underpaid OverLimit BadSignature \
                   AllowanceUsed HubFull OddSignature";
    let effects = "AccountOpened Deposited WithdrawalRequested RootPosted Claimed Withdrawn \
                   PairsBought";
    let harms = "Stop Kill PowerLoss Fuse Wipe Rewind Corrupt Unreadable Pause Isolate Deafen Mute CutLeader \
                 CutOutside CutClients Reset SlowDisk FailingDisk FullDisk SkewClock Storm \
                 HungDisk Firewall MtuHole HalfFlows HungCalls StallThread Rot NarrowLink";
    let branches = "piece-shared copy-missed \
                    large-seal full-piece full-entry full-append-window log-read-from-disk \
                    paced-checkpoint checkpoint-received follower-too-far-behind hedged-call \
                    link-with-fewer-streams dead-stream handover-by-silence transfer-failed \
                    damaged-file-removed damaged-file-kept \
                    whole-checkpoint incremental-checkpoint layer-replaced transfer-resumed \
                    whole-received delta-received delta-applied \
                    idle-pair-read idle-pair-woken idle-pairs-restored \
                    scrub-found-layer-damage scrub-found-log-damage";
    // This is the other way to a handover by silence.
    assert!(counts.contains_key("resigned"));
    for kind in [answers, effects, harms, branches, VALIDATOR_HARMS]
        .into_iter()
        .flat_map(str::split_whitespace)
    {
        assert!(counts.get(kind) >= Some(&20), "too little of {kind} in {counts:?}");
    }
}

#[test]
fn a_hub_stays_up_through_faults_and_its_death_costs_nobody_a_unit() {
    run("dead-hub", "40", "Presented Refunded Withdrawn FrozenBySilence ValidatorWiped");
}

#[test]
fn one_faulty_validator_is_not_felt_and_two_delay_only_roots() {
    run(
        "validators",
        "40",
        &format!("{VALIDATOR_HARMS} ValidatorCutFromOneReplica HubBitFlips Replaced"),
    );
}

#[test]
fn a_dead_hub_holds_up_no_other_and_a_relays_fault_costs_less_than_ten_seconds() {
    let harms = "RelayKilled RelayPowerLoss RelayPaused RelayCutFromHubs RelayCutFromLedger \
                 RelayCutFromProviders RelayDeaf RelayReset RelayUnlisted RelayFirewall \
                 RelayMtuHole RelayHalfFlows RelayHungCalls RelayStallThread";
    let events = "SentByRelay SentDirectly HubRelaysSet IntruderDenied HoldBack relay-full";
    let datagrams = "datagram-path-opened datagram-timeout datagram-lost datagram-spoofed \
                     datagram-copied datagram-replayed datagram-altered datagram-delayed";
    run("relays", "60", &format!("{harms} {events} {datagrams}"));
}

#[test]
fn every_unit_paid_by_an_order_is_work_or_credit() {
    let harms = "InstanceKilled InstancePowerLoss InstancePaused InstanceHungCalls StoreDown Kill";
    let events = "SoldThroughAFreeze SoldBesideASecondStore PresumedPaid StoredAnswer";
    let endings = "Finished Settled Interrupted Unpaid TakenBack";
    run("orders", "200", &format!("{harms} {events} {endings}"));
}

#[test]
fn a_retired_hub_pays_every_receipt_from_its_last_root() {
    run("retire", "24", "DrainRefused Retired Drained Moved Claimed Refunded");
}

#[test]
fn a_thief_gets_no_false_root_signed_and_is_frozen_by_what_it_leaves_out() {
    run("theft", "24", "FalseRootRefused ThiefPosted FrozenByFraud Presented");
}

#[test]
fn a_restored_hub_stops_and_says_why() {
    run("restore", "12", "FrozenByOwner Refunded");
    run("forced-restore", "6", "FrozenByOwner Refunded");
}

#[test]
fn no_group_that_lacks_an_anchor_serves_whichever_machines_go_back() {
    let parts = "HubMinorityRestored HubMajorityRestored HubAllRestored LedgerMinorityRestored \
                 LedgerMajorityRestored LedgerAllRestored ValidatorMinorityRestored \
                 ValidatorMajorityRestored ValidatorAllRestored";
    run("snapshots", "48", &format!("{parts} start-refused"));
}

#[test]
fn lent_batches_and_held_payers_keep_their_order() {
    let (passed, printed) = sim(&["run", "16", "--story", "busy"]);
    assert!(passed, "replay with `cargo run -p meterline-sim replay SEED --story busy`\n{printed}");
    assert!(printed.contains("HoldBack"), "{printed}");
}

#[test]
fn a_replica_that_forgets_loses_no_receipt() {
    let (passed, printed) = sim(&["run", "24", "--story", "amnesia"]);
    assert!(
        passed,
        "replay with `cargo run -p meterline-sim replay SEED --story amnesia`\n{printed}"
    );
    assert!(printed.contains("Rewind") && printed.contains("Wipe"), "{printed}");
}

#[test]
fn a_follower_catches_up_from_the_layers_that_changed_whatever_happens_meanwhile() {
    let ways = "delta-received delta-applied delta-restored backlog-skipped transfer-resumed \
                idle-pair-read idle-pair-woken idle-pairs-restored";
    run("catch-up", "40", &format!("{ways} StallMachine Fuse FullDisk"));
}

#[test]
fn every_promise_holds_while_a_hubs_members_change() {
    run(
        "membership",
        "32",
        "MemberAdded MemberPromoted MemberMoved MemberRemoved Wipe Rewind PowerLoss",
    );
}

#[test]
fn a_distant_leader_does_not_resign_to_a_follower_that_still_needs_its_log() {
    run("distant-amnesia", "24", "Wipe Rewind");
}

#[test]
fn a_sick_leader_costs_less_than_ten_seconds_even_between_distant_replicas() {
    let (passed, printed) = sim(&["run", "80", "--story", "gray"]);
    assert!(passed, "replay with `cargo run -p meterline-sim replay SEED --story gray`\n{printed}");
    for duty in ["connect", "apply", "ledger", "sync", "run"] {
        assert!(printed.contains(&format!("handover-{duty}")), "no handover for {duty}\n{printed}");
    }
}

#[test]
fn a_leader_that_loses_a_little_cpu_time_hands_over_in_the_midst_of_gray_faults() {
    run("mild-steal", "24", "handover-cpu");
}

#[test]
fn a_sick_leader_costs_only_time_although_one_tiny_entry_is_in_flight() {
    run("one-in-flight", "10", "full-entry");
}

#[test]
fn an_overloaded_hub_serves_at_its_limit_fairly_and_without_a_storm() {
    run("overload", "16", "OverloadedDirectly OverloadedByRelay Kill Shed");
}

#[test]
fn a_backlog_after_a_blackout_starts_no_storm_of_retries() {
    run("backlog", "8", "PowerLoss Shed waited-for-start");
}

#[test]
#[ignore = "known bug: journal/bugs/relays/backlog-short-of-turns.md"]
fn a_hub_that_is_short_of_turns_works_off_a_backlog_at_full_speed() {
    run("backlog-at-full-speed", "3", "");
}

#[test]
#[ignore = "known bug: journal/bugs/replicas/k15-no-room-after-a-failure.md"]
fn a_failover_ends_although_the_load_needed_every_replica() {
    run("no-room", "2", "");
}

/// The story checks these first, and the promise that it cannot keep last.
#[test]
fn replicas_that_lack_room_for_a_failure_serve_at_their_limit_and_starve_nobody() {
    let (passed, printed) = sim(&["run", "1", "--story", "no-room"]);
    assert!(passed || printed.starts_with("seed 0: outage: "), "{printed}");
}

#[test]
fn a_failover_costs_less_than_ten_seconds_although_disks_are_slow() {
    run("slow-disks", "24", "SlowDisk Kill");
}

#[test]
#[ignore = "known bug: journal/bugs/replicas/syncs-of-two-seconds.md"]
fn every_answer_comes_within_ten_seconds_although_syncs_take_two() {
    run("slower-disks", "24", "SlowDisk Kill");
}

/// A change to the simulated code changes what a seed does. If one of these then passes, look for another.
fn run_one(story: &str, seed: &str) {
    let (passed, printed) = sim(&["run", "1", "--from", seed, "--story", story]);
    assert!(passed, "{printed}");
}

#[test]
fn distant_replicas_answer_within_ten_seconds_of_the_last_fault() {
    run_one("distant-amnesia", "7000008");
}

#[test]
fn an_established_provider_waits_at_most_a_second_in_an_overload_with_a_failover() {
    run_one("overload", "7000011");
}

#[test]
fn a_split_that_also_divides_the_relays_costs_less_than_ten_seconds() {
    run("split", "24", "Split SentByRelay SentDirectly");
}

/// The report holds a hash of every byte that crossed the network, and of when it did.
#[test]
fn a_seed_repeats_exactly() {
    let replay = |seed: u64| sim(&["replay", &seed.to_string()]).1;
    let reports: Vec<String> = (0..8).map(replay).collect();
    assert_eq!(reports, (0..8).map(replay).collect::<Vec<_>>());
    assert!(reports[0].contains("fingerprint") && reports[0] != reports[1]);
}
