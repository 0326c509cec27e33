"""Which receipt a relay shows to a hub that may have been restored."""

from fleet import require, until, within
from test_restored_machines import LONG_EPOCH_MS, ONE, has_stopped, snapshot


def test_a_replay_does_not_hide_a_lost_receipt(fleet):
    fleet.launch(epoch_ms=LONG_EPOCH_MS, relays=1)
    fleet.do("deposit 1000000 --hub 0 --key other.key")
    first = f"accept {fleet.voucher(10)} --key shop.key"
    fleet.do(f"{first} {fleet.request()}")
    restore = snapshot(fleet, ONE)

    def is_relayed(line):
        def receipts():
            return sum(value for name, value in fleet.metrics("relay-0").items() if "receipt" in name)

        before = receipts()
        fleet.run(line)
        return receipts() > before

    until("a relayed sale", lambda: is_relayed(f"accept {fleet.voucher(90, 'other')} {fleet.request()} --key shop.key"))
    require(is_relayed(f"{first} {fleet.request()}"), "the replay went past the relay")
    restore(unnoticed=True)
    fleet.start(*ONE)
    assert within(30, lambda: has_stopped(fleet, ONE))
