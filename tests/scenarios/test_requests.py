"""A repeat of `accept --request` gets the first verdict."""

import json


def test_a_request_keeps_its_verdict_under_a_new_hot_key(fleet, trigger):
    """Trigger: the hot key is replaced between the runs."""
    fleet.launch()
    paid, early = fleet.voucher(250), fleet.voucher(600)

    def outcomes(key, *requests):
        lines = (f"accept {it} --key {key} --receipts shop.receipts --json" for it in requests)
        return [json.loads(fleet.run(line).out)["outcome"] for line in lines]

    requests, key = [f"{early} --price 350 --request 1", f"{paid} --request 2"], "shop.key"
    assert outcomes(key, *requests) == ["refused", "paid"]
    if trigger:
        for funded in fleet.new_key("new"), fleet.keys["payee"]:
            fleet.do(f"transfer 5000000 --to {funded} --key other.key")
        fleet.do(f"replace-key --provider 0 --new-key {(key := 'new.key')} --key payee.key")
    assert outcomes(key, *requests) == ["refused", "paid"]
