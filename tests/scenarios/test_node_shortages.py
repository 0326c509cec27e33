"""Relays, validators and gateways that run out of threads or descriptors go on, and recover by themselves."""

import json
import resource
import time
from http.client import HTTPConnection
from pathlib import Path

import pytest

from file_systems import preloading
from fleet import PRICE, VALIDATORS, until, within
from gateways import CHAT
from layout import role_of
from test_corroboration import roots_signed
from test_fleet_commands import add_hub
from test_replaced_disks import adopt
from test_stream_outages import MODEL


def restart_with_shortages(fleet, nodes):
    """Returns a function for each kind, which begins or ends the shortage."""
    file, usual = fleet.folder / "shortage", resource.getrlimit(resource.RLIMIT_NOFILE)
    env = preloading(Path(__file__).with_name("no_threads.c"), fleet.folder) | {"NO_THREADS": str(file)}
    fleet.kill(*nodes)
    for node in nodes:
        fleet.spawn(node, f"{role_of(node)} run {fleet.folders[node]}/node.toml --http {fleet.monitor(node)}", env=env)
    until("the nodes", lambda: all(map(fleet.is_ready, nodes)))

    def descriptors(is_short):
        for node in nodes:
            resource.prlimit(fleet.processes[node].pid, resource.RLIMIT_NOFILE, (3, usual[1]) if is_short else usual)

    return {"threads": lambda is_short: file.touch() if is_short else file.unlink(), "descriptors": descriptors}


@pytest.mark.parametrize("kind", ["threads", "descriptors"])
def test_relays_and_validators_outlast_a_shortage_while_a_hub_is_added_and_another_restarts(fleet, kind):
    fleet.launch(relays=1, one_owner=True)
    nodes, validator = [*VALIDATORS, "relay-0"], VALIDATORS[0]
    set_shortage = restart_with_shortages(fleet, nodes)[kind]
    set_shortage(True)
    assert add_hub(fleet).code == 0
    until("a new thread", lambda: "a new thread waits" in fleet.log(validator))
    fleet.kill("hub0-0")
    fleet.start("hub0-0")
    if kind == "descriptors":  # No validator can take its connection.
        adopt(fleet, "hub0-0")
    until("the hub", lambda: fleet.is_ready("hub0-0"))
    fleet.accept(PRICE)
    if kind == "threads":
        signed = roots_signed(fleet, validator)
        assert within(60, lambda: roots_signed(fleet, validator) > signed + 1), "the first hub gets no roots"
    set_shortage(False)
    assert within(60, lambda: all(map(fleet.is_ready, nodes))), [fleet.look(it, "/readyz") for it in nodes]
    fleet.claim()
    assert fleet.balance("payee") == PRICE


def test_a_gateway_that_is_refused_threads_reads_a_large_request(fleet, shop):
    fleet.launch()
    file = fleet.folder / "shortage"
    env = preloading(Path(__file__).with_name("no_threads.c"), fleet.folder) | {"NO_THREADS": str(file)}
    link = HTTPConnection(shop.start(0, MODEL, env=env).removeprefix("http://"), timeout=30)
    file.touch()
    time.sleep(15)  # An idle thread ends after 10 s.
    link.request("POST", CHAT, json.dumps({"model": "tiny", "messages": [{"role": "user", "content": "a" * 200_000}]}))
    assert link.getresponse().status == 402
