"""A gateway serves through faults, and says truly whether it can."""

import base64
import json
import resource
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from http.client import HTTPException

import httpx2
import pytest

from callers import Signer
from disks import Disk, records_of, slow_syncs
from fleet import PRICE, SHORT_WINDOW, VALIDATORS, get, require, until, within
from meterline import PayingTransport, Wallet


def test_an_idle_gateway_serves_without_the_ledger(fleet, trigger):
    """Trigger: the gateway has had no payment for 16 s when the ledger stops."""
    fleet.launch(epoch_ms=2000)
    gate = fleet.gate()
    fleet.sell(gate)
    fleet.claim()
    time.sleep(16 if trigger else 0)
    payment = fleet.payment(gate)
    fleet.kill("ledger-0")
    status, body = fleet.buy(gate, payment)
    fleet.start("ledger-0")
    assert status == 200, f"status {status}, the payer was charged {fleet.spent()} for two calls; {body[:200]}"


def test_a_gateway_outlasts_a_shortage_of_descriptors(fleet, trigger):
    """Trigger: strangers hold 1,100 idle connections to a gateway that may have 1,024 files open."""
    fleet.launch("lease_s = 40\nsilence = 40")
    gate = fleet.gate()
    resource.prlimit(fleet.processes["gate"].pid, resource.RLIMIT_NOFILE, (1024, 1024))
    # A root that is late makes the watcher read the store, as compaction and recovery do.
    fleet.kill(*VALIDATORS[:2])
    fleet.sell(gate)
    time.sleep(14)
    strangers = [socket.create_connection((fleet.host, 8402)) for _ in range(1100 if trigger else 100)]
    time.sleep(16)
    for stranger in strangers:
        stranger.close()
    code = fleet.processes["gate"].poll()
    assert code is None, f"exit code {code}: {fleet.log('gate').strip().splitlines()[-1][:260]}"


def test_an_answer_that_was_served_on_a_full_disk_is_not_also_credit(fleet, trigger):
    """Trigger: the gateway's files can grow no more, as on a full disk, from the moment that the API works."""
    fleet.launch()
    gate = fleet.gate(preexec_fn=lambda: signal.signal(signal.SIGXFSZ, signal.SIG_IGN))
    process, served = fleet.processes["gate"], 0

    def fill_the_disk():
        size = fleet.store().with_name("provider.receipts-wal").stat().st_size
        resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (size, size))

    if trigger:
        fleet.api.on_work = fill_the_disk
    with suppress(OSError, HTTPException):
        served += fleet.buy(gate) == (200, "work")
    fleet.api.on_work = lambda: None
    time.sleep(1)
    fleet.kill("gate")
    fleet.gate()
    served += fleet.buy(gate, Signer(fleet, fleet.offer(gate), gate).header(PRICE + 1)) == (200, "work")
    assert served * PRICE <= fleet.spent(), f"{served} whole answers at {PRICE} each, for {fleet.spent()}"


def test_a_large_answer_that_the_api_breaks_off_is_credit(fleet, trigger):
    """Trigger: the API crashes after 20 MB, and not after 100 KB. The payer reads at 100 Mbit/s."""
    fleet.launch()
    gate, size = fleet.gate(), 20_000_000 if trigger else 100_000
    answer = get(f"{gate}/work?crash={size}", fleet.payment(gate))
    with suppress(HTTPException, OSError):
        while answer.read(125_000):
            time.sleep(0.01)
    time.sleep(1)
    settlement = get(f"{gate}/work", fleet.payment(gate)).headers["PAYMENT-RESPONSE"]
    assert int(json.loads(base64.b64decode(settlement))["extra"]["credit"]) == PRICE


def test_the_default_cap_does_not_tell_a_steady_providers_agents_to_stop(fleet, trigger):
    """Trigger: no cap is set. The provider takes 40.00 a second at a hub that is new to it, whose root is late."""
    fleet.launch(epoch_ms=30_000)
    price = 40_000_000
    gate = fleet.gate(price=price, settings="" if trigger else "cap = 10_000_000_000")
    fleet.do("deposit 1800000000 --key payer.key")
    fleet.sell(gate, fleet.payment(gate, price))
    fleet.claim()  # The load then begins with an epoch.
    fleet.kill(*VALIDATORS, how=signal.SIGSTOP)  # An early root would keep it below the cap.
    began, answers = time.monotonic(), []
    for second in range(35):
        time.sleep(max(0, began + second - time.monotonic()))
        answers.append(fleet.buy(gate, fleet.payment(gate, price)))
    assert not [body for status, body in answers if status != 200 and "meterline_busy" not in body]
    assert any(status == 503 and "before its next root" in body for status, body in answers) == trigger
    fleet.kill(*VALIDATORS, how=signal.SIGCONT)
    until("a sale", lambda: fleet.buy(gate, Signer(fleet, fleet.offer(gate), gate).header(37 * price))[0] == 200)


def test_a_running_gateway_learns_of_addresses_that_were_added(fleet, trigger):
    """Trigger: the hub had one address on the ledger when the gateway started. That replica later dies."""
    fleet.launch(replicas=3, epoch_ms=2000)
    addresses = [site["clients"] for site in fleet.hubs[0][0]]
    fleet.do(f"hub set-addresses {' '.join(addresses[:1] if trigger else addresses)} {fleet.as_owner()}")
    gate = fleet.gate()
    fleet.sell(gate)
    fleet.do(f"hub set-addresses {' '.join(addresses)} {fleet.as_owner()}")
    time.sleep(20)
    fleet.sell(gate)
    payment = fleet.payment(gate)
    fleet.kill("hub0-0")
    began = time.monotonic()
    assert within(10, lambda: fleet.buy(gate, payment)[0] == 200) and time.monotonic() - began < 10


def assert_ready_only_if_it_can_be_paid(fleet, gate, payment):
    status, ready = fleet.buy(gate, payment)[0], fleet.look("gate", "/readyz")
    assert (status == 200) == (ready[0] == 200), f"a payment gets {status}, and /readyz says {ready}"


def test_a_gateway_whose_only_hub_is_drained_is_not_ready(fleet, trigger):
    """Trigger: the hub is drained, and not only closed."""
    fleet.launch(epoch_ms=2000)
    gate = fleet.gate()
    fleet.sell(gate)
    fleet.do(f"hub close {fleet.as_owner()}")
    if trigger:
        time.sleep(2)
        fleet.do(f"hub drain {fleet.as_owner()}")
    for _ in range(15):
        fleet.buy(gate)
        time.sleep(1)
    assert_ready_only_if_it_can_be_paid(fleet, gate, fleet.payment(gate))


def test_a_gateway_whose_only_hub_is_frozen_is_not_ready(fleet, trigger):
    """Trigger: the window for presenting has closed."""
    fleet.launch(SHORT_WINDOW, epoch_ms=2000)
    gate = fleet.gate()
    fleet.sell(gate)
    payment = fleet.payment(gate)
    fleet.freeze()
    fleet.buy(gate, payment)
    time.sleep(58 if trigger else 10)
    assert_ready_only_if_it_can_be_paid(fleet, gate, payment)


def test_a_gateway_that_starts_beside_a_dead_hub_is_not_ready_until_that_is_back(fleet, trigger):
    """Trigger: the gateway is restarted after its only hub has died."""
    fleet.launch(epoch_ms=2000)
    fleet.sell(fleet.gate())
    fleet.kill("hub0-0")
    if trigger:
        fleet.kill("gate")
        fleet.gate()
    assert within(60, lambda: not fleet.is_ready("gate"))
    fleet.start("hub0-0")
    assert within(90, lambda: fleet.is_ready("gate"))


@pytest.mark.parametrize("is_paid", [True, False])
def test_a_gateway_whose_hub_has_no_lease_is_not_ready_until_it_has_one(fleet, trigger, is_paid):
    """Trigger: the gateway reaches the hub through a relay."""
    fleet.launch("lease_s = 40", relays=int(trigger), epoch_ms=2000)
    gate = fleet.gate()
    fleet.sell(gate)
    payment = fleet.payment(gate)
    fleet.kill(*VALIDATORS[:2])
    until("the lease's end", lambda: not fleet.is_ready("hub0-0"))
    if is_paid:
        require(fleet.buy(gate, payment)[0] == 503)
    assert within(40, lambda: not fleet.is_ready("gate"))
    fleet.start(*VALIDATORS[:2])
    assert within(90, lambda: fleet.is_ready("gate"))


def charged(fleet):
    return sum(int(it["charged"]) for it in fleet.json(f"sales --key shop.key --receipts {fleet.store()}")["sold"])


def lose_shared_memory(fleet):
    """As the gateway's machine does when it is restarted."""
    for file in records_of(fleet.store().parent, "/dev/shm"):
        file.unlink()


class Tap(httpx2.HTTPTransport):
    """Adds to the keys of `ids` the call's id from each payment."""

    def __init__(self, ids):
        super().__init__()
        self.ids = ids

    def handle_request(self, request):
        if header := request.headers.get("payment-signature"):
            self.ids[json.loads(base64.b64decode(header))["payload"]["order"]["call"]] = None
        return super().handle_request(request)


def disown(fleet, gate, call, *signer):
    """Says that the call had no answer."""
    inquiry = Signer(fleet, fleet.offer(gate), gate, *signer).header(0, 0, unanswered=[call])
    require("meterline_inquiry" in fleet.buy(gate, inquiry)[1])


IN_DOUBT = pytest.mark.xfail(reason="known bug: journal/bugs/gateways/last-bytes-in-doubt.md")
REBOOT = pytest.param("reboot", marks=IN_DOUBT)


@pytest.mark.parametrize("end", ["kill", "stop", REBOOT])
def test_a_call_whose_gateway_ends_while_it_saves_the_charge_is_credit(fleet, trigger, end):
    """Trigger: the gateway ends during a slow sync of the call's charge. Else it ends just after the answer."""
    fleet.launch()
    environment, delay_ms = slow_syncs(fleet)
    gate = fleet.gate(env=environment)
    fleet.sell(gate)
    if trigger:
        fleet.api.on_work = lambda: delay_ms.write_text("25000")

    with ThreadPoolExecutor() as threads:
        call = threads.submit(fleet.buy, gate, fleet.payment(gate))
        until("the charge", lambda: charged(fleet) == 2 * PRICE and (trigger or call.done()))
        delay_ms.unlink(missing_ok=True)
        fleet.kill("gate", how=signal.SIGTERM if end == "stop" else signal.SIGKILL)
        served = 1 + (call.exception() is None)
    if end != "kill":
        lose_shared_memory(fleet)
    for _ in range(2):
        fleet.gate()
        assert (fleet.received(), charged(fleet)) == (2 * PRICE, served * PRICE)
        fleet.kill("gate")


@IN_DOUBT
def test_a_payer_cannot_take_back_an_answer_that_left_just_before_a_power_cut(fleet, trigger):
    """Trigger: the machine loses power during the sync after an answer. Else only the process is killed."""
    fleet.launch()
    environment, delay_ms = slow_syncs(fleet)
    wallet, ids = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10 * PRICE), {}

    def buy():
        with httpx2.Client(transport=PayingTransport(wallet, Tap(ids)), timeout=90) as client:
            require(client.get(f"{gate}/work").text == "work")

    with Disk(fleet, "gate") as disk:
        gate = fleet.gate(env=environment)
        fleet.api.on_work = lambda: delay_ms.write_text("3000")
        buy()
        disk.crash(loses_power=trigger)
        if trigger:
            lose_shared_memory(fleet)
        fleet.gate()
        disown(fleet, gate, *ids)
        buy()
        assert within(10, lambda: charged(fleet) == 2 * PRICE)


def test_a_wallet_whose_answer_a_reboot_cut_off_has_credit_for_that_call_alone(fleet, trigger):
    """Trigger: the machine goes down during a slow sync of the second call's charge, and not just after its answer."""
    fleet.launch()
    fleet.json("deposit 1000 --hub 0 --key other.key")
    environment, delay_ms = slow_syncs(fleet)
    gate, ids = fleet.gate(env=environment), {}

    def buy(wallet):
        with httpx2.Client(transport=PayingTransport(wallet, Tap(ids)), timeout=90) as client:
            return client.get(f"{gate}/work").text

    payer, stranger = (
        Wallet.from_key_file(fleet.folder / f"{name}.key", account=f"0/{index}", per_run=10 * PRICE)
        for index, name in enumerate(["payer", "other"])
    )
    require(buy(payer) == "work")
    if trigger:
        fleet.api.on_work = lambda: delay_ms.write_text("25000")
    with ThreadPoolExecutor() as threads:
        call = threads.submit(buy, payer)
        until("the charge", lambda: charged(fleet) == 2 * PRICE and (trigger or call.done()))
        delay_ms.unlink(missing_ok=True)
        fleet.kill("gate")
        served = 1 + (call.exception() is None)
    fleet.api.on_work = lambda: None
    lose_shared_memory(fleet)
    fleet.gate()
    fleet.kill("gate")
    fleet.gate()

    # Neither of these gains anything by its lie.
    first, second = ids
    disown(fleet, gate, second, "other", 1)
    disown(fleet, gate, first)
    for number, wallet in enumerate([stranger, payer, payer]):
        assert buy(wallet) == "work"
        assert charged(fleet) == (3 if wallet is stranger else served + 1 + number) * PRICE


def test_a_wallet_does_not_call_a_forgotten_attempt_refused(fleet, trigger):
    """Trigger: the hub's answers are lost for 1.5 s, and it has forgotten the attempts when the gateway asks again."""
    fleet.launch()
    fleet.kill("hub0-0")
    with open(fleet.folder / fleet.folders["hub0-0"] / "node.toml", "a") as settings:
        settings.write(f"\n[limits]\nretry_horizon = {2 if trigger else 1000}\n")
    fleet.start("hub0-0")
    until("the hub", lambda: fleet.is_ready("hub0-0"))
    proxy, gate, told = fleet.proxy_hub(), fleet.gate(), []
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5, on_payment=told.append)
    with httpx2.Client(transport=PayingTransport(wallet), timeout=60) as client, ThreadPoolExecutor(6) as pool:

        def buy():
            return client.get(f"{gate}/work").status_code

        require(buy() == 200 and buy() == 200)
        proxy.mutes_after = 0
        calls = []
        for _ in range(6):
            calls.append(pool.submit(buy))
            time.sleep(0.25)
        proxy.mutes_after = None
        require([call.result() for call in calls] == [200] * 6)
    may_be_charged = sum(it.amount for it in told if it.status != "refused")
    words = [(it.status, it.amount, it.reason) for it in told]
    assert fleet.spent() <= may_be_charged, f"charged {fleet.spent()} for work of {8 * PRICE}, and told {words}"


def test_a_call_feels_a_slow_disk_at_most_twelve_times_over_and_is_charged_once(fleet, trigger):
    """Trigger: each sync at the gateway takes 2.5 s."""
    fleet.launch()
    environment, delay_ms = slow_syncs(fleet)
    gate = fleet.gate(env=environment)
    fleet.sell(gate)
    payment = fleet.payment(gate)
    if trigger:
        delay_ms.write_text("2500")
    began = time.monotonic()
    fleet.sell(gate, payment)
    assert 3 * 2.5 * trigger <= time.monotonic() - began <= 12 * 2.5
    delay_ms.write_text("0")
    assert fleet.spent() == fleet.received() == 2 * PRICE


@pytest.mark.parametrize(
    "sync_ms",
    [
        "1100",
        pytest.param("1500", marks=pytest.mark.xfail(reason="known bug: journal/bugs/gateways/slow-syncs-add-up.md")),
    ],
)
def test_a_gateway_whose_syncs_are_slow_answers_within_10_s(fleet, trigger, sync_ms):
    """Trigger: each sync at the gateway takes that long, while a wallet makes two calls a second, of 0.2 s each."""
    fleet.launch()
    environment, delay_ms = slow_syncs(fleet)
    gate = fleet.gate(env=environment)
    fleet.api.on_work = lambda: time.sleep(0.2)
    wallet = Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=10**5)
    with httpx2.Client(transport=PayingTransport(wallet), timeout=60) as client, ThreadPoolExecutor(20) as pool:

        def buy():
            began = time.monotonic()
            require(client.get(f"{gate}/work").text == "work")
            return round(time.monotonic() - began, 1)

        buy()
        if trigger:
            delay_ms.write_text(sync_ms)
        calls = []
        for _ in range(20):
            calls.append(pool.submit(buy))
            time.sleep(0.5)
        waits = [call.result() for call in calls]
    assert max(waits) <= 10, f"the calls took {waits} s"
