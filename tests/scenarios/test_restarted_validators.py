"""What it costs that a restarted validator counts as faulty until its hub's next root."""

import signal

from fleet import PRICE, VALIDATORS, until


def test_validators_that_count_as_faulty_still_prove_and_sign(fleet):
    fleet.launch()
    fleet.accept(PRICE)
    until("the root", lambda: f"earned={PRICE}" in fleet.log("hub0-0"))
    fleet.kill("hub0-0", *VALIDATORS, how=signal.SIGTERM)
    fleet.start(*VALIDATORS)
    until("a claim with no hub", lambda: fleet.run("claim --key shop.key").code == 0)
    assert fleet.balance("payee") == PRICE
    fleet.start("hub0-0")
    until("the next root", lambda: all(map(fleet.is_ready, ["hub0-0", *VALIDATORS])))
    fleet.accept(PRICE)
    fleet.claim()
    assert fleet.balance("payee") == 2 * PRICE
