# After the lead has left a replica with a narrow link, some vouchers still wait over 10 s

State: open
Found by: the repair of a leader with a narrow link

**How it shows.** The leader's outgoing traffic was limited to 13 Mbit/s at 10,000 vouchers a second. [The lead moved](bug-new-leader-behind-a-narrow-link.md) after about 6 s, and most waits were short again at once. The longest was 14.5 s. Every voucher was served, and no answer was wrong.

**The cause.** It was not traced. The old leader goes on serving, so its own clients' backlog must probably pass its narrow link twice, as commands and as answers.

**What is left to try.** Let a replica send its clients elsewhere while its own commands wait far longer than its peers' do.

**The test.** `a_replica_whose_link_is_too_narrow_for_its_clients_sends_them_elsewhere`.
