"""Both stores keep a call's answer for its time, within their room."""

import shutil
import subprocess
import time
from pathlib import Path

import pytest

from disks import mount
from file_systems import preloading
from fleet import PRICE, Api, until
from meterline import new_call_id

AN_HOUR_LATER = """CREATE OR REPLACE FUNCTION meterline.now_ms() RETURNS int8 LANGUAGE sql AS
    $$ SELECT (extract(epoch FROM clock_timestamp() + '1 hour') * 1000)::int8 $$"""


class LargeAnswers(Api):
    def do_GET(self):
        self.send_response(200)
        self.send_header("content-length", str(4 << 20))
        self.end_headers()
        self.wfile.write(b"x" * (4 << 20))


def test_stored_answers_do_not_fill_the_databases_disk(fleet, shop, trigger):
    fleet.launch()
    shop.serve(LargeAnswers if trigger else Api)
    database, data = shop.database, shop.database.data
    database.sql("ALTER DATABASE shop SET meterline.answers = '12MB'")
    database.snapshot(), database.kill()
    mount("-t", "tmpfs", "-o", "size=100m", "none", data)
    try:
        subprocess.run(["cp", "-aT", database.folder / "snapshot", data], check=True)
        shutil.rmtree(data / "pg_wal")
        (data / "pg_wal").symlink_to(database.folder / "snapshot/pg_wal")
        database.start()
        gate = shop.start(0)
        for total in range(1, 21):
            shop.sell(gate, total)
            assert shutil.disk_usage(data).free > 10 << 20
    finally:
        database.kill()
        subprocess.run(["umount", "--lazy", data], check=True)


@pytest.mark.parametrize("store", ["file", "database"])
def test_a_lost_answer_is_fetched_after_a_step_of_the_stores_clock(fleet, shop, trigger, store):
    """Trigger: the clock steps an hour ahead."""
    fleet.launch()
    step = fleet.folder / "step"
    environment = preloading(Path(__file__).with_name("clock_ahead.c"), fleet.folder) | {"AHEAD_IF": str(step)}
    gate = fleet.gate(env=environment) if store == "file" else shop.start(0)
    signer, call = shop.signer(gate), new_call_id()
    fleet.sell(gate, signer.header(PRICE, call=call))
    if trigger:
        step.touch() if store == "file" else shop.database.sql(AN_HOUR_LATER)
        until("the step", lambda: "meterline_expired" in shop.buy(gate, 0)[1])
    time.sleep(3)  # A sweep comes every second.
    assert fleet.buy(gate, signer.header(PRICE, call=call, seq=9)) == (200, "work")


@pytest.mark.parametrize("size", ["1G", "-1"])
def test_a_mistyped_room_for_answers_stops_a_start(fleet, shop, size):
    fleet.launch()
    shop.database.sql(f"ALTER DATABASE shop SET meterline.answers = '{size}'")
    assert f"`meterline.answers` is `{size}`" in shop.refusal()
    shop.database.sql("ALTER DATABASE shop SET meterline.answers = '1.5 GB'")
    shop.sell(shop.start(0), 1)
