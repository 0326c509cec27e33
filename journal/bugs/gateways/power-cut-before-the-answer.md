# A wallet paid for a call whose answer a loss of power at the gateway had kept from it

State: fixed
Found by: the end-to-end check of the promises
Cost: After a loss of power, a dishonest payer can take back the price of an answer that left during the last sync. Each payment grows by 60 bytes, and by up to 1.7 KB at an origin where calls have failed.

The gateway's machine went down after a charge had reached the disk, and before its answer had left. The [list of unsent answers](killed-between-charge-and-answer.md) was lost with the machine's memory, so the charge stood.

The store does know which charges are in doubt, since a sale keeps its key until just after its answer has left. It could not know which of those payers had been answered. Now a wallet gives each call a random id, which becomes half of that key, and names its unanswered calls in its later payments. The gateway gives credit for a call that is both in doubt and named by its own payer. An honest payer is thus charged if and only if it was answered.

[No rule is right against a liar too](last-bytes-in-doubt.md), which stays open. We moved that doubt to the provider because the old loss fell on honest payers, and the new one needs a changed wallet and a loss of power, which no payer can cause. A provider already gives away all but the end of each answer that is open at that time. After a mere kill the list decides as before, and a liar gains nothing.

The tests are `test_a_wallet_whose_answer_a_reboot_cut_off_has_credit_for_that_call_alone` in `tests/scenarios/test_gateway.py`, and `test_a_wallet_names_the_calls_whose_answers_it_missed_and_no_others` in `tests/interop`, for every wallet.
