"""The earlier release's benchmark pays, claims and checks every answer and root, while all nodes are upgraded."""

import json
import os
import random
import time

from fleet import VALIDATORS
from layout import PORTS, settings

PAIRS = int(os.environ.get("PAIRS", 2_000_000))
RATE = int(os.environ.get("RATE", 50_000))
HUBS = int(os.environ.get("HUBS", 2))
WORKLOAD = f"""
    name = "upgrade"
    hubs = {HUBS}
    replicas = 3
    providers = 4_000
    connections = 2_000
    resident_pairs = {PAIRS}
    epoch_s = 10
    warmup_s = 5
    duration_s = {100 + 3 * PAIRS // 1_000_000}
    claims = {{ share = 1.0, repeated = 0.05 }}

    [[stream]]
    name = "crowd"
    rate = {RATE}
    payers = 75_000
    payer_skew = 0.8
    providers_per_payer = 16
    provider_skew = 1.0
    amount = [1, 2_000]
    priced = true
    new_pairs = 0.002
    replayed = 0.005
    lowered = 0.002
    forged = 0.001
"""


def lay_out(fleet, run):
    def sites(role, count):
        return [fleet.site(*PORTS[role]) for _ in range(count)]

    text = settings(epoch_ms=10000, ledger=sites("ledger", 3), validators=sites("validator", len(VALIDATORS)))
    text += settings(relays=sites("relay", 2))
    for _ in range(HUBS):
        text += "[[hub]]\n" + settings(replicas=sites("hub", 3))
    (fleet.folder / "fleet.toml").write_text(text)
    (fleet.folder / "workload.toml").write_text(WORKLOAD)
    groups = ["ledger", *(f"hub{hub}" for hub in range(HUBS))]
    nodes = [f"{group}-{index}" for group in groups for index in range(3)] + [*VALIDATORS, "relay-0", "relay-1"]
    fleet.do(f"bench-part lay-out {run} --into out" + "".join(f" --node {node}" for node in nodes))
    fleet.start_folders(f"out/{node}" for node in nodes)


def test_no_voucher_is_lost_or_unserved_while_each_group_is_upgraded(fleet):
    run = f"workload.toml --fleet fleet.toml --seed {random.getrandbits(32)}"
    lay_out(fleet, run)
    start = int(time.time()) + 45 + HUBS * PAIRS // 250_000
    parts = {"load": "generate --share 0 --of 1", "settle": "settle"}
    for name, line in parts.items():
        fleet.spawn(name, f"bench-part {line} {run} --start {start} --out {name}.part")
    time.sleep(start + 10 - time.time())

    for group in fleet.groups():
        began = time.time()
        fleet.upgrade(group)
        print(f"{' '.join(group)}: ready again after {time.time() - began:.1f} s")
        time.sleep(3)
    upgraded_s = time.time() - start

    for name in parts:
        assert fleet.processes[name].wait() == 0, fleet.log(name)
    fleet.program = fleet.old_program
    merged = fleet.run(f"bench-part merge {run} --json report.json --parts load.part settle.part", seconds=900)
    print(merged.out)
    assert merged.code == 0, merged
    report = json.loads((fleet.folder / "report.json").read_text())
    assert upgraded_s < len(report["seconds"]), "the load ended before the upgrade"
    assert report["unserved"] == 0
    assert report["receipted"] == report["paid"]
    if PAIRS <= 2_000_000:
        assert report["wait_ms"]["max"] <= 10_000
