# The gateway keeps a call's money and answer in the store, and not in its own memory

**The problem.** A call's funds, its due answer and the way to pay for it all lived in one process. So later payments needed paths that named an instance, a lost answer could not be given again, and a dropped answer was charged unless a list of excuses applied: the payment was turned away, the hub had an outage, the gateway held the payment, or the answer was dropped early. Each excuse had been added for a bug.

**What we chose.** The gateway turns each request into one order, and each end of work into one commit that holds the charge and the answer. It keeps nothing else about money. The options below were reasoned, and only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where do later payments go? | The call's own path, with a query | A path of the gateway's own is dropped by a proxy that passes only `/v1/`. |
| When is a stream's rest withheld, and so free? | If it stops while its next event waits for money | By the reason for the stop. A payer that stops *reading* a stream that is paid in full would then get the work free, and could start another with the same pledged credit. A payer that hangs up while the stream waits could as well have said nothing, so to charge it would hurt only honest ones. |
| A payer hangs up just after it pays for a due answer | The charge is confirmed, and a retry fetches the answer | To leave it in doubt lets the payer disown it. That refund is not pledged, so the same money would buy unpaid work for ever. |
| A request ends between the commit that starts its call and the work | The call is unfunded again, and a retry runs it | To close it is right for the money, but then a connection that breaks during a payment, or a store's failover, fails the call. |
| A priced route's answer is passed on in pieces | A copy of up to 1 MiB is kept beside it, and is stored before the last piece leaves | To buffer the whole answer first would hold up feeds, and change when a break is the payer's fault. |
| Who hears of a stream's orders? | A task beside the connection, which also makes the charge | The connection is not polled while its payer does not read, and an order can come through another instance. |
| The note in `/dev/shm` | It also lists answers that have left, until the store has that | With only the unsent ones, a payer could disown every answer of the last commit after a mere kill. |
| A facilitator's caller hangs up | It cancels only a settlement that has no key | A proxy's copy under the same key may have given the service its `success`. The simulation found that. |

**Wrong guesses.** A due answer first waited for `payment_timeout_s`, by the store's clock. A test that pauses the gateway for longer then lost its answer. The answer holds no place and no money, so it now waits for as long as the store keeps it. A withheld stream was first charged its share by bytes of text. That charged 59 for a stream with no text, and 2,102 for text worth 2,122, so it is now free without text, and is charged its cover if it was released after the report. A funded stream first went on while the store was down, and a tester had five release all their tokens uncharged in an outage of 40 s. To save a later checkpoint afterwards would lose to the sweep, since the lease has ended by then. So a stream now waits while its checkpoint has failed or is 5 s late.

**What it costs.** A stream no longer draws on credit unasked, so it takes a request for each rise of its limit even when credit covers that.

**What went:** the book of credit, challenges, short steps, the early payment for a slow prompt, the spare place for a call's payment, and all four excuses.
