# One ending for a paid call

## The problem

The amount of a charge was decided in one place, but its timing in six: `sell`, `sell_in_pieces` and `refuse_unkept` for routes and tools, `sell` and `send_in_pieces` for a model's whole answer, and `charge` for a stream. Each raced the commit against the last byte in its own way, and only real processes could test them. A new rule, such as what may leave after a pause, had to be added to each.

## The design

`billing::Closing` is a pure machine. It hears that bytes have left, the payer is gone, the work has ended, the process has woken, and the commit is late, done or failed. It answers with at most one step for the store, and says at any time what may leave. `gate/call_end.rs` is its only driver, and the only code that finishes, confirms or refunds a call. Routes, tools and streams still find out *why* a call ended, since that takes their own I/O.

A stream joins the machine only at its end. Until then its meter decides what leaves, token by token, and a second gate on that path would cost time and decide nothing.

The test plays every order of the events for five kinds of call, with a private and a shared store, and all eight causes: 37,346 stories in 0.03 s. Its own store and socket keep the account. It checks that a charge is made final once, that the payer pays its share and no more, that no whole answer is free, that nothing unpaid leaves after a pause, and that no story ends in a wait.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How a failed answer that had begun is pledged | One commit, with a charge of 0 and the pledge | To charge the price and refund it, as for a hang-up. A death between the two writes would leave a payer charged for its API's crash. |
| Whether a hang-up's refund could be one commit too | No. Only the store knows whether it has kept the answer, and what a resumed stream has charged meanwhile. | |
| What follows a pause | Ask the store, and if the call is closed, hold the rest until it is whole and charged | To charge the price at once cannot be undone if the API then fails. To cut every closed call fails an answer that its payer would pay for, which a test already demanded. |
| How a pause is seen | A count of gaps of 4 s, which whoever sends next brings up to date | A flag that a timer sets would race the first write after the pause. |
| Whether a keep-alive is a part of an answer | No. It pledges nothing. | A tool that hangs would otherwise cost a pledge, only because its server pings. |

## Wrong guesses

- The first driver told the machine that the end had left after every whole answer's commit, even a failed one. The machine then rightly took the price as owed. The driver now asks what may leave first. The test of the machine cannot find such a fault, so the tests of real processes stay.
- The model first let a stream's reader be cut off for room, and reported an overcharge. Only whole answers are cut off so.

- A tool whose server could not be reached for a poll was first dropped with no commit, so that its response could still be charged. A review showed that this pledged nothing, so one price bought its progress without end. If progress has left, the call is now in doubt, which pledges and can also be charged later, though for ten minutes and not for a day.

One ending stays outside the machine: such a tool of which nothing has left is dropped, and its row stays open for that day.
