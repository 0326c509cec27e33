"""A backup, a distant standby or a damaged answer does not stop a provider that sells from PostgreSQL."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from fleet import PRICE, require, until, within
from meterline import Wallet, new_call_id, paying_client
from processes import Process
from proxies import OnThread
from servers import environment
from test_stores import back_up, restore


class Distant(OnThread):
    def on_read(self, stream):
        time.sleep(0.04)

    def on_end(self, stream):
        stream.connection.close()


def test_selling_resumes_after_an_outage_while_a_dump_holds_its_locks(fleet, shop):
    fleet.launch()
    database = shop.database
    shop.sell(gate := shop.start(0), 1)
    tables = database.sql("SELECT string_agg('meterline.' || tablename, ',') FROM pg_tables WHERE tableowner = 'shop'")
    hold = f"BEGIN; LOCK {tables} IN ACCESS SHARE MODE; SELECT pg_sleep(600)"
    command = database.command(database.programs / "psql", *database.as_admin(), "-c", hold, "shop")
    fleet.processes["dump"] = Process(fleet.folder / "dump.log", *command, cwd="/", env=environment()).child
    until("the locks", lambda: database.sql("SELECT 1 FROM pg_stat_activity WHERE wait_event = 'PgSleep'"))
    database.sql("ALTER USER shop NOLOGIN")
    database.sql("SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE usename = 'shop'")
    until("the outage", lambda: shop.readiness(0)[0] == 503)
    database.sql("ALTER USER shop LOGIN")
    assert within(30, lambda: shop.buy(gate, 2)[0] == 200), shop.readiness(0)


def test_instances_and_commands_follow_a_distant_standby_while_the_old_primary_runs_on(fleet, shop):
    fleet.launch()
    standby = shop.database.standby(fleet.address())
    link = Distant(fleet.address(), standby.address)
    url = shop.database.url().replace(standby.address, link.address)
    shop.sell(gate := shop.start(0, url=url), 1)
    standby.promote()
    assert within(30, lambda: shop.buy(gate, 2)[0] == 200), shop.readiness(0)
    assert fleet.json(f"books --receipts {url}")["period"]["received"] == str(2 * PRICE)


def test_a_damaged_answer_is_not_served_and_stops_no_sale(fleet, shop):
    fleet.launch()
    gate, call = shop.start(0), new_call_id()
    fleet.sell(gate, shop.signer(gate).header(PRICE, call=call, seq=1))
    shop.database.sql("UPDATE meterline.answer SET body = overlay(body PLACING 'W' FROM length(body) - 7)")
    assert fleet.buy(gate, shop.signer(gate).header(PRICE, call=call, seq=2))[0] == 410
    shop.sell(gate, 2), shop.sell(shop.start(1), 3)


@pytest.mark.parametrize("is_file", [False, True])
def test_a_provider_goes_on_from_a_backup_while_a_hub_is_being_retired(fleet, shop, is_file):
    fleet.launch(hubs=2)
    fleet.sell(gate := fleet.gate() if is_file else shop.start(0))
    fleet.do(f"hub freeze {fleet.as_owner(1)}")
    if is_file:
        fleet.kill("gate"), back_up(fleet, "gate"), restore(fleet, "gate")
    else:
        shop.kill(0), shop.database.dump(), shop.database.restore()
    said = fleet.run(f"forget-store --key shop.key --receipts {fleet.store() if is_file else shop.database.url()}")
    assert said.code == 0 and "old copy" in said.err, said
    fleet.gate() if is_file else shop.start(0)
    fleet.sell(gate)


class HoldsAnswers(OnThread):
    """A commit with an answer waits here until `is_open` is set, as if the link were narrow."""

    is_open = has_held = False

    def holds_back(self, stream):
        holds = not self.is_open and b"BaseHTTP" in stream.held
        self.has_held |= holds
        return holds


def test_an_instance_keeps_its_lease_while_it_sends_an_answer(fleet, shop):
    fleet.launch()
    database, link = shop.database, HoldsAnswers(fleet.address(), shop.database.address)
    gate = shop.start(0, url=database.url().replace(database.address, link.address))
    with ThreadPoolExecutor() as threads:
        call = threads.submit(shop.buy, gate, 1)
        until("the answer", lambda: link.has_held)
        first = database.sql(lease := "SELECT until_ms FROM meterline.lease")
        is_renewed = within(10, lambda: database.sql(lease) != first)
        link.is_open = True
        link.wake()
        require(call.result()[0] == 200)
    assert is_renewed


def test_a_name_that_the_databases_encoding_lacks_stops_no_sale(fleet, shop):
    fleet.launch()
    shop.database.sql("DROP DATABASE shop", "postgres")
    shop.database.sql("CREATE DATABASE shop OWNER shop ENCODING 'LATIN1' TEMPLATE template0", "postgres")
    fleet.start_api()
    fleet.write_gate_config(settings=f'store = "{shop.database.url()}"')
    (file := fleet.folder / "gate.toml").write_text(file.read_text().replace("/work", "/\\u901a"))
    fleet.spawn("gate", "gate gate.toml")
    until("the gateway", lambda: "listening on" in fleet.log("gate"))
    with paying_client(Wallet.from_key_file(fleet.folder / "payer.key", account="0/0", per_run=PRICE)) as client:
        assert client.get(f"http://{fleet.host}:8402/%E9%80%9A", timeout=20).text == "work"
    assert [it["route"] for it in fleet.json(shop.line("sales"))["sold"]] == ["/%E9%80%9A"]
