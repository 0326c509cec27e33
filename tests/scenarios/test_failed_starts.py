"""A wrong setting or a shortage ends no more of a hub than it must."""

import resource
import shutil
import signal
import socket
from contextlib import suppress
from pathlib import Path

from addresses import parse
from file_systems import preloading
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


def test_starts_that_fail_after_the_log_is_open_do_not_each_add_a_file(fleet, trigger):
    """Trigger: a setting that only the log shows to be wrong. Else one that is wrong by itself."""
    fleet.launch()
    fleet.kill("hub0-0")
    file = fleet.folder / "out/hub0-0/node.toml"
    file.write_text(file.read_text().replace("epoch_ms = 500", f"epoch_ms = {3600000 * trigger}"))
    assert log_files_added_by_starts(fleet, "`epoch_ms` must be") <= 1


def test_starts_with_a_wrong_hot_key_add_no_log_file(fleet):
    fleet.launch()
    until("the key's note", lambda: list(data(fleet, "hub0-0").glob("hot-key-*")))
    fleet.kill("hub0-0")
    shutil.copy(fleet.folder / "other.key", fleet.folder / "out/hub0-0/hub.key")
    assert log_files_added_by_starts(fleet, "`key_file` holds") == 0


def test_starts_that_fail_after_the_log_is_open_do_not_each_cost_later_starts_a_descriptor(fleet):
    fleet.launch()
    fleet.accept(10)
    file, held = fleet.folder / "out/hub0-0/node.toml", []
    for _ in range(2):
        fleet.kill("hub0-0")
        sound = file.read_text()
        lengthen_epochs(file)
        for _ in range(20):
            require("`epoch_ms` must be" in fleet.run(RUN).err, "a failed start")
            for note in data(fleet, "hub0-0").glob("lease-ms-*"):  # So that each start opens the log.
                note.unlink()
        file.write_text(sound)
        fleet.start("hub0-0")
        fleet.accept(5)
        descriptors = Path(f"/proc/{fleet.processes['hub0-0'].pid}/fd").iterdir()
        held.append(sum("/data/log-" in target_of(it) for it in descriptors))
    assert held[1] <= held[0] + 2
    assert int(fleet.spent()) == 20


def target_of(descriptor):
    with suppress(FileNotFoundError):
        return str(descriptor.readlink())
    return ""


def test_a_follower_refuses_a_wrong_hot_key(fleet):
    fleet.launch(replicas=3)
    until("the hub", lambda: all(map(fleet.is_ready, HUB)))
    fleet.kill("hub0-0", how=signal.SIGTERM)
    fleet.accept(10)
    shutil.copy(fleet.folder / "other.key", fleet.folder / "out/hub0-0/hub.key")
    fleet.start("hub0-0")
    assert within(30, lambda: "`key_file` holds" in fleet.log("hub0-0"))


def move_a_validator(fleet):
    """The hub then starts a thread."""
    (key,) = (fleet.folder / "out/validator-0").glob("*.key")
    fleet.do(f"validator register --hubs {fleet.validators[0]['hubs']} --proofs {fleet.address()} --key {key}")


def test_a_hub_that_is_refused_a_thread_outlasts_the_shortage(fleet):
    fleet.launch()
    shortage = fleet.folder / "shortage"
    env = preloading(Path(__file__).with_name("no_threads.c"), fleet.folder) | {"NO_THREADS": str(shortage)}
    fleet.kill("hub0-0")
    hub = fleet.spawn("hub0-0", RUN, env=env)
    fleet.accept(10)
    shortage.touch()
    move_a_validator(fleet)
    until("a new thread", lambda: "a new thread waits" in fleet.log("hub0-0") or hub.poll() is not None)
    assert not within(1, lambda: hub.poll() is not None)
    shortage.unlink()
    fleet.accept(5)
    fleet.claim()


def test_a_hub_that_starts_a_thread_without_descriptors_outlasts_the_shortage(fleet):
    fleet.launch()
    fleet.accept(10)
    hub = fleet.processes["hub0-0"]
    usual = resource.prlimit(hub.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(hub.pid, resource.RLIMIT_NOFILE, (16, usual[1]))
    move_a_validator(fleet)
    until("a new thread", lambda: "a few descriptors" in fleet.log("hub0-0"))
    assert not within(1, lambda: hub.poll() is not None)
    resource.prlimit(hub.pid, resource.RLIMIT_NOFILE, usual)
    fleet.accept(5)
    fleet.claim()
