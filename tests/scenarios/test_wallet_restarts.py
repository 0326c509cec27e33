"""What a program's wallet knows after a restart."""

import subprocess
import time
import uuid

import pytest

from fleet import PRICE
from gateways import Gateway
from meterline import Wallet, paying_client

ROUTE = 'route = [{ path = "/work", per_request = %d }]'


def run(fleet, gate, budget, **headers):
    """One call, from a new wallet."""
    with paying_client(Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", budget=budget)) as client:
        return client.get(f"{gate.url}/work", headers=headers)


@pytest.mark.xfail(reason="known bug: journal/bug-new-budget-is-renewed-with-its-records.md")
def test_a_budget_outlasts_a_restart_of_its_wallet(fleet, trigger):
    """Trigger: the program runs twice."""
    fleet.launch()
    gate = Gateway(fleet).start(ROUTE % PRICE)
    for _ in range(1 + trigger):
        run(fleet, gate, PRICE)
    assert fleet.spent() == PRICE


def test_restarts_spend_no_more_than_the_deposit(fleet):
    fleet.launch()
    gate = Gateway(fleet).start(ROUTE % 400_000)
    assert [run(fleet, gate, 400_000).status_code for _ in range(4)] == [200, 200, 402, 402]
    assert fleet.spent() == 800_000


NODE = """
import { payingFetch, Wallet } from "meterline";
const [key, url, name] = process.argv.slice(1);
const paying = payingFetch(Wallet.fromKeyFile(key, { account: "0/0", budget: 1000 }));
console.log((await paying(url, { headers: { "idempotency-key": name } })).status);
"""


def test_a_restarted_program_that_names_its_call_is_not_charged_again(fleet):
    fleet.launch()
    gate = Gateway(fleet).start(ROUTE % PRICE)
    for calls in 1, 2:
        name = str(uuid.UUID(f"{time.time_ns() // 10**6:012x}70008000{calls:012x}"))
        assert [run(fleet, gate, PRICE, **{"idempotency-key": name}).status_code for _ in range(2)] == [200] * 2
        node = ["node", "--input-type=module", "--eval", NODE, fleet.folder / "payer.key", f"{gate.url}/work", name]
        assert (subprocess.check_output(node, timeout=60), fleet.spent()) == (b"200\n", calls * PRICE)
