# A gateway that was killed or stopped while it synced a charge kept that charge, though the payer got no answer

State: fixed
Found by: the end-to-end check of the promises
Cost: Each call makes two small writes to a file in `/dev/shm`, and adds two records to the store's log. Not measured.

A gateway was killed under load. One model call ended with a network error and no answer. After the restart its price of 140 was a sale, and not credit. With syncs of 1.1 s, 11 kills cost five payers a call in this way.

A charge survives a kill as soon as it is written, but its answer waits until it is synced. The next process could not know which answers had still been waiting.

The gateway now lists each charge before it writes it, and takes it off the list just before the answer's end leaves. The sales that are on the list when a process ends are cancelled: at once if it is stopped, and by the next process if it is killed. The list is in the machine's memory. On the disk, a power cut could bring back an entry whose answer had left, and one payment would again buy an answer and stay credit too.

[A loss of power](power-cut-before-the-answer.md), and [what nothing can decide](last-bytes-in-doubt.md), have entries of their own.

The test is `test_a_call_whose_gateway_ends_while_it_saves_the_charge_is_credit` in `tests/scenarios/test_gateway.py`.
