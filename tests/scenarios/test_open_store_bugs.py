"""What a provider's store still gets wrong. Each trigger is named in its bug's entry."""

import shutil
import subprocess

import pytest

from disks import mount
from fleet import FEE, PRICE, Api, within
from test_shared_store import status_of


@pytest.mark.xfail(reason="known bug: journal/bug-new-damaged-row-needs-a-restore.md")
def test_one_payers_damaged_row_stops_no_other_payer(fleet, shop, trigger):
    fleet.launch()
    fleet.do("deposit 100000 --hub 0 --key other.key")
    shop.sell(gate := shop.start(0), 2)
    if trigger:
        shop.database.sql("UPDATE meterline.signer SET body = set_bit(body, 20, 1)")
    status_of(shop, gate, 0)
    shop.spawn(1)
    assert shop.has_started(1)
    shop.sell(f"http://{fleet.host}:8403", 1, "other")


class LargeAnswers(Api):
    def do_GET(self):
        self.send_response(200)
        self.send_header("content-length", str(4 << 20))
        self.end_headers()
        self.wfile.write(b"x" * (4 << 20))


@pytest.mark.xfail(reason="known bug: journal/bug-new-answers-fill-the-database.md")
def test_stored_answers_do_not_fill_the_databases_disk(fleet, shop, trigger):
    fleet.launch()
    shop.serve(LargeAnswers if trigger else Api)
    database, data = shop.database, shop.database.data
    database.snapshot(), database.kill()
    mount("-t", "tmpfs", "-o", "size=100m", "none", data)
    try:
        subprocess.run(["cp", "-aT", database.folder / "snapshot", data], check=True)
        shutil.rmtree(data / "pg_wal")
        (data / "pg_wal").symlink_to(database.folder / "snapshot/pg_wal")
        database.start()
        gate = shop.start(0)
        for total in range(1, 21):
            shop.buy(gate, total)
            assert shutil.disk_usage(data).free > 10 << 20
    finally:
        database.kill()
        subprocess.run(["umount", "--lazy", data], check=True)


@pytest.mark.xfail(reason="known bug: journal/bug-new-receipts-that-nobody-presents.md")
@pytest.mark.parametrize("obstacle", ["no fees", "a replaced store"])
def test_a_running_gateway_gets_every_receipt_paid_after_a_freeze(fleet, trigger, obstacle):
    fleet.launch()
    gate = fleet.gate()
    fleet.lose_the_hub(lambda: fleet.sell(gate))
    if trigger and obstacle == "no fees":
        fleet.do(f"transfer {fleet.balance('shop') - FEE} --to {fleet.keys['owner']} --key shop.key")
    elif trigger:
        fleet.kill("gate")
        fleet.freeze()
        fleet.do("forget-store --lost --key shop.key")
        fleet.gate("next")
    fleet.run(f"hub freeze {fleet.as_owner()}")
    assert within(20, lambda: fleet.balance("payee") == PRICE)
