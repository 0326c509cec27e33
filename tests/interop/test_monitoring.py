"""The status page in a real browser, and a node's metrics, health and log. They have a cluster to themselves."""

import json
import os
import re
import shutil
import signal
import subprocess
from pathlib import Path

import httpx
import pytest
from playwright.sync_api import expect, sync_playwright

from file_systems import records_in
from layout import role_of
from processes import PATIENCE_S, Process, until
from world import PROGRAM, scrape

ROOT = Path(__file__).parents[2]
expect.set_options(timeout=PATIENCE_S * 1000)


class Dev:
    def __init__(self, folder):
        self.folder, self.processes = folder, []
        # An earlier run may have had a folder of the same name, and witnesses outlast their folders.
        self.older_records = {record for record, _ in records_in("/dev/shm")}
        self.main = self.spawn("dev", "dev", "--relays=1")
        self.page = self.main.prints(r"status page is at (\S+)\s+Ready")[1]

    def spawn(self, name, *arguments):
        self.processes.append(Process(self.folder / f"{name}.log", PROGRAM, *arguments, cwd=self.folder))
        return self.processes[-1]

    def pay(self, amount):
        command = [PROGRAM, "pay", str(amount), "--to=0", "--key=.meterline/payer.key"]
        command.append("--provider-key=.meterline/provider.key")
        subprocess.run(command, cwd=self.folder, check=True, timeout=PATIENCE_S)

    def kill(self, node):
        os.kill(int(self.main.prints(rf"{node} +pid (\d+)")[1]), signal.SIGKILL)
        self.main.prints(f"{node} exited")

    def lose_memory(self, node):
        """Removes the node's witness, as a loss of power would. Without it a replica waits at the restart barrier."""
        folder = (self.folder / ".meterline" / node).resolve()
        [record] = {record for record, of in records_in("/dev/shm") if of.is_relative_to(folder)} - self.older_records
        record.unlink()

    def revive(self, node):
        """Gives the address of its HTTP port, from a log in which every line must be JSON."""
        kind, config = role_of(node), f".meterline/{node}/node.toml"
        process = self.spawn(node, kind, "run", config, "--http=127.0.0.1:0", "--log=json")
        process.prints("serving metrics.*\n")
        events = [json.loads(line) for line in process.log.read_text().split("\n")[:-1]]
        return next(f"http://{event['address']}" for event in events if "metrics" in event["message"])


@pytest.fixture
def dev(tmp_path):
    dev = Dev(tmp_path)
    yield dev
    for process in reversed(dev.processes):
        process.stop()


@pytest.fixture
def page(dev):
    chromium = shutil.which("chromium")
    assert chromium, "install chromium"
    with sync_playwright() as playwright:
        page, faults = playwright.chromium.launch(executable_path=chromium).new_page(), []
        page.on("pageerror", lambda error: faults.append(error))
        page.on("console", lambda line: "Content Security Policy" in line.text and faults.append(line.text))
        page.on("request", lambda request: request.url.startswith(dev.page) or faults.append(request.url))
        page.goto(dev.page)
        yield page
    assert not faults


def prove(page, kind, number, hub=0):
    page.select_option("[name=kind]", kind)
    page.fill("[name=number]", str(number))
    page.fill("[name=hub]", str(hub))
    page.click("button")
    expect(page.locator("#leaf")).not_to_contain_text("Asking")
    return " ".join(page.inner_text("#leaf").split())


def test_the_page_follows_a_payment_to_its_proof_and_a_leader_to_its_successor(dev, page):
    verdict, leader = page.locator("#verdict"), page.locator("#hub-0 li.leader b")
    expect(verdict).to_have_text("9 of 9 replicas serve")
    expect(page.locator("#rate .figure")).to_have_text("0")
    dev.pay(1250)
    expect(page.locator("#hub-0 dd").first).to_have_text("1")
    expect(page.locator("#wait path").last).to_have_attribute("d", re.compile("^M"))
    # The line leaves the axis, whose height is 130.
    expect(page.locator("#rate path").first).to_have_attribute("d", re.compile(r" (?!130\.0)[\d.]+h"))
    expect(page.locator("#hub-0 tr td:last-child .done").first).to_have_text(re.compile(r"#\d+"))

    until(lambda: "earned 1,250" in prove(page, "provider", 0), "a root with the payment")
    assert "deposited 100,000,000 spent 1,250 released 0" in prove(page, "account", 0)
    assert "Proven absent: account 7" in prove(page, "account", 7)
    assert "hub 9" in prove(page, "account", 0, hub=9) and page.is_visible("#leaf .bad")

    first = leader.inner_text().strip()
    dev.kill(f"hub0-{first}")
    expect(page.locator("#hub-0 li.down b")).to_have_text(first)
    expect(leader).to_have_text(re.compile(f"^(?!{first})"))
    expect(page.locator("#hub-0 .badge")).to_have_text("degraded")

    # Hubs are still watched without the ledger, and a dead server is not shown as a healthy fleet.
    for replica in range(3):
        dev.kill(f"ledger-{replica}")
    expect(page.locator("#ledger .badge")).to_have_text("not serving")
    expect(page.locator("#hub-1 li")).to_have_count(3)
    dev.main.stop()
    expect(verdict).to_contain_text("does not answer")


def test_a_node_says_why_it_is_not_ready_and_counts_what_it_answers(dev):
    for node in ["hub0-0", "hub0-1", "hub0-2", "ledger-0", "validator-0", "relay-0"]:
        dev.kill(node)
    dev.lose_memory("hub0-0")
    validator = dev.revive("validator-0")
    relay = dev.revive("relay-0")
    ledger, hub = dev.revive("ledger-0"), [dev.revive("hub0-0")]
    until(lambda: "restart barrier for replicas [1, 2]" in httpx.get(f"{hub[0]}/readyz").text, "the restart barrier")
    assert [httpx.get(f"{hub[0]}/{path}").status_code for path in ["healthz", "readyz"]] == [200, 503]
    alone = scrape(hub[0])
    assert (alone["meterline_serving",], alone["meterline_awaited_replicas",]) == (0, 2)

    hub += [dev.revive("hub0-1"), dev.revive("hub0-2")]
    until(lambda: all(httpx.get(f"{url}/readyz").status_code == 200 for url in [*hub, ledger, relay]), "readiness")
    for amount in [5, 6, 7]:
        dev.pay(amount)
    until(lambda: all(scrape(url)["meterline_hub_receipts_total",] == 3 for url in hub), "the receipts")
    sheets = [scrape(url) for url in hub]
    # A retry is answered again, but raises no total.
    receipted = sum(sheet["meterline_hub_answers_total", "receipted"] for sheet in sheets)
    assert 3 <= receipted <= sum(sheet["meterline_hub_wait_seconds_bucket", "+Inf"] for sheet in sheets)
    assert sum(sheet["meterline_hub_wait_seconds_sum",] for sheet in sheets) > 0

    exported = {name for name, *_ in [*sheets[0], *scrape(ledger), *scrape(validator), *scrape(relay)]}
    assert set(re.findall(r"meterline_\w+", (ROOT / "deploy/alerts.yml").read_text())) <= exported

    # `GroupNotServing` pages for a group unless one of these is 1 at one of its nodes.
    rule = (ROOT / "deploy/alerts.yml").read_text().split("alert: GroupNotServing")[1].split("for:")[0]
    signs = re.findall(r"meterline_\w+", rule)
    for url in hub[0], ledger, validator, relay:
        until(lambda url=url: any(scrape(url).get((sign,)) == 1 for sign in signs), f"a sign of health at {url}")


def test_an_alert_says_when_a_hubs_load_would_not_fit_on_one_replica_fewer():
    rules = (ROOT / "deploy/alerts.yml").read_text().split("- alert: ")
    about_room = "".join(rule for rule in rules if "one replica fewer" in rule)
    assert "meterline_listener_connections" in about_room
    assert re.search(r"meterline_\w*(run|cpu)_seconds_total", about_room), "no alert looks at the CPU"
