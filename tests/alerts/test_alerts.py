"""Each case changes some series of a healthy fleet, and names exactly the alerts that fire 20 minutes later.

Values are in promtool's notation: `a+bxN` starts at a, and grows by b at each of N scrapes. tests/interop checks
that real processes export every metric that a rule names.
"""

import json
import subprocess
from pathlib import Path

import pytest
import yaml

RULES = [str(Path(__file__).resolve().parents[2] / "deploy" / it) for it in ("alerts.yml", "provider-alerts.yml")]
#: The date, with a scrape every 10 s.
NOW = "0+10x120"
HEIGHT = "100+5x120"
STUCK = 100

PROCESS = {
    "up": 1,
    "start_time_seconds": 1,
    "cores": 4,
    "cpu_seconds_total": "0+10x120",
    "cpu_throttled_seconds_total": 0,
    "memory_resident_bytes": 50,
    "memory_limit_bytes": 100,
    "disk_free_bytes": 50,
    "disk_size_bytes": 100,
}
CONNECTIONS = 'listener_connections{port="public",class="established"}'
NODE = PROCESS | {CONNECTIONS: 50, 'listener_reserved_connections{port="public",class="established"}': 100}
REPLICA = NODE | {"serving": 1, "leading": 0, "awaited_replicas": 0, "awaits_operator": 0}
HUB = REPLICA | {
    "hub_spare_replicas": 1,
    "hub_frozen": 0,
    "hub_retirement": 0,
    "hub_foreign_root": 0,
    "hub_seal_timestamp_seconds": NOW,
    "hub_unposted_seal_timestamp_seconds": 0,
    "hub_epoch_length_seconds": 30,
    "hub_lease_seconds": 600,
    "hub_ledger_height": HEIGHT,
    "hub_next_block": HEIGHT,
    'hub_validator_state{validator="a"}': 3,
    "hub_pairs": 50,
    "hub_pair_limit": 100,
    "hub_fee_balance": 30_000_000,
    "hub_root_fee": 1000,
    'hub_wait_seconds_bucket{le="0.01"}': "0+100x120",
    'hub_wait_seconds_bucket{le="1"}': "0+100x120",
    'hub_wait_seconds_bucket{le="+Inf"}': "0+100x120",
}
LEDGER = REPLICA | {"ledger_height": HEIGHT, "ledger_block_timestamp_seconds": NOW, 'ledger_queued{class="claims"}': 9}
VALIDATOR = NODE | {"validator_healthy": 1, 'validator_false_roots_total{hub="0"}': 0}
PENDING = 'till_payments_total{outcome="settlement_pending"}'
GATE = PROCESS | {
    PENDING: 0,
    "till_undecided": 3,
    "till_recovering": 0,
    'till_blocked{hub="0"}': 0,
    'till_hub_ended{hub="0"}': 0,
    "till_store_down": 0,
    'till_exposed{hub="0"}': 50,
    'till_cap{hub="0"}': 100,
    "till_fee_balance": 2_000_000,
    "till_lacks_fees": 0,
    "till_refunds_at_ceiling": 0,
    "till_refunds_unfunded": 0,
    "till_refunds_unsigned": 0,
    'till_wait_seconds_bucket{le="0.1"}': "0+100x120",
    'till_wait_seconds_bucket{le="1"}': "0+100x120",
    'till_wait_seconds_bucket{le="+Inf"}': "0+100x120",
    "gate_upstream_failures_total": 0,
}
ENDED = {'till_blocked{hub="0"}': 1, 'till_hub_ended{hub="0"}': 1}
GROUPS = {"hub0": HUB, "ledger": LEDGER, "validators": VALIDATOR, "relays": NODE | {"relay_healthy": 1}, "gate": GATE}
HEALTHY = {f"{group}-{index}": series for group, series in GROUPS.items() for index in range(3)}
HEALTHY["hub0-0"] = HUB | {"leading": 1}

DOWN, NOT_SCRAPED = {"up": 0}, None
NO_SEALS = {"hub_seal_timestamp_seconds": 900}
FROZEN = NO_SEALS | {"hub_frozen": 1, "hub_fee_balance": 0, "hub_pairs": 90, 'hub_validator_state{validator="a"}': 0}
CUT_OFF = {"hub_next_block": STUCK, "hub_ledger_height": STUCK}
LONG_EPOCHS = {
    "hub_epoch_length_seconds": 300,
    "hub_seal_timestamp_seconds": " ".join(f"{at}x29" for at in (20, 320, 620)) + " 920x30",
}

#: The changes by group or by instance, the alerts that page, and those that make a ticket.
CASES = {
    "healthy": ({}, "", ""),
    "only a hub is scraped": (dict.fromkeys(GROUPS.keys() - {"hub0"}, NOT_SCRAPED), "", ""),
    "only gates are scraped": (dict.fromkeys(GROUPS.keys() - {"gate"}, NOT_SCRAPED), "", ""),
    "epochs last half a lease": ({"hub0": LONG_EPOCHS}, "", ""),
    "a hub was retired": ({"hub0": FROZEN | {"hub_retirement": 3}}, "", ""),
    "an upgrade": ({"hub0": {"start_time_seconds": "1x60 600x60"}}, "", ""),
    "a replica is down": ({"hub0-1": DOWN}, "", "ReplicaDown"),
    "no spare replica": ({"hub0": {"hub_spare_replicas": 0}}, "HubHasNoSpareReplica", ""),
    "a replica keeps falling behind": ({"hub0": {"hub_spare_replicas": "0 1 " * 60 + "0"}}, "HubHasNoSpareReplica", ""),
    "a replica was restarted": ({"hub0": {"hub_spare_replicas": "1x110 0x3 1x5"}}, "", ""),
    "a hub is down": ({"hub0": DOWN}, "GroupNotServing", "ReplicaDown"),
    "a hub does not serve": ({"hub0": {"serving": 0}}, "GroupNotServing", "ReplicaNotServing"),
    "the restart barrier": ({"hub0-1": {"serving": 0, "awaited_replicas": 1}}, "", "ReplicaAtRestartGate"),
    "a lost majority": (
        {"hub0": {"serving": 0, "awaits_operator": 1}},
        "GroupAwaitsOperator GroupNotServing",
        "ReplicaNotServing",
    ),
    "a hub is frozen": ({"hub0": FROZEN}, "HubFrozen", ""),
    "a hub is frozen while it drains": ({"hub0": FROZEN | {"hub_retirement": 2}}, "HubFrozen", ""),
    "a foreign root": ({"hub0": {"hub_foreign_root": 1}}, "HubForeignRoot", ""),
    "a root is late": ({"hub0": {"hub_unposted_seal_timestamp_seconds": 1050}}, "HubRootLate", ""),
    "a validator refuses": ({"hub0": {'hub_validator_state{validator="a"}': 2}}, "", "HubValidatorNotReady"),
    "many pairs": ({"hub0": {"hub_pairs": 70}}, "", "HubFillingUp"),
    "many connections": ({"hub0": {CONNECTIONS: 90}}, "", "HubHasNoRoomForAFailure"),
    "much work": ({"hub0": {"cpu_seconds_total": "0+30x120"}}, "", "HubHasNoCpuForAFailure"),
    "few fees": ({"hub0": {"hub_fee_balance": 20_000_000}}, "HubLowOnFees", ""),
    "no seals": ({"hub0": NO_SEALS}, "HubLeaseRunningOut", ""),
    "no seals, and no ledger is scraped": ({"hub0": NO_SEALS, "ledger": NOT_SCRAPED}, "HubLeaseRunningOut", ""),
    "a hub lags, and no ledger is scraped": (
        {"hub0": {"hub_next_block": STUCK}, "ledger": NOT_SCRAPED},
        "HubBehindLedger",
        "",
    ),
    "a hub is cut off": ({"hub0": CUT_OFF}, "HubBehindLedger HubHearsOfNoBlocks", ""),
    "a hub is cut off, and no ledger is scraped": ({"hub0": CUT_OFF, "ledger": NOT_SCRAPED}, "HubHearsOfNoBlocks", ""),
    "a slow hub": ({"hub0": {'hub_wait_seconds_bucket{le="0.01"}': "0+90x120"}}, "", "HubSlow"),
    "no blocks": ({"ledger": {"ledger_block_timestamp_seconds": 1100}}, "LedgerStalled", ""),
    "a long queue": ({"ledger": {'ledger_queued{class="claims"}': 7000}}, "", "LedgerBacklog"),
    "a validator is down": ({"validators-1": DOWN}, "ValidatorDown", ""),
    "a validator is unready": ({"validators-1": {"validator_healthy": 0}}, "ValidatorUnhealthy", ""),
    "a false root": (
        {"validators": {'validator_false_roots_total{hub="0"}': "0x100 1x20"}},
        "ValidatorRefusedRoot",
        "",
    ),
    "a relay is unready": ({"relays-1": {"relay_healthy": 0}}, "", "RelayUnhealthy"),
    "a relay is full": ({"relays-1": {CONNECTIONS: 90}}, "", "RelayFillingUp"),
    "crashes": ({"hub0-1": {"start_time_seconds": "1x30 300x30 600x30 900x30"}}, "", "ProcessRestarting"),
    "a disk fills": ({"ledger": {"disk_free_bytes": 10}}, "", "DiskFillingUp"),
    "a disk is full": ({"gate": {"disk_free_bytes": 4}}, "DiskAlmostFull", "DiskFillingUp"),
    "little memory": ({"hub0": {"memory_resident_bytes": 90}}, "", "MemoryAlmostFull"),
    "a tight quota": ({"hub0": {"cpu_throttled_seconds_total": "0+2x120"}}, "", "CpuThrottled"),
    "a gate is down": ({"gate-1": DOWN}, "TillDown", ""),
    "one burst of undecided payments": ({"gate-1": {PENDING: "0x111 40x9"}}, "PaymentsUndecided", ""),
    "a lost answer": ({"gate-1": {"till_recovering": 1}}, "", "PaymentsStuck"),
    "a blocked hub": ({"gate": {'till_blocked{hub="0"}': 1}}, "HubBlocked", ""),
    "a hub has ended with a gate's receipts in no root": ({"gate": ENDED}, "HubBlocked", ""),
    "a hub has ended with all in its roots": ({"gate": ENDED | {'till_exposed{hub="0"}': 0}}, "", ""),
    "a gate has no store": ({"gate": {"till_store_down": 1}}, "StoreDown", ""),
    "a gate has few fees": ({"gate": {"till_fee_balance": 900_000}}, "FeeMoneyLow", ""),
    "a gate has no fee for another pair": ({"gate": {"till_lacks_fees": 1}}, "FeeMoneyLow", ""),
    "refunds are at the ceiling": ({"gate": {"till_refunds_at_ceiling": 5}}, "", "RefundsAtCeiling"),
    "the float is short": ({"gate": {"till_refunds_unfunded": 5}}, "", "RefundsUnfunded"),
    "somebody else refunds": ({"gate": {"till_refunds_unsigned": 5}}, "RefundsUnsigned", ""),
    "slow payments": ({"gate": {'till_wait_seconds_bucket{le="0.1"}': "0+90x120"}}, "", "PaymentsSlow"),
    "near the cap": ({"gate": {'till_exposed{hub="0"}': 90}}, "", "NearTheCap"),
    "the API fails": ({"gate": {"gate_upstream_failures_total": "0+2x120"}}, "ApiFailing", ""),
}


def scrapes(changes):
    for instance, healthy in HEALTHY.items():
        group = instance.rpartition("-")[0]
        change = changes.get(instance, changes.get(group, {}))
        if change is NOT_SCRAPED:
            continue
        job = "meterline-till" if group == "gate" else "meterline"
        for series, values in (DOWN if change is DOWN else healthy | change).items():
            assert series in healthy
            name, _, labels = series.removesuffix("}").partition("{")
            name = name if name == "up" else f"meterline_{name}"
            yield {
                "series": f'{name}{{job="{job}",group="{group}",instance="{instance}",{labels}}}',
                "values": values if isinstance(values, str) else f"{values}x120",
            }


@pytest.mark.parametrize("case", CASES)
def test_exactly_these_alerts_fire(case, tmp_path):
    changes, pages, tickets = CASES[case]
    firing = [
        {"labels": f'{{alertname="{name}",severity="{severity}"}}', "value": 1}
        for severity, names in (("page", pages), ("ticket", tickets))
        for name in names.split()
    ]
    query = 'group by (alertname, severity) (ALERTS{alertstate="firing"})'
    test = {
        "interval": "10s",
        "input_series": list(scrapes(changes)),
        "promql_expr_test": [{"expr": query, "eval_time": "20m", "exp_samples": firing}],
    }
    file = tmp_path / "case.yml"
    file.write_text(json.dumps({"rule_files": RULES, "evaluation_interval": "10s", "tests": [test]}))
    done = subprocess.run(["promtool", "test", "rules", file], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr


def test_every_alert_fires_in_some_case():
    groups = [group for file in RULES for group in yaml.safe_load(Path(file).read_text())["groups"]]
    fired = {name for _, pages, tickets in CASES.values() for name in f"{pages} {tickets}".split()}
    assert {rule["alert"] for group in groups for rule in group["rules"]} == fired
