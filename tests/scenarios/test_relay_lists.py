"""Where a hub's own port is closed to providers, they reach it through whichever listed relay serves."""

import re
import signal
import time
import tomllib

import pytest

from callers import signer_for
from fleet import PRICE, until
from proxies import Proxy
from waits import within


def behind_relays(fleet, count, replicas=1):
    """Returns each relay's link to the hub, and a function that buys."""
    fleet.launch(relays=count, replicas=replicas)
    relays = [f"relay-{n}" for n in range(count)]
    for n, site in enumerate(fleet.hubs[0][0]):
        config = fleet.folder / fleet.folders[f"hub0-{n}"] / "node.toml"
        fleet.kill(f"hub0-{n}", how=signal.SIGTERM)
        config.write_text(config.read_text().replace(site["clients"], fleet.address(), 1))
        fleet.start(f"hub0-{n}")
        until("the replica", lambda n=n: fleet.is_ready(f"hub0-{n}"))
    links, private = {}, fleet.hubs[0][0][0]["private"]
    for name in relays:
        links[name] = Proxy(address := fleet.address(), private)
        fleet.kill(name)
        config = fleet.folder / fleet.folders[name] / "node.toml"
        config.write_text(config.read_text().replace(private, address))
        fleet.start(name)
    until("the relays", lambda: all(map(fleet.is_ready, ["hub0-0", *relays])))
    gate = fleet.gate()
    signer = signer_for(fleet, gate)
    return links, lambda call: fleet.buy(gate, signer.header(call * PRICE))[0] == 200


def seconds_until(condition):
    began = time.monotonic()
    within(30, condition)
    return time.monotonic() - began


@pytest.mark.parametrize("fault", ["killed", "cut off"])
def test_a_provider_whose_three_relays_are_dead_uses_a_fourth(fleet, fault):
    relays, buy = behind_relays(fleet, 5)

    def has_relayed(name):
        return any(value for key, value in fleet.metrics(name).items() if "receipt" in key)

    for call in 1, 2, 3:
        until("a sale", lambda call=call: buy(call))
        used = until("the relay in use", lambda: next(filter(has_relayed, relays), None))
        relays.pop(used).mutes_after = 0
        if fault == "killed":
            fleet.kill(used)
    assert seconds_until(lambda: buy(4)) < 10


def replace_all(fleet, relays):
    file = fleet.folder / "out/fleet.toml"
    lines = [f'{{address="{fleet.address()}"}}' for _ in tomllib.loads(file.read_text())["relays"]]
    file.write_text(re.sub(r'(?m)^"?relays"? = .*', f"relays = [{','.join(lines)}]", file.read_text()))
    fleet.do(f"fleet set-relays out/fleet.toml more {fleet.as_owner()}")
    for name in relays:
        fleet.folders[f"{name}-new"] = f"more/{name}"
        fleet.start(f"{name}-new")
    until("the new relays", lambda: all(fleet.is_ready(f"{name}-new") for name in relays))


def test_relays_that_were_replaced_and_still_run_do_not_hold_a_provider(fleet):
    relays, buy = behind_relays(fleet, 3)
    until("a sale", lambda: buy(1))
    replace_all(fleet, relays)
    assert within(10, lambda: all(fleet.look(name, "/readyz") != (200, "serving") for name in relays))
    assert seconds_until(lambda: buy(2)) < 10


def test_a_provider_reads_the_list_of_relays_before_it_has_tried_every_closed_replica(fleet):
    relays, buy = behind_relays(fleet, 4, replicas=5)
    until("a sale", lambda: buy(1))
    replace_all(fleet, relays)
    assert seconds_until(lambda: buy(2)) < 10


def test_an_idle_relay_whose_link_is_silent_does_not_say_that_it_serves(fleet):
    links, buy = behind_relays(fleet, 1)
    until("a sale", lambda: buy(1))
    links["relay-0"].mutes_after = 0
    assert within(30, lambda: "reaches none" in fleet.look("relay-0", "/readyz")[1])
    assert within(30, lambda: not fleet.is_ready("gate"))
    links["relay-0"].mutes_after = None
    until("both", lambda: fleet.is_ready("relay-0") and fleet.is_ready("gate"))
    until("a sale", lambda: buy(2))
