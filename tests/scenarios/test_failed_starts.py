"""A wrong setting or a shortage ends no more of a hub than it must."""

import resource
import signal
import socket

import pytest

from addresses import parse
from fleet import require, until, within
from test_replaced_disks import HUB, data

RUN = "hub run out/hub0-0/node.toml"


def lengthen_epochs(file):
    require("epoch_ms = 500" in file.read_text(), file)
    file.write_text(file.read_text().replace("epoch_ms = 500", "epoch_ms = 3600000"))


def log_files_added_by_starts(fleet, complaint):
    before = len(list(data(fleet, "hub0-0").glob("log-*")))
    for _ in range(3):
        require(complaint in fleet.run(RUN).err, complaint)
    return len(list(data(fleet, "hub0-0").glob("log-*"))) - before


def test_an_epoch_that_outlasts_half_the_lease_is_refused_by_a_follower_and_in_a_fleet_file(fleet):
    fleet.launch(replicas=3)
    until("the hub", lambda: all(map(fleet.is_ready, HUB)))
    fleet.kill("hub0-0", how=signal.SIGTERM)
    fleet.accept(10)
    lengthen_epochs(fleet.folder / "out/hub0-0/node.toml")
    fleet.start("hub0-0")
    assert within(30, lambda: "`epoch_ms` must be at most" in fleet.log("hub0-0"))
    lengthen_epochs(fleet.folder / "fleet.toml")
    assert "epoch_ms must be at most" in fleet.run("fleet write fleet.toml again").err


def test_starts_that_fail_for_a_taken_port_add_no_log_file(fleet):
    fleet.launch()
    fleet.kill("hub0-0")
    with socket.create_server(parse(fleet.hubs[0][0][0]["clients"])):
        assert log_files_added_by_starts(fleet, "cannot listen") == 0


@pytest.mark.xfail(reason="known bug: journal/bug-new-failed-starts-pile-up-log-files.md")
def test_starts_that_fail_after_the_log_is_open_do_not_each_add_a_file(fleet, trigger):
    """Trigger: a setting that only the log shows to be wrong. Else one that is wrong by itself."""
    fleet.launch()
    fleet.kill("hub0-0")
    file = fleet.folder / "out/hub0-0/node.toml"
    file.write_text(file.read_text().replace("epoch_ms = 500", f"epoch_ms = {3600000 * trigger}"))
    assert log_files_added_by_starts(fleet, "`epoch_ms` must be") <= 1


def test_a_hub_that_starts_a_thread_without_descriptors_outlasts_the_shortage(fleet):
    fleet.launch()
    fleet.accept(10)
    hub = fleet.processes["hub0-0"]
    usual = resource.prlimit(hub.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(hub.pid, resource.RLIMIT_NOFILE, (16, usual[1]))
    (key,) = (fleet.folder / "out/validator-0").glob("*.key")
    fleet.do(f"validator register --hubs {fleet.validators[0]['hubs']} --proofs {fleet.address()} --key {key}")
    until("a new thread", lambda: "a few descriptors" in fleet.log("hub0-0"))
    assert not within(1, lambda: hub.poll() is not None)
    resource.prlimit(hub.pid, resource.RLIMIT_NOFILE, usual)
    fleet.accept(5)
    fleet.claim()
