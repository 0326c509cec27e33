# After the lead has left a replica with a narrow link, some vouchers still wait over 10 s

State: open
Found by: the repair of a leader with a narrow link

**How it shows.** The leader's outgoing traffic was limited to 13 Mbit/s at 10,000 vouchers a second. [The lead moved](bug-new-leader-behind-a-narrow-link.md) after about 6 s, and most waits were short again at once. The longest was 14.5 s. Every voucher was served, and no answer was wrong.

**The cause.** It was traced only in part. The leader [waited 5 s in vain before it gave way](bug-new-narrow-leader-drains-in-vain.md), which is fixed, but this run was not repeated afterwards.
A narrow link also carries far less than it could: in a test with three streams, 300 KB took 31 s at 50 KB a second. By the code, a stream that is slow to deliver one segment is taken for dead, and its segments are sent again.
And the old leader goes on serving, so its own clients' backlog must probably pass its narrow link twice, as commands and as answers.

**What is left to try.** Let a replica send its clients elsewhere while its own commands wait far longer than its peers' do.
Let a stream acknowledge a part of a segment, so that a slow one counts as alive. One slow path among quick ones would then stay in use, so that needs a rule of its own.

**The test.** `a_replica_whose_link_is_too_narrow_for_its_clients_sends_them_elsewhere`.
