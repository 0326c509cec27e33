"""A damaged record that holds no money stops nothing."""

# A gateway reads the first when it starts, and its watcher reads the second before each claim.
MEMOS = "(VALUES ('memo replaced-prices'), ('memo claim')) AS memo (name)"
DAMAGE = f"""DELETE FROM meterline.record WHERE name IN (SELECT name FROM {MEMOS});
    INSERT INTO meterline.record SELECT name, 1, 'damaged' FROM {MEMOS}"""


def test_damage_to_what_a_store_can_learn_again_stops_no_sale(fleet, shop):
    fleet.launch()
    shop.sell(shop.start(0), 3)
    for is_repaired in False, True:
        shop.kill(0)
        shop.database.sql(DAMAGE)
        if is_repaired:
            assert "`memo replaced-prices`" in (said := shop.do("repair-store")) and "forget-store" not in said
        shop.spawn(0)
        assert shop.has_started(0), shop.log(0)
        shop.sell(f"http://{fleet.host}:8402", 0)
