# While the holder was away, a member never proved a short root

State: fixed
Found by: a tester of the operator's procedures
Cost: Without word from the holder, a member fetches a proof for each open receipt under each root.

A restored hub posted roots without a member's receipt. The member sent no fraud proof, and the payer withdrew that money.

The watcher compared receipts with their leaves only when the holder's count called a root suspect.

A member that gets no answer from the holder now takes every root for suspect, and so does `claim --watch` on a member's store.

Test: the scenario `test_a_member_proves_a_short_root_while_the_holder_is_away`.
