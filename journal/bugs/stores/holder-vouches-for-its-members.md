# The holder's `exit` and `claim` reported success while a member's receipt was unpaid

State: fixed
Found by: a tester of the fixes
Cost: A holder that was stopped before a freeze cannot hear its members, so those commands exit with 1 on its store until they have reported to it.

The holder was stopped, a member made one more sale, and the hub died. With the holder's store, `exit` said that 0 was unpaid, and the member's receipt ran out of time.

The count knew only what members had reported, and ignored the allowances that they still held.

At a frozen hub, the unused allowance of a member that has not reported since the freeze now counts as not known. The commands say so, and exit with 1. That was [later extended](member-sells-after-its-last-report.md) to every member.

Test: `a_holder_does_not_vouch_for_a_member_that_has_not_reported_since_the_freeze`.
