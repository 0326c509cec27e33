# How an operator weights or refuses a party

## The problem

Weights were read from each node's file at its start, and there was no way to refuse anyone. An operator under attack would have had to edit and restart every replica and every relay.
Each relay also counted rates for itself, so a relay that had just started knew none, and neither did the one that a provider moved to.

## Where the rules live

We built only the last of these.

| Option | For | Against |
|---|---|---|
| A command on each node's `--http` port | It is the same for all kinds of node | That port has no authentication, and a hub with 24 relays needs 27 calls. A restart forgets them |
| A file that each node reads again when it changes | It is durable, and needs no protocol | It must be copied to every machine, and nodes that miss it disagree |
| **The hub's log** | One authenticated command holds at every replica and through every restart. Relays copy it. A payer's refusal depends on state, so it must go through the log anyway (R3) | A hub that has no leader cannot be changed. It is not serving then either |

A change names the version of the rules that it applies to. A proposal can outlive its query, and a delayed "refuse" could otherwise undo a later "reset".

**A provider is refused at the door, and a payer in the escrow.** The point of refusing a provider is to stop paying for its signature checks, so its first frame of vouchers ends the connection. It may still ask about its pairs,
which it needs for vouchers that were on their way. A payer's vouchers come on an honest provider's connection, so each gets a refusal of its own. That check comes after the one for a retry, which still gets its receipt (R4).

**Validators and the ledger only show who is throttled.** Refusing a party there would keep it from money that it has earned, and their callers are nearly all anonymous.

## Rates

Reading the code showed three holes in "rates stand still during an overload".

- Only the overloaded replica stood still. The others counted the flood from the log, and established it. An overload at any replica or relay now goes through the log.
- An overload is noticed 200 ms after it begins, and one voucher is enough to be established. A period now counts only once the next has also passed without one.
- A replica that restarted knew no rates, and would have told its relays so. The leader now repeats a page of its rates each second, which a new replica takes until it has counted 8 s itself. That is at most 16 KiB a second in the log.

A relay that is overloaded stops all of its hub's rates from changing. So one machine can keep newcomers from becoming established, for as long as it floods. They are still served from the spare line, and an operator can weight them.

## One budget of bytes

Each port had its own budget, and a relay's queues were in neither: 40 hubs with six full links each would have been about 10 GB. Both ports now share one. A fixed split would have starved a validator's private port,
where 40 hubs may each hold a few frames of 1 MiB. So the private port takes what it needs, up to three quarters, and the public port gives way.
