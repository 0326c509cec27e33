//! `meterline bench` on real processes. Only the promised 10 s depend on how fast they are.

use std::process::{Command, Output};

use serde_json::Value;

fn bench(file: &str, more: &[&str]) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_meterline"));
    let workloads = concat!(env!("CARGO_MANIFEST_DIR"), "/../../workloads");
    let seed = std::env::var("METERLINE_BENCH_SEED").map(|seed| format!("--seed={seed}"));
    command.current_dir(workloads).args(["bench", file]).args(seed).args(more).output().unwrap()
}

fn settles_exactly(file: &str) -> Value {
    settles_exactly_with(file, &[])
}

fn settles_exactly_with(file: &str, options: &[&str]) -> Value {
    let folder = tempfile::tempdir().unwrap();
    let json = folder.path().join("report.json");
    let paths = [&json, folder.path()].map(|path| path.to_str().unwrap());
    let options = [&["--json", paths[0], "--data", paths[1]], options].concat();
    let Output { status, stdout, stderr } = bench(file, &options);
    let said = String::from_utf8([stderr, stdout].concat()).unwrap();
    assert!(status.success(), "{said}");
    let report: Value = serde_json::from_slice(&std::fs::read(json).unwrap()).unwrap();
    assert_eq!(report["violations"], Value::Array(Vec::new()), "{said}");
    assert_eq!(report["unserved"], 0, "{said}");
    assert_eq!(report["receipted"], report["paid"], "{said}");
    assert!(report["paid"].as_u64() > Some(0) && report["roots_recomputed"].as_u64() > Some(1));
    assert_eq!(folder.path().read_dir().unwrap().count(), 1, "the nodes' folder is removed");
    report
}

#[test]
fn the_smoke_workload_keeps_every_promise() {
    let streams = &settles_exactly("smoke.toml")["streams"];
    assert!(streams["crowd"]["bad"].as_u64() > Some(0));
    assert!(streams["short"]["unfunded"].as_u64() > Some(0));
}

#[test]
fn so_does_one_with_the_formats_other_keys() {
    assert!(settles_exactly("corners.toml")["leaves_max"].as_u64() > Some(900));
}

#[test]
fn uneven_hubs_with_distant_replicas_report_both() {
    let report = settles_exactly("uneven.toml");
    let figure = |pointer: &str| report.pointer(pointer).and_then(Value::as_f64).expect(pointer);
    assert!(figure("/shape/round_trip_ms") >= 20.0 && figure("/wait_ms/p50") >= 20.0, "{report}");
    assert!(figure("/hubs/0/bad") > 2.0 * figure("/hubs/1/bad"), "{report}");
    // Each of two followers gets every voucher, whose signature alone has 64 bytes.
    assert!(figure("/replication_bytes_per_receipt") > 128.0, "{report}");
    assert!(figure("/busiest_replica_bytes_per_receipt") > 128.0 / 3.0, "{report}");
    if cfg!(target_os = "linux") {
        assert!(figure("/operator_cpu_us_per_receipt") > figure("/cpu_us_per_receipt"), "{report}");
    }
}

#[test]
fn priced_senders_in_several_processes_have_sockets_of_their_own() {
    // There are 24 shared senders and 2 dedicated ones, and two hubs.
    for (relays, sockets) in [(0, 52), (2, 26)] {
        let options = ["--generators", "3", "--relays", &relays.to_string()];
        let report = settles_exactly_with("priced.toml", &options);
        let shape = &report["shape"];
        assert_eq!((&shape["senders"], &shape["relays"]), (&26.into(), &relays.into()), "{shape}");
        assert!((0.8..0.95).contains(&shape["priced_share"].as_f64().unwrap()), "{shape}");
        assert!(report["streams"]["short"]["unfunded"].as_u64() > Some(0));
        for hub in 0..2 {
            assert!(report["hubs"][hub]["receipts_per_s"].as_f64() > Some(0.0));
        }
        assert!(report["machine"]["sync_ms"]["max"].is_f64());
        if cfg!(target_os = "linux") {
            assert_eq!(shape["client_sockets"], sockets);
            assert!(report["processes"]["generator-2"]["rss_gib"].as_f64() > Some(0.0));
            assert!(report["disk_bytes_per_receipt"].is_f64());
        }
    }
}

#[test]
fn real_watchers_check_roots_and_their_caps_hold_vouchers_back() {
    let report = settles_exactly_with("capped.toml", &["--generators", "2"]);
    assert_eq!(report["shape"]["watchers"], 6);
    assert!(report["watcher_lag_s_max"].as_f64() > Some(0.0), "{report}");
    // Providers are offered over two caps in 2.5 s, and so need two roots, whose seals are 4 s apart.
    assert!(report["wait_ms"]["max"].as_f64() > Some(500.0), "{report}");
}

#[test]
fn a_large_provider_at_a_new_hub_does_not_wait_for_the_epochs_end() {
    let report = settles_exactly("new-hub.toml");
    assert!(report["wait_ms"]["max"].as_f64().unwrap() < 10_000.0, "{report}");
}

#[test]
#[ignore = "known bug: journal/bugs/stores/very-large-provider-waits-at-its-cap.md"]
fn a_provider_that_takes_its_first_cap_each_second_waits_under_10_s() {
    let report = settles_exactly_with("new-hub.toml", &["--scale", "8"]);
    assert!(report["wait_ms"]["max"].as_f64().unwrap() < 10_000.0, "{report}");
}

#[test]
fn a_wrong_request_fails_and_says_why() {
    for (file, more, why) in [
        ("nowhere.toml", &[][..], "cannot read the workload nowhere.toml"),
        ("README.md", &[], "README.md is not a valid workload"),
        ("smoke.toml", &["--scale", "0"], "the scale must be above 0"),
        ("smoke.toml", &["--json", "no/where.json"], "cannot write no/where.json"),
    ] {
        let Output { status, stderr, .. } = bench(file, more);
        assert!(!status.success() && String::from_utf8(stderr).unwrap().contains(why), "{why}");
    }
}

/// Every voucher is served in the end, and within 10 s while its hub has a sound majority.
mod faults {
    fn survives(name: &str, faults: usize) {
        let report = super::settles_exactly(&format!("faults/{name}.toml"));
        let rows = report["faults"].as_array().unwrap();
        assert_eq!(rows.len(), faults);
        for row in rows {
            assert!(row["rejoin_s"].is_number(), "a node never served again: {row}");
        }
    }

    #[test]
    fn every_action_on_a_hub_of_three() {
        survives("three", 10);
    }

    #[test]
    fn every_action_on_a_hub_of_five() {
        survives("five", 10);
    }

    #[test]
    fn leaders_that_stay_sick_for_longer_than_the_promise() {
        survives("sick", 8);
    }

    #[test]
    fn every_action_on_the_ledger() {
        survives("ledger", 9);
    }

    #[test]
    fn every_action_on_the_validators() {
        survives("validators", 14);
    }

    #[test]
    fn every_action_on_the_relays() {
        let report = super::settles_exactly_with("faults/relays.toml", &["--relays", "3"]);
        assert_eq!(report["faults"].as_array().unwrap().len(), 15);
        assert!(report["reconnections"].as_u64() > Some(0), "no sender felt a fault");
    }

    #[test]
    fn a_follower_that_wakes_with_copies_of_refused_vouchers() {
        survives("late-copies", 1);
    }

    #[test]
    fn a_relay_that_returns_with_copies_of_refused_vouchers() {
        let report =
            super::settles_exactly_with("faults/late-copies-relay.toml", &["--relays", "2"]);
        assert!(report["streams"]["short"]["unfunded"].as_u64() > Some(0));
    }

    #[test]
    fn three_silent_relays_and_two_silent_replicas() {
        super::settles_exactly_with("faults/silent-zone.toml", &["--relays", "4"]);
    }

    #[test]
    fn a_payer_that_is_held_back_while_its_hub_is_away() {
        super::settles_exactly_with("faults/held-in-outage.toml", &["--relays", "2"]);
    }

    #[test]
    fn replays_that_outlast_a_top_up() {
        super::settles_exactly_with("faults/replayed-after-top-up.toml", &["--relays", "0"]);
    }

    #[test]
    #[ignore = "known bug: journal/bugs/relays/k16-outage-longer-than-the-queue.md"]
    fn a_loss_of_power_that_outlasts_a_senders_queue() {
        survives("long-blackout", 1);
    }

    #[test]
    fn a_loss_of_power_on_every_replica() {
        survives("blackout", 5);
    }

    #[test]
    fn a_loss_of_power_on_a_hub_of_one() {
        survives("alone", 3);
    }

    #[test]
    fn restarts_while_one_of_three_is_down() {
        let report = super::settles_exactly("faults/restart.toml");
        // To wait for the replica that is down would take 19 s.
        let outage = report["outage_s_max"].as_f64();
        assert!(outage.is_some_and(|seconds| seconds <= 10.0), "{report}");
    }

    #[test]
    fn faults_on_top_of_faults() {
        let report = super::settles_exactly("faults/overlap.toml");
        let rows = report["faults"].as_array().unwrap();
        // Four of the faults strike both hubs, and their rows name each.
        let groups = rows.iter().flat_map(|row| row["what"].as_str().unwrap().split(", "));
        assert_eq!((rows.len(), groups.count()), (13, 17));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_shop_keeps_every_promise_while_its_hub_is_paused_and_its_gateway_killed() {
    let json = tempfile::NamedTempFile::new().unwrap();
    let Output { status, stdout, stderr } =
        bench("shop-smoke.toml", &["--json", json.path().to_str().unwrap()]);
    let said = String::from_utf8([stderr, stdout].concat()).unwrap();
    assert!(status.success(), "{said}");
    let report: Value = serde_json::from_reader(json).unwrap();
    assert!(report["calls_checked"].as_u64() > Some(20), "{said}");
    assert!(report["receipted"].as_u64() > Some(200), "{said}");
    assert_eq!(report["loads"][0]["faults"].as_array().unwrap().len(), 2);
}
