# After a reload, a charged call's retry got 404 or ran again

State: fixed
Found by: an independent test of the gateway
Cost: A payment header on a free route now has its signature checked, and a retry there reads the store.

The gateway judged a request by the current catalog before it read its order. So a retry for a route, tool or model that had been removed was refused, and one that had become free ran twice.

Wherever the catalog would refuse a request or pass it on unpaid, a retry is now first answered from its call's row. A payment for a removed route is also served within `price_grace_s`.

The tests are in `tests/scenarios/test_reloads.py`.
