# Upgrading a fleet under load

The load and the checker are those of `2e0b9e42`, through its `bench-part`, so the run also shows that old clients work with new nodes. A second case does the same for a gateway and a wallet. We did not teach `meterline bench` to swap programs, since its clients would then be the new ones.

These are all the runs of the nodes' case, on one 32-core Xeon.

| Hubs, pairs, rate of each | The machine | Result |
|---|---|---|
| 1, 2 million, 5,000 | A load of 75 | The generator was not ready by its start |
| 1, 100,000, 3,000 | A load of 125, with 10 cores stolen | No violation, but **one voucher was shed.** That was in a stall while validators restarted, and not in the hub's pause of 4.6 s |
| 2, 2 million, 50,000 | Other tests ran, with 1.8 cores stolen | No violation, none unserved, and receipted equalled paid. The hubs' longest waits were 2.9 and 3.8 s |
| 1, 50 million, 50,000 | 16 cores, while builds filled the other 16 | As above. The longest wait was 12.7 s, of which 6.4 s went on restoring 4.3 GB of layers, in all three replicas at once |
| 2, 2 million, 50,000 | The same | As above. The longest waits were 4.3 and 5.6 s |

The run at 50 million pairs came before the last changes to a hub's start.

The old `examples/paywall/api.py` sends no length, so for a while it needed `allow_unframed`. The gateway now [sells short, whole JSON](../bugs/gateways/crash-without-framing.md), and all of that release's examples run unchanged.
