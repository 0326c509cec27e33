"""What a machine's own services do to the processes that run on it."""

import shutil
import signal
import time

from disks import records_of
from fleet import require, until, within


def test_a_replica_whose_records_are_removed_still_restarts_with_one_peer_down(fleet, trigger):
    """Trigger: its records are removed while it runs, as systemd does at a logout and when it cleans."""
    fleet.launch(replicas=3)
    until("the replica", lambda: fleet.is_ready("hub0-1") and fleet.is_ready("hub0-2"))
    records = [it for place in ("/dev/shm", "/var/tmp") for it in records_of(fleet.folder / "out/hub0-1/data", place)]
    require(len(records) == 2, records)
    if trigger:
        for record in records:
            record.with_suffix(".folder").unlink()
            record.unlink()
        assert within(10, lambda: fleet.log("hub0-1").count("has been made again") == 2)
    fleet.accept(10)
    fleet.kill("hub0-0", "hub0-1")
    fleet.start("hub0-1")
    assert within(30, lambda: fleet.is_ready("hub0-1")), fleet.look("hub0-1", "/readyz")
    fleet.accept(5)
    assert int(fleet.spent()) == 15


def test_a_service_outlasts_sighup(fleet, trigger):
    """Trigger: each kind of node gets SIGHUP, as from a script that rotates logs."""
    fleet.launch(relays=1)
    nodes = {"hub0-0": "hub", "ledger-0": "ledger", "validator-0": "validator", "relay-0": "relay"}
    for node, kind in nodes.items():
        fleet.kill(node)
        line = f"{kind} run {fleet.folders[node]}/node.toml --http {fleet.monitor(node)}"
        fleet.spawn(node, line, start_new_session=True)
    until("the nodes", lambda: all(map(fleet.is_ready, nodes)))
    if trigger:
        fleet.kill(*nodes, how=signal.SIGHUP)
    assert not within(2, lambda: [node for node in nodes if fleet.processes[node].poll() is not None])
    fleet.accept(10)


def test_a_hub_tells_what_its_alerts_need_to_know_of_its_machine_and_the_ledger(fleet):
    began = time.time()
    fleet.launch("lease_s = 90")
    height = fleet.height()
    assert within(30, lambda: fleet.metrics("hub0-0")["hub_ledger_height"] > height)
    metrics = fleet.metrics("hub0-0")
    assert (metrics["ready"], metrics["hub_lease_seconds"], metrics["hub_epoch_length_seconds"]) == (1, 90, 0.5)
    assert metrics[f'build_info{{version="{fleet.do("--version").split()[1]}"}}'] == 1
    for part, version in (line.split(": ") for line in fleet.do("--version").splitlines()[1:]):
        assert metrics[f'version_info{{part="{part}",version="{version}"}}'] == 1
    assert began <= metrics["start_time_seconds"] <= time.time()
    assert 2**20 < metrics["memory_resident_bytes"] < 2**30 <= metrics["memory_limit_bytes"]
    assert 0 < metrics["disk_free_bytes"] < metrics["disk_size_bytes"] == shutil.disk_usage(fleet.folder).total
