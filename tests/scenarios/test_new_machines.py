"""Groups on machines that have no record of their folders: a founding, a move, and a mistaken restore."""

import shutil
import signal

from fleet import VALIDATORS, until, within
from test_replaced_disks import HUB, adopt, awaits_operator, data, records, restart
from test_restored_machines import lose_memory

REPLICAS = ["ledger-0", *HUB]


def change_machine(fleet, node, copy=None):
    for record in records(fleet, node):
        record.unlink()
        record.with_suffix(".folder").unlink()
    if copy:
        shutil.rmtree(data(fleet, node))
        shutil.copytree(fleet.folder / f"{node}-{copy}", data(fleet, node))


def launch_elsewhere(fleet):
    """Launches on other machines than the one that wrote the folders, and keeps copies of those."""
    start_folders, ledgers_records = fleet.start_folders, {}

    def deploy(folders):
        ledgers_records.update({it: it.read_bytes() for it in records(fleet, "ledger-0")})
        for node in REPLICAS:
            shutil.copytree(data(fleet, node), fleet.folder / f"{node}-founding")
            assert records(fleet, node)
            change_machine(fleet, node)
        start_folders(folders)

    fleet.start_folders = deploy
    fleet.launch(replicas=3, fixed_id=True)
    fleet.accept(10)
    return ledgers_records


def test_founding_folders_serve_on_other_machines_only_once(fleet):
    launch_elsewhere(fleet)
    fleet.kill("ledger-0")
    shutil.copytree(data(fleet, "ledger-0"), fleet.folder / "ledger-0-newest")
    change_machine(fleet, "ledger-0", "founding")
    fleet.start("ledger-0")
    assert within(30, lambda: awaits_operator(fleet, ["ledger-0"]))

    fleet.kill("ledger-0")
    change_machine(fleet, "ledger-0", "newest")
    fleet.start("ledger-0")
    adopt(fleet, "ledger-0")
    fleet.accept(5)

    fleet.kill(*HUB)
    for node in HUB:
        change_machine(fleet, node, "founding")
    fleet.start(*HUB)
    assert within(30, lambda: awaits_operator(fleet, HUB))


def test_a_hub_that_is_restored_onto_other_machines_stops_and_says_why(fleet):
    fleet.launch(replicas=3)
    fleet.accept(10)
    fleet.kill(*VALIDATORS)  # So that no root shows the copies to be old.
    for node in HUB:
        restart(fleet, node, lambda node=node: shutil.copytree(data(fleet, node), fleet.folder / f"{node}-backup"))
    fleet.accept(90)
    fleet.kill(*HUB)
    for node in HUB:
        change_machine(fleet, node, "backup")
    fleet.start(*HUB)
    assert within(30, lambda: awaits_operator(fleet, HUB))
    assert [fleet.metrics(node)["awaits_operator"] for node in HUB] == [1, 1, 1]
    assert "waits for its operator" in fleet.run("status").out


def test_replicas_with_empty_disks_say_that_the_majority_is_lost(fleet):
    fleet.launch(replicas=3)
    until("the hub", lambda: all(map(fleet.is_ready, HUB)))
    fleet.kill(*HUB[1:])
    for node in HUB[1:]:
        shutil.rmtree(data(fleet, node))
    fleet.start(*HUB[1:])
    assert within(30, lambda: awaits_operator(fleet, HUB[1:]))


def test_a_mistaken_founding_does_not_spoil_the_real_disk(fleet):
    fleet.launch()
    fleet.accept(10)
    fleet.kill("hub0-0")
    real = data(fleet, "hub0-0").rename(fleet.folder / "unmounted")
    fleet.do("hub found out/hub0-0/node.toml")
    shutil.rmtree(data(fleet, "hub0-0"))
    real.rename(data(fleet, "hub0-0"))
    fleet.start("hub0-0")
    assert within(30, lambda: fleet.is_ready("hub0-0"))
    assert int(fleet.spent()) == 10


def test_a_ledger_that_has_run_elsewhere_is_not_founded_where_its_folders_were_written(fleet, trigger):
    """Trigger: the second start is on the machine that wrote the folders. Else it is on a new one."""
    at_founding = launch_elsewhere(fleet)
    fleet.kill("ledger-0")
    change_machine(fleet, "ledger-0", "founding")
    for record, content in at_founding.items() if trigger else ():
        record.write_bytes(content)
    fleet.start("ledger-0")
    until("the ledger to decide", lambda: fleet.is_ready("ledger-0") or awaits_operator(fleet, ["ledger-0"]))
    assert not fleet.is_ready("ledger-0")


def test_a_founding_folder_serves_although_a_second_was_drafted_with_its_keys(fleet):
    """A resumed `solana deploy` drafts every folder again, and keeps the first."""
    start_folders = fleet.start_folders

    def draft_again(folders):
        first = data(fleet, "hub0-0").rename(fleet.folder / "first")
        fleet.do("hub found out/hub0-0/node.toml")
        shutil.rmtree(data(fleet, "hub0-0"))
        first.rename(data(fleet, "hub0-0"))
        start_folders(folders)

    fleet.start_folders = draft_again
    fleet.launch(fixed_id=True)
    fleet.accept(10)
    assert int(fleet.spent()) == 10


def test_founding_folders_of_yesterday_found_a_ledger_only_at_an_operators_word(fleet):
    start_folders = fleet.start_folders

    def start_a_day_later(folders):
        (date,) = data(fleet, "ledger-0").glob("founded-*")
        date.rename(date.with_name(f"founded-{int(date.name.partition('-')[2]) - 25 * 3_600_000}"))
        start_folders(folders)
        until("the ledger to decide", lambda: fleet.is_ready("ledger-0") or awaits_operator(fleet, ["ledger-0"]))
        assert not fleet.is_ready("ledger-0")
        assert within(30, lambda: "Run `fleet write` again" in fleet.log("ledger-0"))
        adopt(fleet, "ledger-0")

    fleet.start_folders = start_a_day_later
    fleet.launch(fixed_id=True)
    fleet.kill("ledger-0")
    lose_memory(fleet, ["ledger-0"])
    fleet.start("ledger-0")
    assert within(30, lambda: fleet.is_ready("ledger-0"))


def test_a_hub_that_waits_at_its_barrier_keeps_the_ledger_from_a_second_founding(fleet):
    start_folders, again = fleet.start_folders, ["ledger-0", "hub1-0", "hub1-1", "hub1-2"]

    def keep_copies(folders):
        for node in again:
            shutil.copytree(data(fleet, node), fleet.folder / f"{node}-founding")
        start_folders(folders)

    fleet.start_folders = keep_copies
    fleet.launch(hubs=2, replicas=3, fixed_id=True)
    fleet.accept(10)
    fleet.kill(*again, *HUB)
    lose_memory(fleet, HUB)
    fleet.start(*HUB[:2])
    until("hub 0", lambda: all("restart barrier" in fleet.look(node, "/readyz")[1] for node in HUB[:2]))
    for node in again:
        change_machine(fleet, node, "founding")
    fleet.start(*again)
    until("hub 1", lambda: "waits for the founding" in fleet.look("hub1-0", "/readyz")[1] or fleet.is_ready("ledger-0"))
    assert not within(3, lambda: fleet.is_ready("ledger-0"))
    fleet.start(HUB[2])
    assert within(30, lambda: awaits_operator(fleet, ["ledger-0"]))


def test_a_new_fleet_starts_while_one_of_its_hubs_lacks_a_replica(fleet):
    start_folders, partial = fleet.start_folders, ["hub1-0", "hub1-1"]

    def start_all_but_one(folders):
        for node in [*REPLICAS, *partial]:
            change_machine(fleet, node)
        start_folders([f"out/{node}" for node in partial])
        until("hub 1", lambda: all("restart barrier" in fleet.look(node, "/readyz")[1] for node in partial))
        start_folders([folder for folder in folders if "hub1" not in folder])
        assert within(60, lambda: all(map(fleet.is_ready, REPLICAS)))
        start_folders(["out/hub1-2"])

    fleet.start_folders = start_all_but_one
    fleet.launch(hubs=2, replicas=3, fixed_id=True)
    assert within(60, lambda: all(map(fleet.is_ready, partial)))


def test_dev_carries_on_in_a_folder_from_another_machine(fleet):
    for name in "first", "second":
        fleet.spawn(name, "dev --folder out --hubs 1")
        is_ready = within(60, lambda name=name: "Ctrl-C stops it" in fleet.log(name))
        fleet.kill(name, how=signal.SIGTERM)
        assert is_ready, fleet.log(name)
        for folder in fleet.folder.glob("out/*/data"):
            change_machine(fleet, folder.parent.name)
