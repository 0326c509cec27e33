# Relays prefer their own zone

## The problem

A relay dealt its links out to all replicas in turn. With three zones, two thirds of all vouchers and answers therefore crossed a zone on their way to the hub, which costs a round trip and is billed by the byte.

## Options

| | |
|---|---|
| A `zone` setting on relays and replicas | The ledger would have to list zones, and a wrong setting goes unnoticed |
| Timing a hello or a ping | A busy intake thread works on a beat of 1 ms, which is as long as the way to another zone. Links would follow the load, and all at once |
| The replica with the lowest round trip | With all replicas equally near, noise would choose one, and it would check every signature |
| **The kernel's time for TCP's handshake, with a margin** | Kept. No program at either end takes part in it |

The price is three empty connections every ten minutes from each relay to each replica. A proxy that ends TCP beside the relay makes all replicas look equally near, which is the old behaviour.

If most relays are in one zone, so is most of the signature checking. A link already left a replica that was too slow for it, but would have returned every 20 s. It now ignores zones for ten minutes.

## Not measured

The margin comes from the round trips that are usual between zones, and the tests use a scripted hub. `zones.toml` sets only the replicas apart, and has no relays.
