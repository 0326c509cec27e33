"""A ledger draws its id at its first start, so a founding from copied files is another network."""

import re
import shutil
import tomllib

from fleet import VALIDATORS, until, within
from layout import PORTS
from test_new_machines import change_machine
from test_replaced_disks import data, records

LEDGERS = [f"ledger-{it}" for it in range(3)]


def announced_ids(fleet, node):
    return re.findall(r"the ledger has its id.*?ledger\W*=\W*([0-9a-f]{16})", fleet.log(node))


def published_id(fleet):
    return tomllib.loads((fleet.folder / "out/network.toml").read_text())["ledger"]


def launch_elsewhere(fleet, between=lambda: None):
    """Three ledger replicas, on other machines than the one that wrote the folders. It keeps copies of those."""
    write_file, start_folders = fleet.write_file, fleet.start_folders

    def write_three_ledgers():
        fleet.ledger += [fleet.site(*PORTS["ledger"]) for _ in LEDGERS[1:]]
        write_file()

    def deploy(folders):
        nodes = [it.removeprefix("out/") for it in folders]
        for node in nodes:
            shutil.copytree(data(fleet, node), fleet.folder / f"{node}-founding")
            assert records(fleet, node) or node in VALIDATORS
            change_machine(fleet, node)
        start_folders(folders)
        if nodes == LEDGERS:
            between()

    fleet.write_file, fleet.start_folders = write_three_ledgers, deploy
    fleet.launch()
    fleet.accept(10)


def test_a_fleet_that_is_founded_twice_does_not_take_the_first_ones_vouchers(fleet):
    launch_elsewhere(fleet)
    voucher, first, nodes = fleet.voucher(5), published_id(fleet), [*LEDGERS, "hub0-0", *VALIDATORS]
    fleet.kill(*nodes)
    for node in nodes:
        change_machine(fleet, node, "founding")
    fleet.start(*nodes)
    until("the second founding", lambda: len(announced_ids(fleet, "ledger-0")) == 2)
    second = announced_ids(fleet, "ledger-0")[1]
    assert second != first
    said = fleet.run("deposit 1000000 --hub 0 --key payer.key")
    assert said.code != 0 and second in said.err, said

    # Whoever wants a test network now gives its files the new id, and makes the same provider and account there.
    fleet.kill("hub0-0", *VALIDATORS)
    for file in [fleet.folder / "out/network.toml", *fleet.folder.glob("out/*/node.toml")]:
        file.write_text(file.read_text().replace(first, second))
    shutil.rmtree(data(fleet, "hub0-0"))
    data(fleet, "hub0-0").mkdir()
    fleet.do("hub found out/hub0-0/node.toml")
    for node in VALIDATORS:
        shutil.rmtree(data(fleet, node))
        data(fleet, node).mkdir()
    fleet.start("hub0-0", *VALIDATORS)
    fleet.do(f"register --key shop.key --payee {fleet.keys['payee']}")
    fleet.do("deposit 1000000 --hub 0 --key payer.key")
    accept = "--key shop.key --receipts second.receipts"
    said = fleet.run(f"accept {voucher} --request first {accept}")
    assert said.code != 0 and "signature" in said.out + said.err, said
    fleet.do(f"accept {fleet.voucher(5)} --request second {accept}")


def test_the_id_outlasts_the_death_of_every_replica_and_the_loss_of_a_disk(fleet):
    def interrupt():
        until("the draw", lambda: any(announced_ids(fleet, it) for it in LEDGERS))
        fleet.kill(*LEDGERS)
        changed = (fleet.folder / "fleet.toml").read_text().replace("10000000000", "20000000000")
        (fleet.folder / "changed.toml").write_text(changed)
        assert "another fleet file" in fleet.run("fleet write changed.toml out").err
        fleet.start(*LEDGERS)

    launch_elsewhere(fleet, interrupt)
    fleet.kill("ledger-0")
    shutil.rmtree(data(fleet, "ledger-0"))
    data(fleet, "ledger-0").mkdir()
    known = len(announced_ids(fleet, "ledger-0"))
    fleet.start("ledger-0")
    assert within(60, lambda: fleet.is_ready("ledger-0") and len(announced_ids(fleet, "ledger-0")) > known)
    assert {it for node in LEDGERS for it in announced_ids(fleet, node)} == {published_id(fleet)}
    assert not (fleet.folder / "out/unfinished").exists()
