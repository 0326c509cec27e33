"""The commands that change a fleet list the keys that the operator means."""

import json
import signal
import time
import tomllib

from borsh import a

from callers import Ledger
from fleet import Fleet, require, until, within
from proxies import Proxy


def change(fleet, line):
    """Runs a command on a fleet file that lacks the first nodes' keys, and adds them if it asks for one."""
    fleet.write_file()
    said = fleet.run(line)
    if said.code != 0 and "`key`" in said.err:
        written = tomllib.loads((fleet.folder / "out/fleet.toml").read_text())
        for role in "validators", "relays":
            for site, named in zip(getattr(fleet, role), written[role], strict=False):
                site.setdefault("key", named["key"])
        fleet.write_file()
        said = fleet.run(line)
    return said


def add_hub(fleet):
    """Follows "Adding a hub". Returns what `add-hub` said, having started the hub if it succeeded."""
    fleet.plan_hub(1, has_owner=True)
    fleet.new_key("hot")
    said = change(fleet, "fleet add-hub fleet.toml more --key hot.key --admin out/cold-keys/admin.key")
    if said.code == 0:
        fleet.start_folders(said.out.split())
    return said


def set_relays(fleet, folder):
    return change(fleet, f"fleet set-relays fleet.toml {folder} {fleet.as_owner()}")


def public(fleet, file):
    return fleet.do(f"keys show {file}")


def listed(fleet, hub, role):
    return [it["key"] for it in fleet.status()["hubs"][hub][role]]


def test_add_hub_does_not_seat_stolen_validator_keys(fleet, trigger):
    """Trigger: a thief has registered the keys of validators 0 and 1 at the addresses of 2 and 3.

    The operator freezes the hub, gives both stolen lines new addresses and keys, and adds a hub."""
    fleet.launch()
    stolen = [public(fleet, f"out/validator-{it}/validator.key") for it in (0, 1)]
    fleet.freeze()
    for index in 0, 1:
        fleet.kill(f"validator-{index}")
        if trigger:
            addresses = "--hubs {hubs} --proofs {proofs}".format(**fleet.validators[index + 2])
            fleet.do(f"validator register {addresses} --key out/validator-{index}/validator.key")
        fleet.validators[index] = {**fleet.site("hubs", "proofs"), "key": fleet.new_key(f"new-{index}")}
        fleet.write_file()
        fleet.do(f"transfer 10000000 --to {fleet.validators[index]['key']} --key other.key")
        fleet.start_folders(
            fleet.do(f"fleet add-validator fleet.toml more --index {index} --key new-{index}.key").split()
        )
    said = add_hub(fleet)
    assert said.code == 0, said
    assert not set(listed(fleet, 1, "validators")) & set(stolen)
    assert within(20, lambda: fleet.status()["hubs"][1]["newest"]), "the new hub has no root"


def test_set_relays_does_not_list_another_owners_key(fleet, trigger):
    """Trigger: hub 1's owner has listed a key of its own, for its own hub, at the address of hub 0's relay."""
    fleet.launch(hubs=2, relays=1)
    ours, theirs = public(fleet, "out/relay-0/relay.key"), fleet.new_key("theirs")
    relays = [{"key": theirs, "address": fleet.relays[0]["address"] if trigger else fleet.address()}]
    Ledger(fleet, "out/cold-keys/hub1-owner.key").execute([a("SetHubRelays", hub=1, relays=relays)])
    until("their list", lambda: listed(fleet, 1, "relays") == [theirs])
    fleet.relays.append(fleet.site("address"))
    said = set_relays(fleet, "more")
    keys = listed(fleet, 0, "relays")
    assert said.code == 0 and ours in keys and theirs not in keys, said


def test_set_relays_does_not_list_a_key_again_that_was_taken_off(fleet, trigger):
    """Trigger: the rebuilt relay is listed with the document's command, which names the same folder as before."""
    fleet.launch()
    site = fleet.site("address")
    fleet.relays = [site]
    require(set_relays(fleet, "more").code == 0)
    stolen = public(fleet, "more/relay-0/relay.key")
    fleet.relays = []
    require(set_relays(fleet, "more").code == 0)
    fleet.relays = [site]
    said = set_relays(fleet, "more" if trigger else "fresh")
    assert stolen not in listed(fleet, 0, "relays"), said


def test_a_hub_that_is_added_after_a_freeze_gets_the_relays(fleet, trigger):
    """Trigger: the only other hub was frozen first, as "Never restore a hub" says."""
    fleet.launch(relays=2)
    if trigger:
        fleet.freeze()
    said = add_hub(fleet)
    assert said.code == 0 and len(listed(fleet, 1, "relays")) == 2, said


def test_set_relays_changes_all_the_hubs_that_it_names_or_none(fleet, trigger):
    """Trigger: each hub has an owner of its own, as `fleet write` makes them."""
    fleet.launch(hubs=2, one_owner=not trigger)
    fleet.relays = [fleet.site("address")]
    fleet.write_file()
    said = fleet.run(f"fleet set-relays fleet.toml more {fleet.as_owner()} --hub 1")
    assert listed(fleet, 0, "relays") == listed(fleet, 1, "relays"), said


def test_a_drain_that_took_effect_is_not_reported_as_failed(fleet, trigger):
    """Trigger: the ledger is away for long, and not for 5 s, while `drain` waits for the last root."""
    fleet.launch()
    fleet.do(f"hub close {fleet.as_owner()}")
    voucher = fleet.voucher(10)
    time.sleep(3)
    draining = fleet.spawn("drain", f"hub drain {fleet.as_owner()}")
    time.sleep(1)
    fleet.kill("ledger-0", how=signal.SIGSTOP)
    draining.wait() if trigger else time.sleep(5)
    fleet.kill("ledger-0", how=signal.SIGCONT)
    code = draining.wait()
    time.sleep(5)
    said = fleet.run(f"accept {voucher} {fleet.request()} --key shop.key")
    assert code != 1 or said.code == 0, f"drain: exit code {code}, {fleet.log('drain')}; a payment then: {said}"


def test_a_rule_that_took_effect_is_not_reported_as_failed(fleet, trigger):
    """Trigger: the hub's answer to the change is lost, and the hub is then out of reach."""
    fleet.launch()
    proxy = fleet.proxy_hub()
    proxy.mutes_after = 4 if trigger else None
    refusing = fleet.spawn("refuse", f"hub refuse --provider 0 {fleet.as_owner()}")
    rules = f"hub rules --address {fleet.hubs[0][0][0]['clients']} {fleet.as_owner()}"
    until("the rule", lambda: fleet.json(rules)["providers"])
    proxy.mutes_after = 0 if trigger else None
    assert refusing.wait() != 1, fleet.log("refuse")


def test_a_running_relay_reaches_an_added_hub_whose_public_port_is_closed(fleet, trigger):
    """Trigger: the relay is left running when it is given the hub's private address. Else it is restarted."""
    fleet.launch(relays=1)
    require((said := add_hub(fleet)).code == 0, said)
    site = fleet.hubs[1][0][0]
    until("the hub", lambda: fleet.is_ready("hub1-0"))
    fleet.do("deposit 5000 --hub 1 --key other.key")
    voucher = fleet.voucher(10, "other")

    def edit(node, old, new):
        config = fleet.folder / fleet.folders[node] / "node.toml"
        config.write_text(config.read_text().replace(old, new))

    def restart(node):
        fleet.kill(node, how=signal.SIGTERM)
        fleet.start(node)
        until(node, lambda: fleet.is_ready(node))

    edit("hub1-0", site["clients"], fleet.address())
    restart("hub1-0")
    table = "[private_addresses]\n"
    edit("relay-0", table, f"{table}A MISTAKE\n")
    within(30, lambda: "keeping the private addresses" in fleet.log("relay-0"))
    edit("relay-0", "A MISTAKE", f'"{site["clients"]}" = "{site["private"]}"')
    if trigger:
        within(30, lambda: "the private addresses have changed" in fleet.log("relay-0"))
    else:
        restart("relay-0")
    said = fleet.run(f"accept {voucher} {fleet.request()} --key shop.key")
    assert said.code == 0, said


def test_accounts_open_does_not_pass_off_a_frozen_hubs_accounts_as_usable(fleet: Fleet) -> None:
    fleet.launch(hubs=2)
    (fleet.folder / "signers").write_text(fleet.new_key("agent"))
    opening = "accounts open signers --deposit 5000 --key other.key --hub"
    old = fleet.json(f"{opening} 0")["accounts"][0]["account"]
    fleet.freeze()
    said = fleet.run(f"{opening} 1 --json")
    assert said.code == 1 and json.loads(said.out)["frozen"] == [old], said
    fleet.do("deposit 5000 --hub 1 --signer agent.key --key other.key")
    assert fleet.json(f"{opening} 1")["accounts"][0]["account"] == "1/0"


def test_the_advice_of_an_interrupted_add_hub_leads_to_the_hubs_folders(fleet: Fleet) -> None:
    fleet.launch()
    fleet.plan_hub(1, has_owner=True)
    fleet.new_key("hot")
    direct, detour = fleet.ledger[0]["clients"], fleet.address()

    class SilentAfterTheAdmission(Proxy):
        def is_mute(self, connection: object) -> bool:
            return Ledger(fleet).ask("Hub", hub=1) is not None

    SilentAfterTheAdmission(detour, direct)
    usual, fleet.network = fleet.network, "detour.toml"
    (fleet.folder / fleet.network).write_text((fleet.folder / usual).read_text().replace(direct, detour))
    adding = "fleet add-hub fleet.toml more --key hot.key --admin out/cold-keys/admin.key"
    said = change(fleet, adding)
    assert said.code == 3 and "run the command again to finish it" in said.err, said
    fleet.network = usual
    fleet.do(f"resend {said.err.split()[-1]}")
    fleet.start_folders(fleet.do(adding).split())
    until("the hub", lambda: fleet.is_ready("hub1-0"))
    assert len(fleet.status()["hubs"]) == 2
