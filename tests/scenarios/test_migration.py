"""A move from a file into PostgreSQL keeps everything, and never leaves two stores or none."""

import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from fleet import FEE, PRICE, require, until
from gateways import Gateway
from meterline import new_call_id
from test_backups import on_credit, starts
from test_gateway import charged, slow_syncs


def migration(fleet, shop):
    return f"migrate-store --key shop.key --receipts {fleet.store()} --to {shop.database.url()}"


@pytest.mark.parametrize("keeps_the_file", [False, True])
def test_a_file_does_not_sell_while_the_ledger_may_yet_record_its_move(fleet, shop, keeps_the_file):
    """The command stops for want of a fee, just where an interruption would leave its transaction under way."""
    fleet.launch()
    shop.sell(gate := fleet.gate(), 2)
    fleet.kill("gate", how=signal.SIGTERM)
    fleet.do(f"transfer {fleet.balance('shop') - FEE} --to {fleet.keys['other']} --key shop.key")
    require(fleet.run(migration(fleet, shop)).code != 0)
    fleet.do(f"transfer 1000000 --to {fleet.keys['shop']} --key other.key")
    assert not starts(fleet, "gate") and "migrate-store" in fleet.log("gate")
    if keeps_the_file:
        fleet.do(f"adopt-store --key shop.key --receipts {fleet.store()}")
        assert "migrate-store" in shop.refusal()
        fleet.gate()
    else:
        fleet.do(migration(fleet, shop))
        shop.start(0)
    assert [fleet.buy(gate, on_credit(fleet, gate))[0] for _ in range(2)] == [200, 402]


def test_a_stored_answer_can_be_fetched_after_the_move(fleet, shop):
    fleet.launch()
    gate, call = fleet.gate(), new_call_id()
    fleet.sell(gate, shop.signer(gate).header(PRICE, call=call, seq=1))
    fleet.kill("gate", how=signal.SIGTERM)
    fleet.do(migration(fleet, shop))
    shop.start(0)
    assert fleet.buy(gate, shop.signer(gate).header(PRICE, call=call, seq=2)) == (200, "work")
    assert shop.books() == (PRICE, PRICE)


def test_a_name_beyond_the_databases_encoding_is_moved_as_an_instance_would_save_it(fleet, shop):
    fleet.launch()
    gate = Gateway(fleet).start(f'route = [{{ path = "/検索", per_request = {PRICE} }}]')
    path = "/%E6%A4%9C%E7%B4%A2"
    assert gate.send(path, gate.signer(path).header(PRICE)).read() == b"run 1"
    fleet.kill("gate")
    shop.database.sql("DROP DATABASE shop", "postgres")
    shop.database.sql("CREATE DATABASE shop OWNER shop ENCODING 'LATIN1' TEMPLATE template0", "postgres")
    fleet.do(f"migrate-store --key shop.key --receipts {fleet.store()} --to {shop.database.url()}")
    assert f",{path},,0/0,1,{PRICE}," in shop.do("sales")


def test_a_move_does_not_leave_a_killed_gateways_unsent_answer_charged(fleet, shop):
    fleet.launch()
    environment, delay_ms = slow_syncs(fleet)
    fleet.sell(gate := fleet.gate(env=environment))
    fleet.api.on_work = lambda: delay_ms.write_text("25000")
    with ThreadPoolExecutor() as threads:
        call = threads.submit(fleet.buy, gate, fleet.payment(gate))
        until("the charge", lambda: charged(fleet) == 2 * PRICE)
        fleet.kill("gate")
        require(call.exception())
    assert "never sent" in fleet.run(migration(fleet, shop)).err, shop.books()
    fleet.gate(), fleet.kill("gate", how=signal.SIGTERM)
    fleet.do(migration(fleet, shop))
    assert shop.books() == (2 * PRICE, PRICE)
