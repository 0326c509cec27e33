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

## A refusal that is not the last word

A submission is resent in a failover and refused as early. The gap closes, and the first copy, which lay in a socket or a
paused replica, is accepted. We had struck the attempt out at the refusal, so that step was neither work nor credit. We knew
it by reading. A relay that delivers one connection's bytes late then showed it on real processes. The options, by argument:

- *Answer `settlement_pending` until it is certain.* That is only once the gap is closed, and the agent closes it only when told.
- *Keep submitting.* The server would then itself take a payment that it had said it refused, and race the agent's next one.
- *Have the hub void the attempt, or date submissions.* It is replicated state or a clock on every voucher's path, for a rare case.
- *Recognise our own id in a replay's receipt.* It works only if the agent comes back to this instance with that voucher.
- **Refuse, and keep the attempt as a doubt.** Chosen. A retry inherits it, and is served. Otherwise the server reads the pair's
  total every 5 s, and submits it again only once the total has reached it. That can take nothing, and shows whose receipt it is.

A doubt may never end, and anyone can be refused for free. So one is made only if the link lost a connection during the attempt,
or the process did not begin it, and only for a refusal that can turn. Each hub has room for 512, so a hostile one harms only its own payers.

Reading on in that mood found two more, each with a test that failed first:

- **Served unpaid.** A broken answer was credit. But a payer can break the answer itself, with a bad chunk in a request body that
  it has kept open, after it has read all but the end. Now that is charged.
- **Charged unserved.** A gate that is told to stop cuts off what is unfinished after 10 s. That looked like the payer hanging up. Now it is credit.

What is left is listed in [the binding](../../docs/x402.md#unknown-outcomes). For an attempt that the hub has forgotten, we thought of giving the
payer the benefit of the doubt. It would then keep replays of its largest step in flight, and wait for a crash.

## Who broke the answer

That first fix blamed the payer only if its request ended in an error. We guessed that a stall would get round it, and tried
that and its neighbours on real processes, against an API that works on a request as it comes and gives up on a peer after 200 ms:

| The payer | That first fix | Earned at the first byte (`710b02b`) | Blamed by what the gate sees (now) |
|---|---|---|---|
| reads its work, and stalls its upload | work **and** credit | work | work |
| reads its work, and ends its upload with a row that the API chokes on | work **and** credit | work | work |
| stops reading until the API gives up, and then reads what was on its way | work **and** credit | work | work |
| sends a whole request at once, with that row last | work **and** credit | work | work **and** credit |
| sends only the bad row, and gets nothing | credit | credit | credit |
| is honest, and the API crashes halfway | credit | **pays for half an answer** | credit |

Credit pays for the next try, so a trick can be repeated for a step of 1 each. Two options fell by argument. *Blaming a payer whose upload is
unfinished at the break* closes only the first row. *Charging for the share that was sent* needs a length, which a streamed answer lacks. We built the other two.

**The price is earned with the body's first byte** (`710b02b`, still in force at `bc02718`). The gate does not ask whose fault it was, and no trick is left. Once, on two cores, we sent 2,400
of the first, fourth and fifth kind, 240 at a time: the 1,600 that got work were charged, and the other 800 were credit. We chose it at first, since an honest payer
loses one price and the provider's loss had no bound. But we had promised that what is lost to an upstream error carries over, and had narrowed that promise to fit the fix.
It also put the loss on the one party who can do nothing about it.

**A broken answer is credit, unless the gate saw the payer do what can cause one.** Chosen. That is an upload unfinished when the answer's body began, or an answer left unread for 100 ms.
The waits are added up, because a trickle of reads can look to the API like one long stall. The 100 ms are a judgement: above a busy gate's own delays, and below any likely timeout of an API.
Once, on two cores, we sent 2,400, 240 at a time. All 1,160 honest ones whose answer broke had credit, as did the 580 that got nothing. The 580 that stalled their upload and the 80 that stopped reading were charged.

Its costs: the fourth row, where the gate sees just what it sees in the last; and an honest payer still pays for a crash if it was still uploading, or its link is too slow for a large answer.
The provider can close the fourth row, by failing before it answers or pricing by the token. For one who can do neither, the loser remains as a route's `earned_at_first_byte`.

What is left. An API that keeps the effects of a request which it then fails gives those away, and so does one whose headers are the work.
And an answer that is open when the gate stops or dies is credit, so a payer that holds one open until then gets it free; it cannot cause the stop.

## A wrong first version

A stream drew what credit there was and asked for the rest of the unit at once. A test showed it
asking with 68 paid tokens left. Now it uses credit up first, and always asks for one whole unit.
