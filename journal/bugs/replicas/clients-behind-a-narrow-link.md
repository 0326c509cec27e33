# After the lead had left a replica with a narrow link, some vouchers still waited over 10 s

State: fixed
Found by: the repair of a leader with a narrow link
Cost: A follower whose commands alone wait for 3 s drops its clients' connections, and does so again if they come back to the same trouble. A client that reaches no other replica must then send its vouchers again.

**How it showed.** The leader's outgoing traffic was limited to 13 Mbit/s at 10,000 vouchers a second. [The lead moved](leader-behind-a-narrow-link.md) after about 6 s, and most waits were short again at once. The longest was 14.5 s. Every voucher was served, and no answer was wrong.

**The cause.** The leader [waited 5 s in vain before it gave way](narrow-leader-drains-in-vain.md). Then it went on serving as a follower, although its clients' commands did not fit through its link.
It stopped serving only if none of them moved at all, and its clients stayed since some answers kept coming.

**The fix.** A follower stops serving while its oldest command has waited for 3 s under one leader, if the leader and every other peer that serves report waits of under 1 s (`promptness`).
A first try allowed for the store time and the round trip, as other limits do, and did not pass the test.

**The tests.** `a_replica_whose_link_is_too_narrow_for_its_clients_sends_them_elsewhere`, and that of `promptness`. In two runs of the case above on real processes, every voucher was served, and the longest waits were 7.1 and 3.5 s.
