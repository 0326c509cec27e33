"""What a program's wallet knows after a restart."""

import subprocess
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest

from fleet import PRICE
from gateways import Gateway
from meterline import PaymentError, Wallet, paying_client

ROUTE = 'route = [{ path = "/work", per_request = %d }]'


def run(fleet, gate, budget, file=None, **headers):
    """One call, from a new wallet."""
    limits = {"budget": budget, "budget_file": file} if file else {"per_run": budget}
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_call=10**7, **limits)
    with paying_client(wallet) as client:
        return client.get(f"{gate.url}/work", headers=headers)


def test_a_budget_outlasts_a_restart_of_its_wallet(fleet):
    fleet.launch()
    gate, file = Gateway(fleet).start(ROUTE % PRICE), fleet.folder / "budget"
    node = ["node", "--input-type=module", "--eval", NODE, fleet.folder / "payer.key", f"{gate.url}/work", "", file]
    for status in 200, 200, 402:
        assert run(fleet, gate, 1000, file).status_code == status
        assert int(subprocess.check_output(node, timeout=60)) == status
        with file.open("a") as torn_by_a_crash:
            torn_by_a_crash.write("\nmline:00")
    assert fleet.spent() == 1000


def test_wallets_that_race_for_one_budget_file_do_not_pass_it(fleet):
    fleet.launch()
    gate = Gateway(fleet).start(ROUTE % PRICE)
    with ThreadPoolExecutor(12) as threads:
        list(threads.map(lambda _: run(fleet, gate, 1000, fleet.folder / "budget"), range(12)))
    assert 0 < fleet.spent() <= 1000
    with pytest.raises(PaymentError, match="a line that no wallet wrote"):
        run(fleet, gate, 1000, fleet.folder / "payer.key")


def test_a_total_that_is_signed_again_counts_once_in_a_budget_file(fleet):
    fleet.launch()
    gate, file = Gateway(fleet).start(ROUTE % 2_000_000), fleet.folder / "budget"
    codes = {run(fleet, gate, 4_000_000, file).json()["error"]["code"] for _ in range(4)}
    assert codes == {"insufficient_funds"}


def test_a_budget_with_no_file_outlasts_a_restart_of_its_wallet(fleet, trigger):
    """Trigger: the program runs twice."""
    fleet.launch()
    gate = Gateway(fleet).start(ROUTE % PRICE)
    for _ in range(1 + trigger):
        paying_client(Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", budget=PRICE)).get(
            f"{gate.url}/work"
        )
    assert fleet.spent() == PRICE


def test_restarts_spend_no_more_than_the_deposit(fleet):
    fleet.launch()
    gate = Gateway(fleet).start(ROUTE % 400_000)
    assert [run(fleet, gate, 400_000).status_code for _ in range(4)] == [200, 200, 402, 402]
    assert fleet.spent() == 800_000


NODE = """
import { payingFetch, Wallet } from "meterline";
const [key, url, name, budgetFile] = process.argv.slice(1);
const limits = budgetFile ? { budget: 1000, budgetFile } : { perRun: 1000 };
const paying = payingFetch(Wallet.fromKeyFile(key, { account: "0/0", ...limits }));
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


def test_a_wallet_that_has_lived_on_an_old_accounts_credit_asks_for_the_rest(fleet):
    fleet.launch(hubs=2)
    gate, key = Gateway(fleet).start(ROUTE % PRICE), fleet.folder / "payer.key"
    fleet.sell(gate.url, gate.signer("/work").header(10 * PRICE))
    fleet.do("move --account 0/0 --to 1 --key payer.key")
    wallet = Wallet.from_key_file(key, account="1/0", per_run=1000)
    paying_client(wallet).get(f"{gate.url}/work").raise_for_status()
    script = """
        import { payingFetch, Wallet } from "meterline";
        const wallet = Wallet.fromKeyFile(process.argv[1], { account: "1/0", perRun: 1000 });
        await payingFetch(wallet)(process.argv[2]);
        console.log((await wallet.close()).length);
    """
    asked = subprocess.check_output(["node", "--input-type=module", "--eval", script, key, f"{gate.url}/work"])
    assert (wallet.spent, len(wallet.close()), int(asked)) == (0, 1, 1)
