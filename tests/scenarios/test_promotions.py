"""Instances find a promoted standby at once."""

import time

from fleet import require, within


def test_a_promotion_is_found_while_the_silent_primary_is_still_waited_for(fleet, shop):
    fleet.launch()
    standby = shop.database.standby(fleet.address())
    shop.start(0, url=f"{shop.database.url()}?connect_timeout=60")
    lease = "SELECT max(until_ms) FROM meterline.lease"
    require(within(30, lambda: standby.sql("SELECT to_regclass('meterline.lease')").strip()))
    shop.database.pause()
    time.sleep(4)
    standby.promote()
    last = standby.sql(lease)
    assert within(8, lambda: standby.sql(lease) != last)
