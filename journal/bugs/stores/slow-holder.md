# A slow disk at the holder of a count made its members refuse payments as over the cap

State: fixed
Found by: a tester of the promises
Cost: A member notices a holder that has stalled after 20 s, and not 3. A payment beyond its allowance waits that long.

With syncs of 1.1 s at the holder, a member refused 74 calls, at a thousandth of the cap.

A grant follows several of the holder's syncs, and the member dropped any that took over 3 s.

The 3 s now cover only the handshake. A member waits 20 s for an answer.

Test: `a_member_is_granted_room_by_a_holder_that_answers_slowly`.
