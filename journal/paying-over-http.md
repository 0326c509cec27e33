# Paying over HTTP

Earlier experiments with the official x402 packages showed what goes wrong. Ten copies of one
payment ran the handler ten times if a replay was answered with its original receipt as success.
Twenty parallel calls at a price of 10 paid up to 360 for 12 served; with a queue in the client they
were exact, and took 2.3 s instead of 0.1. The choices below were made by argument, and are held by
`crates/cli/tests/gate`.

## Who may spend credit

Credit is needed because totals only rise: a failed request cannot be refunded. But once a request
can be served from credit, a copied header could spend it.

- *A second signature*, over the request, a nonce and a date. Each instance must remember nonces and
  trust clocks, the header must be bound to one instance, and every SDK gets a second format.
- *A session token* from the gate. A bearer secret that lasts, and is lost with the agent's state.
- *Every request raises the total by at least 1.* Chosen. The hub is already a shared store that
  accepts a signed thing once, so a fresh step proves who is asking. The unit is itself credit.

The cost: a request paid from credit still waits for the hub, and a payer whose deposit is wholly
spent cannot use its credit. Credit also stays with one instance, since instances share nothing.

We meant to reserve credit before submitting, so as to refuse a short payment early. That lets a
copied header tie credit up. Taking the step first and then looking is simpler, and loses nothing.

## Parallel calls, and gaps

Exact steps (R5) make parallel calls exact, but one lost voucher makes all later ones early. If each
refused call simply restarts from the hub's total, they all sign the same voucher and collide. So an
agent signs at the end of the chain of its *unanswered* steps. A failed step drops out of the chain,
and the next voucher fills the hole. For the same reason a payment for a stream that has just ended
is taken as credit: refusing it would stall the payer's other streams for 3 s.

## Unknown outcomes

An attempt id that the middleware adds to the payload survives its retry, but the payload comes from
the agent, so one forgetful server would turn replays into successes. An id derived from the voucher
is as bad. So ids are random and the server's own. It writes each down before the voucher leaves, and
an attempt whose request has gone has exactly one heir: a retry, or after 5 s the server itself.

That write is not waited on to sync, which would put a second sync before every first token. Killing
the process loses nothing; a cut in power can lose the last 10 ms or so, at a step for each payment
in them. Credit that a bill or a failed request reports is synced first. We wrote a small log for
this, since we wanted a write that never waits behind a sync. No embedded database was measured.

Still open: a submission that is resent in a failover and refused, while its first copy is accepted
later, would be neither work nor credit. We have not seen it happen.

## A wrong first version

A stream drew what credit there was and asked for the rest of the unit at once. A test showed it
asking with 68 paid tokens left. Now it uses credit up first, and always asks for one whole unit.
