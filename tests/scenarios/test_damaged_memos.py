"""A damaged record that holds no money stops nothing."""

from test_damaged_rows import FLIP


def test_damage_to_what_a_store_can_learn_again_stops_no_sale(fleet, shop):
    fleet.launch()
    shop.sell(shop.start(0), 3)
    for is_repaired in False, True:
        shop.kill(0)
        shop.database.sql(f"UPDATE meterline.record SET {FLIP} WHERE name LIKE 'memo %'")
        if is_repaired:
            assert "`memo hot key`" in (said := shop.do("repair-store")) and "forget-store" not in said
        shop.spawn(0)
        assert shop.has_started(0), shop.log(0)
        shop.sell(f"http://{fleet.host}:8402", 0)
