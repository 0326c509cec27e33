"""Instances find a promoted standby at once."""

import time

from fleet import require, until, within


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


def test_an_instance_goes_back_to_the_primary_after_it_has_refused_a_standby_that_lagged(fleet, shop):
    fleet.launch()
    standby = shop.database.standby(fleet.address(), is_synchronous=False)
    shop.sell(gate := shop.start(0), 1)
    until("the store", lambda: standby.sql("SELECT to_regclass('meterline.lease')").strip())
    standby.kill()
    shop.sell(gate, 2)
    shop.database.kill(), standby.start(), standby.promote()
    until("the refusal", lambda: "old copy" in shop.readiness(0)[1])
    standby.kill(), shop.database.start()
    assert within(60, lambda: shop.readiness(0)[0] == 200), shop.readiness(0)
    shop.sell(gate, 3)
