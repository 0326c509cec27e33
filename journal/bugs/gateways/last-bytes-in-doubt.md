# A call whose last bytes are lost can stay charged, and after a loss of power a lying payer can take back a call that was answered

State: limit
Symptom: A call whose answer is lost on the way, and is not fetched again, can stay charged. After a gateway fails, a lying payer can sometimes take back a call that was answered just before.
Found by: the end-to-end check of the promises

This is what is left of [the kill between a charge and its answer](killed-between-charge-and-answer.md) and of [the loss of power](power-cut-before-the-answer.md), which are fixed. A payer still loses the price of one call, whose work the API has done, in these cases:

1. The gateway's machine goes down during the charge's sync, and the payer does not name the call afterwards. Its client does not know how, or its SDK wallet has been restarted too and the call [has no name](../wallets/restarted-wallet-pays-again.md), or has had [16,384 other failed calls](../wallets/unanswered-calls-forgotten.md) at that origin.
2. The gateway is killed between taking the charge off its list and the write to the socket, or the network loses the answer.
3. A service behind a facilitator has [confirmed its work](service-fails-after-its-settlement.md), and its answer is then lost.

And a provider loses the price of a call in this one:

4. The gateway's machine goes down after an answer has left, and before that fact is on the disk, which takes up to 50 ms and one sync. The payer then says falsely that it had no answer. A kill is enough only within the few milliseconds before the store's next write, and only with PostgreSQL or if the gateway's `/dev/shm` is lost with it. `test_a_payer_cannot_take_back_an_answer_that_left_an_unsynced_moment_before_a_kill` holds that a kill does not depend on the sync.
   We built a second, unsynced note in the folder for that case, and removed it: the store's own write is unsynced too, so no test could tell the two apart.
   To give no credit where the answer is stored would close the rest. But a wallet gives up after a minute, so a reboot would then charge honest payers for nothing.

**No rule is right for both parties.** Take two runs. In one the answer's last bytes are lost, and in the other they arrive. Let the payer of the second run do and say just what the payer of the first does, which it can, since it knows all that the first knows. The server then has the same disk, the same memory and the same messages in both runs, so it decides both alike. If it keeps the charge, the first payer has paid for nothing. If it gives credit, the second has the answer and its money. More messages, such as an acknowledgement, only make another message the last one.

So a rule can only choose who bears the doubt.

- In case 1 the payer says nothing, and so does every honest payer that did get its answer in that last sync. Credit for all of them would be [the earlier loss](l1-power-cut-at-a-gateway.md) again.
  A wallet that saved its calls before it made them could still speak after its restart. [The paying proxy does](../wallets/killed-proxy-pays-again.md).
- In case 2 a payer can pretend at will that the network lost its answer, so to take its word would make every answer free. After a kill, it would undo the promise that a kill loses no sale that was served.
- Case 3 is the same, and a facilitator never sees the answer, so it cannot keep one.
- Case 4 is the second run itself. The disk holds the charge and nothing later, just as when the power fails before the answer leaves, and the payer says the same. We have run both rules: to ignore the payer was [the earlier bug](power-cut-before-the-answer.md), and to believe it is this case. An earlier or a further sync would make the time shorter, but a write to a disk and one to a socket are never one step.

**The one way out is to give the same answer again,** which gives nothing away. The gateway now [stores answers](../../decisions/gateway-on-orders.md) of up to 16 MiB with their charges, which closes cases 1 and 2 for a payer that retries. It cannot close the rest. An answer is of use only to the call that asked for it, and a call that has failed or whose wallet has gone fetches nothing. A priced route's answer also has no bound on its size, so not all of them can be kept. One that is not kept [costs only what has left the gateway](../../decisions/undelivered-answers.md), so the doubt is about the bytes in the network's buffers.

Our wallets read an answer of up to that size whole before they pass it on, and so fetch it again if it breaks off. They pass on one with no `Content-Length` as it comes, since it may be a feed. If that breaks off they ask for the stored copy, compare a hash of its start with what they have passed on, and go on from there. Without the hash, a proxy that compresses the copy differently would have two answers joined.

What was built and run is the payer's word after a loss of power, which closes that case for a wallet that lives on.

The case `reboot` of `test_a_call_whose_gateway_ends_while_it_saves_the_charge_is_credit` in `tests/scenarios/test_gateway.py` shows case 1, and `test_a_payer_cannot_take_back_an_answer_that_left_just_before_a_power_cut` there shows case 4. `tests/promises/run` allows no such charge once its payer has listed the call as unanswered.
