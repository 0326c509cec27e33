"""A provider's commands say truly what was paid, and what is not known."""

import json
import resource
import signal
import subprocess
import time

import pytest

from fleet import FEE, PRICE, SHORT_WINDOW, VALIDATORS, require, until, within
from proxies import Proxy


def stopped_gateway_with_a_receipt(fleet):
    gate = fleet.gate()
    fleet.lose_the_hub(lambda: fleet.sell(gate))
    fleet.kill("gate", how=signal.SIGTERM)
    return fleet.freeze()


def test_exit_does_not_succeed_on_another_store_than_the_gateways(fleet, trigger):
    """Trigger: `exit` as docs/claiming.md gives it, without --receipts."""
    fleet.launch(SHORT_WINDOW)
    stopped_gateway_with_a_receipt(fleet)
    said = fleet.run("exit --hub 0 --key shop.key" + ("" if trigger else f" --receipts {fleet.store()}"))
    refunded = fleet.json("exit --key payer.key")["payer"]["refunded"]
    paid = fleet.balance("payee")
    assert said.code != 0 or paid == PRICE, f"paid {paid} of {PRICE}, the payer got {refunded} back; {said}"


def test_a_watcher_does_not_guard_another_store_than_the_gateways_in_silence(fleet, trigger):
    """Trigger: `claim --watch` as docs/claiming.md gives it, without --receipts."""
    fleet.launch(SHORT_WINDOW)
    closes = stopped_gateway_with_a_receipt(fleet)
    fleet.spawn("watch", "claim --watch --key shop.key" + ("" if trigger else f" --receipts {fleet.store()}"))
    fleet.reach(closes + 1)
    paid, log = fleet.balance("payee"), fleet.log("watch")
    assert paid == PRICE or "--receipts" in log, f"paid {paid} of {PRICE}; it said: {' '.join(log.split())}"


def test_exit_does_not_succeed_on_the_empty_store_of_a_new_key(fleet, trigger):
    """Trigger: the provider has replaced its hot key, and the default store is named after the key's file."""
    fleet.launch(epoch_ms=600_000)
    fleet.accept(900)
    if trigger:
        for key in fleet.new_key("new"), fleet.keys["payee"]:
            fleet.do(f"transfer {1000 * FEE} --to {key} --key other.key")
        fleet.do("replace-key --provider 0 --new-key new.key --key payee.key")
    fleet.kill("hub0-0")
    fleet.freeze()
    before = fleet.balance("payee")
    said = fleet.run(f"exit --hub 0 --key {'new' if trigger else 'shop'}.key")
    paid = fleet.balance("payee") - before
    assert paid == 900 or (trigger and said.code != 0), f"{paid} of 900 was paid; {said}"


def test_claim_does_not_succeed_while_a_receipt_at_a_frozen_hub_is_unpaid(fleet, trigger):
    """Trigger: the dead hub is frozen, so that the receipt has a deadline."""
    fleet.launch(SHORT_WINDOW)
    fleet.lose_the_hub(lambda: fleet.accept(90))
    if trigger:
        fleet.freeze()
    said = [fleet.run(f"{command} --key shop.key") for command in ("claim --wait", "statement --csv")]
    paid = fleet.balance("payee")
    assert said[0].code != 0 or paid == 90, f"paid {paid} of 90; claim: {said[0]}; statement: {said[1]}"


def test_earlier_earnings_do_not_hide_an_unpaid_receipt(fleet, trigger):
    """Trigger: the provider had earned 500 from another payer before its store began."""
    fleet.launch(SHORT_WINDOW)
    if trigger:
        fleet.json("deposit 1000 --key other.key")
        fleet.json("pay 500 --to 0 --key other.key --provider-key shop.key")
        fleet.claim()
    fleet.accept(1)
    fleet.claim()
    fleet.lose_the_hub(lambda: fleet.accept(90))
    fleet.reach(fleet.freeze() + 1)
    said = fleet.run("exit --hub 0 --key shop.key")
    assert said.code == 1 and "90 is unpaid" in said.out, f"90 was never paid; {said}"


def test_exit_succeeds_at_a_hub_that_has_paid_everything(fleet, trigger):
    """Trigger: the payer has left nothing in the pool when the hub is frozen. Else it leaves one unit."""
    fleet.launch()
    fleet.accept(250)
    fleet.claim()
    fleet.do(f"withdraw {999_749 + trigger} --key payer.key")
    fleet.freeze()
    within(15, lambda: not any(fleet.folder.glob("out/validator-*/data/*-last")))
    said = fleet.run("exit --hub 0 --key shop.key")
    assert said.code == 0, said


def test_forget_store_waits_for_the_end_of_a_long_epoch(fleet, trigger):
    """Trigger: the hub's epoch is longer than the minute that the command allows for a root."""
    fleet.launch(epoch_ms=100_000 if trigger else 2000)
    said = fleet.run("forget-store --lost --key shop.key", seconds=300)
    assert said.code == 0 and "posted no root" not in said.err, said


def test_the_retry_that_accept_suggests_keeps_the_price(fleet, trigger):
    """Trigger: the hub is down at the first try, and the provider runs the command that `accept` suggests."""
    fleet.launch()
    line = f"accept {fleet.voucher(1)} {fleet.request()} --price 100"
    if trigger:
        fleet.kill("hub0-0")
        line = fleet.run(f"{line} --key shop.key").out.split("find out with: ")[1].replace("'", "")
        fleet.start("hub0-0")
    said = fleet.run(f"{line} --key shop.key")
    assert said.code == 1, f"a step of 1 at a price of 100; {said}"


def test_accept_does_not_call_a_payment_refused_that_the_frozen_root_pays(fleet, trigger):
    """Trigger: the hub is frozen while its answer to `accept` is lost."""
    fleet.launch()
    proxy = fleet.proxy_hub()
    fleet.accept(10)
    voucher = fleet.voucher(90)
    proxy.mutes_after = 3
    accepting = fleet.spawn("accept", f"accept {voucher} {fleet.request()} --price 90 --key shop.key")

    def rooted():
        return json.loads(fleet.run("proof 0/0 --key shop.key --json").out).get("total") == 100

    until("a root with the payment", rooted)
    if trigger:
        fleet.freeze()
    time.sleep(0.5)
    proxy.mutes_after = None
    code = accepting.wait()
    fleet.json("claim --key shop.key")
    paid = fleet.balance("payee") - 10
    assert code != 1 or paid == 0, f"the payer paid {paid}; exit code {code}: {fleet.log('accept').strip()[:200]}"


def test_accept_does_not_report_a_failure_if_its_store_fails_after_the_receipt(fleet, trigger):
    """Trigger: the store's files can grow no more, as on a full disk, while `accept` waits for the hub."""
    fleet.launch()
    fleet.json(f"accept {fleet.voucher(10)} {fleet.request()} --key shop.key")
    line = f"accept {fleet.voucher(90)} {fleet.request()} --price 90 --key shop.key"
    fleet.kill("hub0-0", how=signal.SIGSTOP)
    # Python ignores SIGXFSZ, and so then does the child: a write that is too large only fails.
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
    accepting = subprocess.Popen(fleet.command(line), cwd=fleet.folder, restore_signals=False, **pipes)
    time.sleep(2)
    if trigger:
        size = (fleet.folder / "shop.receipts-wal").stat().st_size
        resource.prlimit(accepting.pid, resource.RLIMIT_FSIZE, (size, size))
    fleet.kill("hub0-0", how=signal.SIGCONT)
    out = accepting.communicate()[0]
    code, again = accepting.returncode, None
    if code == 1:
        again = fleet.run(line)
    fleet.claim()
    paid = fleet.balance("payee") - 10
    told = f"exit code {code}: {out.strip()[:200]}; again: {again}"
    assert paid == 0 or code != 1 or again.code == 0, f"the payer paid {paid}; {told}"


def test_accept_does_not_call_a_payment_refused_after_the_retry_horizon(fleet, trigger):
    """Trigger: the hub's retry horizon, set to 2, has passed when `accept --attempt` asks after a lost answer."""
    fleet.launch()
    fleet.kill("hub0-0")
    with open(fleet.folder / "out/hub0-0/node.toml", "a") as settings:
        settings.write(f"\n[limits]\nretry_horizon = {2 if trigger else 1000}\n")
    fleet.start("hub0-0")
    proxy = fleet.proxy_hub()
    fleet.json(f"accept {fleet.voucher(10)} {fleet.request()} --key shop.key")
    line = f"accept {fleet.voucher(90)} --price 90 --key shop.key"
    proxy.mutes_after = 3
    lost = fleet.run(f"{line} {fleet.request()} --json")
    require(lost.code == 3, lost)
    proxy.mutes_after = None
    for _ in range(5):
        fleet.json(f"accept {fleet.voucher(1)} {fleet.request()} --price 1 --key shop.key")
    said = fleet.run(f"{line} --attempt {json.loads(lost.out)['submission']['attempt']}")
    fleet.claim()
    paid = fleet.balance("payee") - 15
    assert said.code != 1 or paid == 0, f"the payer paid {paid}; {said}"


def test_verify_fails_for_a_replay_that_accept_refused(fleet, trigger):
    """Trigger: the voucher in the pipeline of docs/claiming.md is refused as a replay, and not as a forgery."""
    fleet.launch()
    voucher = fleet.voucher(100)
    fleet.json(f"accept {voucher} {fleet.request()} --key shop.key")
    if not trigger:
        voucher = voucher.replace('"total":100', '"total":101')
    key = fleet.json("status")["hubs"][0]
    key = key.get("key") or key["info"]["key"]
    accepted = fleet.run(f"accept {voucher} {fleet.request()} --key shop.key --json")
    require(accepted.code == 1, accepted)
    said = fleet.run(f"verify --hub-key {key}", accepted.out)
    assert said.code != 0, f"`accept` refused, and the pipeline gave {said}"


def test_verify_does_not_take_a_proof_for_a_receipt(fleet, trigger):
    """Trigger: what is checked with another hub's key is a proof, and not a receipt."""
    fleet.launch()
    text = fleet.run(f"accept {fleet.voucher(1000)} {fleet.request()} --key shop.key --json").out
    if trigger:
        fleet.claim()
        text = fleet.run("proof 0/0 --key shop.key --json").out
    said = fleet.run(f"verify --hub-key {fleet.keys['other']}", text)
    assert said.code != 0, said


@pytest.mark.parametrize("is_lost", [False, True])
def test_forget_store_does_not_wait_for_a_hub_that_the_provider_never_used(fleet, trigger, is_lost):
    """Trigger: hub 1 has no money for fees, and so posts no roots. The provider sells only at hub 0."""
    fleet.launch(hubs=2, epoch_ms=2000)
    fleet.sell(fleet.gate())
    fleet.kill("gate")
    if trigger:
        balance = fleet.json("status --key out/hub1-0/hub.key")["balance"]
        fleet.do(f"transfer {balance - 5 * FEE} --to {fleet.keys['other']} --key out/hub1-0/hub.key")
        time.sleep(12)
    said = fleet.run("forget-store --key shop.key " + ("--lost" if is_lost else f"--receipts {fleet.store()}"))
    assert said.code == 0, said


def test_the_retry_that_accept_suggests_keeps_the_cap(fleet, trigger):
    """Trigger: the provider runs the command that `accept --cap` suggests. Else it adds the cap again."""
    fleet.launch()
    fleet.do(f"accept {fleet.voucher(10)} {fleet.request()} --cap 100 --key shop.key")
    fleet.kill(*VALIDATORS)
    first = fleet.run(f"accept {fleet.voucher(5000)} {fleet.request()} --cap 100 --key shop.key")
    require(first.code == 3, first)
    line = first.out.split("find out with: ")[1].replace("'", "")
    said = fleet.run(f"{line} --key shop.key" + " --cap 100" * (not trigger))
    assert said.code != 0, f"5000 was taken with no root, at a cap of 100; first: {first}; then: {said}"


def test_commands_wait_for_a_long_epoch_behind_relays(fleet, trigger):
    """Trigger: the provider cannot reach the hub's listed address. Its relay uses the private port."""
    fleet.launch(relays=1, epoch_ms=70_000)
    site, listed = fleet.hubs[0][0][0], fleet.address()
    voucher = fleet.voucher(PRICE)
    if not trigger:
        Proxy(listed, site["clients"])
    config = fleet.folder / "out/relay-0/node.toml"
    config.write_text(config.read_text().replace(site["clients"], listed))
    fleet.do(f"hub set-addresses {listed} {fleet.as_owner()}")
    fleet.kill("relay-0")
    fleet.start("relay-0")
    until("the relay", lambda: fleet.is_ready("relay-0"))
    fleet.do(f"accept {voucher} {fleet.request()} --key shop.key")
    lines = {"claim": "claim --wait", "forget": "forget-store --lost"}
    running = [fleet.spawn(name, f"{line} --key shop.key") for name, line in lines.items()]
    codes, said = [it.wait(200) for it in running], [fleet.log(it) for it in lines]
    assert codes == [0, 0] and "posted no root" not in said[1], said
