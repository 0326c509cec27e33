# Providers stayed with one slow relay and shed vouchers, while every replica had room

State: fixed
Found by: a tester of the replicas
Cost: A slow relay's busy providers connect straight to the replicas, for 20 to 40 s at a time. In an overload of the whole hub, they make a few handshakes there and stay where they are.

**How it showed.** One relay of two had its links to the hub limited to 1.5 Mbit/s for 40 s. In two runs, 48,358 and 61,448 of 300,000 vouchers were not served.

**The cause.** Only a link to a replica [looked for relief](k8-starved-replica.md). A relay's own links were meant to do that for its providers, but they cannot help if the relay is the slow part.

**The fix.** A link that keeps falling behind at a relay now also moves to a replica that has no queue. One run of the same case then served every voucher, within 2.1 s.

A provider whose own backlog stays short does not move, and neither does one whose only waiting payers are held back.

**The test.** `a_provider_leaves_a_starved_relay_unless_the_replicas_are_starved_too`.
