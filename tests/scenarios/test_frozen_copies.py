"""What a restored hub says once it is frozen."""

import socket
import tomllib
from typing import Any

import protocol
from borsh import a, u32
from connection import tls_context

from addresses import parse
from fleet import Fleet, until, within
from test_restored_machines import ONE, has_stopped, snapshot


def ask_balance(fleet: Fleet) -> dict[str, Any]:
    """The hub's reply to payer.key. No command asks a frozen hub."""
    ledger = tomllib.loads((fleet.folder / fleet.network).read_text())["ledger"]
    context = tls_context(protocol.Key(bytes.fromhex((fleet.folder / "payer.key").read_text())))
    hello = a("Hello", version=protocol.VERSION, ledger=ledger, hub=0, party=a("Payer", index=0))
    with context.wrap_socket(socket.create_connection(parse(fleet.hubs[0][0][0]["clients"]), 30)) as link:
        for request in map(protocol.Request.encode, (hello, a("Ask", id=0, query=a("Balance", index=0)))):
            link.sendall(u32.encode(len(request)) + request)
        file = link.makefile("rb")
        while (reply := protocol.Reply.decode(file.read(u32.decode(file.read(4)))))["is"] not in ("Found", "Goodbye"):
            pass
        return reply


def test_a_restored_hub_gives_no_old_balance_once_it_is_frozen(fleet: Fleet, trigger: bool) -> None:
    """Trigger: the hub was restored, and has stopped for good."""
    fleet.launch()
    fleet.accept(10)
    restore = snapshot(fleet, ONE)
    fleet.accept(990)
    fleet.claim()
    if trigger:
        restore(unnoticed=True)
        fleet.start(*ONE)
        until("the stop", lambda: has_stopped(fleet, ONE))
    fleet.freeze()

    def is_wrong() -> bool:
        leaf = ask_balance(fleet).get("result", {}).get("value", {}).get("leaf")
        return bool(leaf) and leaf["spent"] != 1000

    assert not within(10, is_wrong)
