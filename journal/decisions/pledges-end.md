# A pledge costs time, and never money

**The problem.** Three open bugs had one cause. A pledge never ended, so an API's own crash kept a tenth of a price from every refund. Once all of a payer's credit was pledged, its next lost answer was charged in full. And an answer that was stored for a retry stayed charged although nobody fetched it. An honest payer and a cheat look the same in all three, and each earlier patch had favoured one of them.

**The decision.** Doubt goes to the payer, and the provider's loss is a rate: in a day, ten times a signer's credit and charges, and its calls under way.

| | Before | Now |
|---|---|---|
| A cheat with 1,000 of credit, at a price of 100 | 10,000 of free work, once, and then it is charged | 10,100 a day, and then it is refused |
| An honest payer whose eleventh answer is lost | Pays 100 | Pays nothing, and adds 10 to its credit for the next call |
| A stored read that nobody fetches | Its price | What had left, after ten minutes |

## What was weighed

| Question | Chosen | Not chosen |
|---|---|---|
| When does the day start? | A time of its own, set by each pledge and each use of pledged credit | The balance's last change. A refund of the free part, or a payment, would start the day again. |
| How is restored credit kept from ending? | `Balance::doubted`, which charges use first and take-backs return | A trial looked for notes in the row of refunds. A repair leaves none, and one note would have kept all of that signer's later pledges for ever. Lowering the count to the pledge after each command fails too: a call takes the pledge while it runs, so one failed call would have washed it clean. |
| What of pledges from before the conversion? | All are doubted | Release 0.2.0 restored backups with no note, so any might be refunded twice. |
| What does a request for a refund do? | The free part goes now. A flag has the search for idle credit send the rest when the pledge ends. | To hold the whole request back saves one fee, but a pledge of 25 would keep 200,000 waiting for a day. To keep the request open would cost two questions to the ledger each round, all day. |
| Which unfetched answers come back? | Those of reads, also if their request or their instance ended without a word | A `POST` or a tool has had its effect, so hanging up would buy it for nothing. |
| What of an unpaid stream's pledge? | It stays within the call's unspent funds | To demand all that was written off would lock out a payer whose deposit had merely run out. |

An answer that broke off twice used to remember only the second count of what had left. That was harmless while the charge stood. With the take-back, a retry that hung up at once would have erased the first count, so the higher one is kept.

The retry that meets another sender was first given the verdict of a running call. A gateway answers a later payment for such a call with success, as for a stream. So under a failover, a repeated payment for a due answer got 200 with no answer and no bill, and its wallet stopped paying that provider. It now has a verdict of its own, which is always 409.
