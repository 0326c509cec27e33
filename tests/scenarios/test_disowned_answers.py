"""A payer that says falsely that it had no answer."""

from callers import Signer
from disks import slow_syncs
from fleet import PRICE, require, until
from meterline import new_call_id
from test_gateway import charged, disown, lose_shared_memory


def test_a_payer_cannot_take_back_an_answer_that_left_just_before_its_containers_end(fleet):
    fleet.launch()
    environment, delay_ms = slow_syncs(fleet)
    gate, call = fleet.gate(env=environment), new_call_id()
    fleet.api.on_work = lambda: delay_ms.write_text("3000")
    require(fleet.buy(gate, Signer(fleet, fleet.offer(gate), gate).header(PRICE, call=call))[0] == 200)
    notes = fleet.folder / "gate-data/answered"
    until("the note", lambda: not notes.exists() or notes.stat().st_size)
    fleet.kill("gate")
    delay_ms.unlink()
    lose_shared_memory(fleet)
    fleet.gate()
    disown(fleet, gate, call)
    assert charged(fleet) == PRICE
