# The fleet at its true shape, on separate machines

## The questions

On one 32-core machine, `market.toml` holds at scale 1.3 and fails at 1.4. Relays and senders then take 15 cores and the hub 9, so that run cannot say what the hub itself can carry.
The earlier run of 40 hubs had no relays, validators or watchers.

1. Does one hub carry `market.toml` at scale 4, and lose its leader within 2 s, once relays and senders have cores of their own?
2. Do the shared tiers let hubs add up? `fleet-5.toml` has five uneven hubs, 5.1 million vouchers a second, and 40,000 watchers.

A machine of this kind passes about 50,000 packets a second each way, and 2 million vouchers a second took 24 relays and 24 generators before. So the first question takes 59 machines.

The first runs left a third question. One replica's network cannot carry the hot hub of `fleet-5.toml`. Do the shared tiers carry its total, if that is spread over ten even hubs?
