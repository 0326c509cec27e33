# A leader whose link was too narrow for the load kept the lead, and vouchers waited up to 25 s

State: fixed
Found by: a tester of the main job
Cost: The entries that are on their way at the handover are sent again.

**How it showed.** The leader's outgoing traffic was limited to 13 Mbit/s at 10,000 vouchers a second. The lead moved only after 20 to 25 s. The same limit on a follower cost nothing.

**The cause.** A leader failed at `commit` only if nothing committed, and [that limit allows for the time that entries take to arrive](../relays/r3-narrow-link.md). No duty noticed a leader that commits steadily, but less than it is offered.

**The fix.** The new duty `send` looks at how long the oldest entry has waited, while the followers' disks are prompt and their entries are slow to arrive (`leadership::uplink`).
Such a leader resigns, [if a follower has shown that its link is wider](../relays/backlog-on-narrow-links.md).

On real processes the lead then moved within 10 s, in two runs of two. The longest waits fell from 24.6 and 24.0 s to 14.5 and 9.3 s, so [some clients still waited too long](clients-behind-a-narrow-link.md).

**The tests.** `a_leader_whose_link_is_too_narrow_for_the_load_hands_over`, which failed in two runs of three without the fix, and that of `leadership::uplink`.
