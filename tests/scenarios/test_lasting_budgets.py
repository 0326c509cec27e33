"""A budget with no other option is for all of a program's runs, in either SDK and in the proxy."""

import shutil
import signal
import subprocess
from pathlib import Path

import pytest

from fleet import PRICE, require
from gateways import Gateway
from meterline import PaymentError, Wallet, paying_client
from test_silent_requests import start_proxy

ROUTE = 'route = [{ path = "/work", per_request = %d }]'
NODE = """
import { payingFetch, Wallet } from "meterline";
const [key, url, budget, budgetFile] = process.argv.slice(1);
const wallet = Wallet.fromKeyFile(key, { account: "0/0", budget: Number(budget), budgetFile });
console.log(url ? (await payingFetch(wallet)(url)).status : String(wallet.spent));
"""


def python(key, url, budget, *file):
    """One run of a program, which makes one call. With no URL it says what is spent."""
    wallet = Wallet.from_key_file(key, account="0/0", budget=budget, budget_file=next(iter(file), None))
    with paying_client(wallet) as client:
        return client.get(url).status_code if url else wallet.spent


def node(key, url, budget, *file):
    command = ["node", "--input-type=module", "--eval", NODE, key, url, str(budget), *file]
    return int(subprocess.check_output(command, timeout=60, stderr=subprocess.STDOUT))


def two_providers(fleet):
    fleet.launch()
    fleet.do(f"register --key other.key --payee {fleet.keys['payee']}")
    first = Gateway(fleet).start(ROUTE % PRICE)
    second = Gateway(fleet, name="second", port=8403, key="other")
    second.head = second.head.replace("gate-data", "second-data")
    return [f"{it.url}/work" for it in (first, second.start(ROUTE % PRICE))]


def test_a_program_that_crashes_in_a_loop_spends_one_budget_at_all_providers(fleet):
    urls, key = two_providers(fleet), fleet.folder / "payer.key"
    statuses = [run(key, url, 3 * PRICE) for url in urls * 2 for run in (python, node)]
    assert (statuses, fleet.spent()) == ([200] * 3 + [402] * 5, 3 * PRICE)
    assert python(key, urls[0], 4 * PRICE) == 200


# known limit: journal/bugs/wallets/budget-is-renewed-with-its-records.md
@pytest.mark.parametrize("run", [python, node])
def test_a_program_that_loses_its_file_at_each_run_gives_each_provider_one_budget(fleet, run):
    urls, key = two_providers(fleet), fleet.folder / "payer.key"
    for url in urls:
        statuses = []
        for _ in range(4):
            statuses.append(run(key, url, 2 * PRICE))
            (fleet.folder / "payer.key.budget").unlink()
        assert statuses == [200, 200, 402, 402]
    assert fleet.spent() == 4 * PRICE


# known limit: journal/bugs/wallets/budget-is-renewed-with-its-records.md
def test_each_new_budget_file_is_a_grant_and_all_are_within_the_deposit(fleet):
    fleet.launch()
    url, key = Gateway(fleet).start(ROUTE % 400_000).url + "/work", fleet.folder / "payer.key"
    statuses = [
        run(key, url, 400_000, fleet.folder / name) for run, name in zip([python, node] * 2, "abcd", strict=True)
    ]
    assert (statuses, fleet.spent()) == ([200, 200, 402, 402], 800_000)


def test_a_proxy_on_a_new_folder_goes_on_with_its_budget(fleet):
    fleet.launch()
    gate, statuses = Gateway(fleet).start(ROUTE % 40_000), []
    for folder in "abcd":
        (fleet.folder / "proxy.log").write_text("")
        statuses.append(start_proxy(fleet, gate.url, state=f"state-{folder}").get("/work").status_code)
        fleet.kill("proxy", how=signal.SIGKILL)
    assert (statuses, fleet.spent()) == ([200, 200, 402, 402], 80_000)


@pytest.fixture
def key(tmp_path):
    (path := tmp_path / "key").touch(0o600)
    path.write_text("01" * 32)
    return path


def test_a_budget_that_cannot_be_kept_stops_its_program_and_names_the_choices(key):
    Path(f"{key}.budget").mkdir()
    with pytest.raises(OSError, match="budget_file.*per_run"):
        python(key, "", 1)
    with pytest.raises(subprocess.CalledProcessError) as failure:
        node(key, "", 1)
    assert b"Give budgetFile" in failure.value.output


@pytest.mark.parametrize("writer", ["python", "typescript"])
def test_a_released_budget_file_opens_whole(key, writer):
    file = shutil.copy(Path(__file__).with_name("samples") / f"8765dfb2-{writer}.budget", key.parent)
    require(Path(file).stat().st_size)
    assert [run(key, "", 10**6, file) for run in (python, node)] == [6 * PRICE] * 2


def test_a_budget_file_that_a_spreadsheet_has_saved_renews_nothing(key):
    sample = Path(__file__).with_name("samples") / "8765dfb2-python.budget"
    Path(f"{key}.budget").write_text(sample.read_text().replace(";", ","))
    with pytest.raises(PaymentError, match="a line that no wallet wrote"):
        python(key, "", 1)
    with pytest.raises(subprocess.CalledProcessError) as failure:
        node(key, "", 1)
    assert b"a line that no wallet wrote" in failure.value.output
