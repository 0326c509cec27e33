"""A payer that says falsely that it had no answer."""

import time

from callers import Signer
from disks import slow_syncs
from fleet import PRICE, require
from meterline import new_call_id
from test_gateway import charged, disown, lose_shared_memory


def test_a_payer_cannot_take_back_an_answer_that_left_an_unsynced_moment_before_a_kill(fleet):
    fleet.launch()
    environment, delay_ms = slow_syncs(fleet)
    gate, call = fleet.gate(env=environment), new_call_id()
    fleet.api.on_work = lambda: delay_ms.write_text("3000")
    require(fleet.buy(gate, Signer(fleet, fleet.offer(gate), gate).header(PRICE, call=call))[0] == 200)
    # The store writes what is waiting every few milliseconds, while its sync here takes 3 s.
    time.sleep(2)
    fleet.kill("gate")
    delay_ms.unlink()
    lose_shared_memory(fleet)
    fleet.gate()
    disown(fleet, gate, call)
    assert charged(fleet) == PRICE
