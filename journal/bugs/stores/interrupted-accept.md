# An interrupted `accept` took the payment, printed nothing, and refused the repeat

State: fixed
Found by: a tester of ordinary faults
Cost: `accept` takes up to 3 s to obey a signal. With `--request` it reads all the attempts that its store remembers.

`accept` got SIGINT at a random moment, and was run again with the same voucher. In 7 of 95 tries the first run printed nothing, and the second said that the voucher had bought work already. With SIGTERM it was 5 of 95.
Only its random attempt id tells a retry from a replay, and that id ended with the process.

**The fix.** After a signal, `accept` waits for its verdict, or prints the command that asks again. That cannot help after SIGKILL, so `--request` lets the caller name its work. The attempt id is then a keyed hash of that name, the voucher and the price.
The hub and the store already take one attempt once, so a payment needs no record of its request. The hash has the hot key in it, since a payer that chose the names could otherwise find two with the same eight bytes. So a repeat needs the same key.
If the hub is down or the cap is full, the store's own record of the step answers the repeat.

**Refusals.** At first a refused request was tried afresh. A caller that only asked what had become of it could then charge the payer, for work that it had turned down. The store now keeps the first refusal.
Repeating it blindly would lose money too: a stalled run of the same request may send the voucher later, and be killed. So the store counts the runs that began before the refusal. After one, the refusal is certain, and needs no hub. After more, the repeat asks the hub with a price of 0, which fetches a receipt and charges nothing.

Tests: `accept_prints_a_verdict_before_it_obeys_a_signal`, `a_repeat_under_the_callers_request_id_gets_the_first_verdict_and_no_other_does`, `a_refusal_is_repeated_unless_another_run_of_its_request_has_charged_the_payer`.
