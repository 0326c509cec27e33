"""A group that was restored by mistake, beside a replica that kept running or a disk that is put back."""

import shutil
import signal

import pytest

from disks import records_of
from fleet import PORTS, VALIDATORS, until, within
from test_corroboration import LEDGER, reboot, serves
from test_replaced_disks import HUB, adopt, awaits_operator, data
from test_restored_machines import LONG_EPOCH_MS, has_stopped, is_comparing, lose_memory, snapshot

LEDGERS = [f"ledger-{index}" for index in range(3)]


def launch_three_ledgers(fleet):
    write_file = fleet.write_file

    def write_three_ledgers():
        fleet.ledger += [fleet.site(*PORTS["ledger"]) for _ in range(3 - len(fleet.ledger))]
        write_file()

    fleet.write_file = write_three_ledgers
    fleet.launch()


def transfer(fleet):
    fleet.do(f"transfer 90000 --to {fleet.keys['payee']} --key other.key")
    fleet.reach(fleet.height() + 3)


def keep_machine(fleet, node):
    """Returns a function that puts the stopped node's machine back as it is now."""
    lasting = {it: it.read_bytes() for it in records_of(data(fleet, node), "/var/tmp")}
    copy = shutil.copytree(data(fleet, node), fleet.folder / f"{node}-kept")

    def put_back():
        fleet.kill(node)
        shutil.rmtree(data(fleet, node))
        copy.rename(data(fleet, node))
        lose_memory(fleet, [node])
        for record, content in lasting.items():
            record.write_bytes(content)

    return put_back


def has_exited(fleet, node):
    return fleet.processes[node].poll() is not None


def has_decided(fleet, node):
    return awaits_operator(fleet, [node]) or fleet.is_ready(node)


@pytest.mark.parametrize("returned", [3, 2])
def test_the_newest_disks_of_a_restored_ledger_can_be_put_back_one_at_a_time(fleet, returned):
    launch_three_ledgers(fleet)
    restore = snapshot(fleet, LEDGERS)
    transfer(fleet)
    fleet.kill(*LEDGERS)
    newest = [keep_machine(fleet, node) for node in LEDGERS]
    restore()
    for _ in range(3):
        fleet.kill(*LEDGERS)
        fleet.start(*LEDGERS)
        until("the validators' objection", lambda: awaits_operator(fleet, LEDGERS))
    for node, put_back in zip(LEDGERS[:returned], newest, strict=False):
        put_back()
        fleet.start(node)
        until("its decision", lambda node=node: has_decided(fleet, node))
    assert within(60, lambda: all(map(fleet.is_ready, LEDGERS)))
    assert fleet.balance("payee") == 90000


@pytest.mark.parametrize("nodes", [LEDGER, LEDGERS], ids=["one", "three"])
def test_restored_machines_that_have_waited_take_the_newest_folders(fleet, nodes):
    launch_three_ledgers(fleet) if nodes == LEDGERS else fleet.launch()
    restore = snapshot(fleet, nodes)
    transfer(fleet)
    fleet.kill(*nodes)
    newest = {node: shutil.copytree(data(fleet, node), fleet.folder / f"{node}-kept") for node in nodes}
    restore()
    for _ in range(3):  # Each start adds a file to the old log.
        fleet.start(*nodes)
        until("the validators' objection", lambda: awaits_operator(fleet, nodes))
        fleet.kill(*nodes)
    for node, folder in newest.items():
        shutil.rmtree(data(fleet, node))
        folder.rename(data(fleet, node))
    fleet.start(*nodes)
    assert within(30, lambda: all(map(fleet.is_ready, nodes)))
    assert fleet.balance("payee") == 90000


@pytest.mark.parametrize("is_restored", [True, False])
def test_a_replica_that_kept_running_serves_only_if_its_rebooted_peers_were_not_restored(fleet, is_restored):
    fleet.launch(replicas=3)
    until("the hub", lambda: all(map(fleet.is_ready, HUB)))
    *peers, paused = HUB
    fleet.kill(paused, how=signal.SIGSTOP)
    restore = snapshot(fleet, peers)
    fleet.accept(90)
    fleet.claim()
    fleet.kill(*LEDGER, *peers)
    restore() if is_restored else lose_memory(fleet, peers)
    fleet.kill(paused, how=signal.SIGCONT)
    until("its loneliness", lambda: "has no leader" in fleet.look(paused, "/readyz")[1])
    until("its log", lambda: "phase=Away" in fleet.log(paused).rpartition("phase=Serving")[2])
    logged = len(fleet.log(paused))
    fleet.start(*peers)
    if is_restored:
        until("the validators' objection", lambda: awaits_operator(fleet, peers))
        assert not within(2, lambda: "phase=Serving" in fleet.log(paused)[logged:])
    else:
        assert within(30, lambda: all(map(fleet.is_ready, HUB)))


def test_the_validators_of_a_frozen_hub_hold_back_a_restored_ledger(fleet):
    fleet.launch()
    fleet.freeze()
    restore = snapshot(fleet, LEDGER)
    transfer(fleet)
    restore()
    fleet.start(*LEDGER)
    assert not serves(fleet, LEDGER)


def test_a_ledger_of_yesterday_is_not_taken_for_unfounded_after_power_cuts(fleet):
    launch_three_ledgers(fleet)
    until("the ledger", lambda: all(map(fleet.is_ready, LEDGERS)))
    fleet.kill(*fleet.processes)
    for node in LEDGERS:
        (date,) = data(fleet, node).glob("founded-*")
        date.rename(date.with_name("founded-0"))
    fleet.start(*VALIDATORS)
    for _ in range(10):
        lose_memory(fleet, LEDGERS)
        fleet.start(*LEDGERS)
        assert within(60, lambda: all(map(fleet.is_ready, LEDGERS)))
        fleet.kill(*LEDGERS)
    assert not any("over a day old" in fleet.log(node) for node in LEDGERS)


@pytest.mark.parametrize("late", [[], HUB[1:2]], ids=["together", "one after its peers were refused"])
def test_a_waiting_hub_does_not_go_on_from_only_one_of_its_newest_disks(fleet, late):
    fleet.launch(replicas=3)
    restore = snapshot(fleet, HUB)
    fleet.accept(90)
    fleet.claim()
    fleet.kill(*HUB, *LEDGER)
    first, *others = [keep_machine(fleet, node) for node in HUB]
    restore()
    fleet.start(*HUB)
    until("the validators' objection", lambda: awaits_operator(fleet, HUB))
    if late:
        reboot(fleet, late)
        until("its wait", lambda: awaits_operator(fleet, HUB))
    first()
    fleet.start(HUB[0], *LEDGER)
    assert within(30, lambda: awaits_operator(fleet, HUB))
    assert not within(3, lambda: any(map(fleet.is_ready, HUB)))
    for put_back in others:
        put_back()
    fleet.start(*HUB[1:])
    assert within(60, lambda: all(map(fleet.is_ready, HUB)))
    assert int(fleet.spent()) == 90


def restore_a_hub(fleet, state):
    """Returns the functions that put its newest machines back. Those have receipted 90."""
    fleet.launch(replicas=3, **({"epoch_ms": LONG_EPOCH_MS} if state == "serves" else {}))
    restore = snapshot(fleet, HUB)
    fleet.accept(90)
    fleet.reach(fleet.height() + 3) if state == "serves" else fleet.claim()
    fleet.kill(*HUB, *([*LEDGER, *VALIDATORS] if state == "asks" else []))
    newest = [keep_machine(fleet, node) for node in HUB]
    restore(unnoticed=state != "asks")
    has_settled = {
        "stopped": lambda: has_stopped(fleet, HUB),
        "asks": lambda: is_comparing(fleet, HUB),
        "serves": lambda: all(map(fleet.is_ready, HUB)),
    }
    for _ in range(3):  # Each election makes the old log seem later.
        fleet.kill(*HUB)
        for node in HUB:
            (fleet.folder / f"{node}.log").write_text("")
        fleet.start(*HUB)
        until("the restored hub", has_settled[state])
    return newest


def keeps_apart(fleet, node):
    return awaits_operator(fleet, [node]) and "hold different histories" in fleet.log(node)


@pytest.mark.parametrize("state", ["stopped", "asks", "serves"])
def test_the_newest_disks_of_a_restored_hub_can_be_put_back_one_at_a_time(fleet, state):
    for node, put_back in zip(HUB, restore_a_hub(fleet, state), strict=True):
        put_back()
        logged = len(fleet.log(node))
        fleet.start(node)

        def is_decided(node=node, logged=logged):
            has_joined = "leader=Some" in fleet.log(node)[logged:]
            return has_joined or awaits_operator(fleet, [node]) or is_comparing(fleet, [node])

        until("its decision", is_decided)
    if state == "asks":
        fleet.start(*LEDGER, *VALIDATORS)

    def has_ended():
        return has_stopped(fleet, HUB) or all(map(fleet.is_ready, HUB))

    until("a decision", lambda: has_ended() or "that this group lacks" in fleet.log(HUB[2]))
    if state != "asks" and not has_ended():  # The restored hub has left its own anchor.
        adopt(fleet, HUB[2])
    until("a decision", has_ended)
    assert not has_stopped(fleet, HUB)
    assert int(fleet.spent()) == 90


def test_a_disk_of_another_history_is_not_adopted_and_its_replica_rejoins_on_an_empty_folder(fleet):
    first, *_ = restore_a_hub(fleet, "serves")
    first()
    fleet.start(HUB[0])
    assert within(30, lambda: keeps_apart(fleet, HUB[0]))
    assert "another history" in fleet.run(f"hub member adopt --node out/{HUB[0]}/node.toml").err
    fleet.kill(*HUB)
    lose_memory(fleet, HUB)
    fleet.start(*HUB)
    assert within(30, lambda: all(keeps_apart(fleet, node) for node in HUB))
    fleet.kill(HUB[0])
    data(fleet, HUB[0]).rename(fleet.folder / "set-aside")
    fleet.start(HUB[0])
    assert within(60, lambda: all(map(fleet.is_ready, HUB)))


@pytest.mark.parametrize("nodes", [HUB[:1], HUB], ids=["one", "three"])
def test_restored_machines_whose_hub_was_refused_take_the_newest_folders(fleet, nodes):
    fleet.launch(replicas=len(nodes))
    restore = snapshot(fleet, nodes)
    fleet.accept(90)
    fleet.claim()
    fleet.kill(*nodes)
    newest = {node: shutil.copytree(data(fleet, node), fleet.folder / f"{node}-kept") for node in nodes}
    restore()
    fleet.start(*nodes)
    until("the validators' objection", lambda: awaits_operator(fleet, nodes))
    fleet.kill(*nodes)
    for node, folder in newest.items():
        shutil.rmtree(data(fleet, node))
        folder.rename(data(fleet, node))
    fleet.start(*nodes)
    assert within(30, lambda: all(map(fleet.is_ready, nodes)))
    assert int(fleet.spent()) == 90
