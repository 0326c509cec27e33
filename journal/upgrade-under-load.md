# Upgrading a fleet under load

The load and the checker are those of `2e0b9e42`, through its `bench-part`, so the run also shows that old clients work with new nodes. A second case does the same for a gateway and a wallet. We did not teach `meterline bench` to swap programs, since its clients would then be the new ones.

These are all the runs of the nodes' case, on one 32-core Xeon.

| Hubs, pairs, rate of each | The machine | Result |
|---|---|---|
| 1, 2 million, 5,000 | A load of 75 | The generator was not ready by its start |
| 1, 100,000, 3,000 | A load of 125, with 10 cores stolen | No violation, but **one voucher was shed.** That was in a stall while validators restarted, and not in the hub's pause of 4.6 s |
| 2, 2 million, 50,000 | Other tests ran, with 1.8 cores stolen | No violation, none unserved, and receipted equalled paid. The hubs' longest waits were 2.9 and 3.8 s |

The pause at 50 million pairs has not been measured.

The old `examples/paywall/api.py` sends no length, so the gateway no longer sells its answers by default. The program runs unchanged once its `gate.toml` has the changelog's step. We kept the safe default.
