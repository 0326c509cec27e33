# The hubs' feeds are lost with the last checkpoint and the last archive

State: open
Symptom: On Solana, if no mirror has its checkpoint and no RPC node has the history, a hub or validator that has not read all of its feed cannot go on. A gateway with a new store can then also sell for the thief of a key that 0.2.0 replaced.
Found by: the repair of [the mirror that needed all history](mirror-needs-all-history.md)

A feed says in which block each deposit and request came, and what each request asked for. The program's accounts hold only sums and counts, so many histories give the same accounts.
Hubs and validators must agree on a feed to the event, so none can be made up. Keeping the feeds in accounts would cost rent for every deposit, for ever.

Such a mirror also cannot tell which keys release 0.2.0 replaced, or which requests were its moves'. To refuse those questions would keep every provider from claiming, and every payer from moving.

`a_mirror_with_no_checkpoint_starts_from_a_node_that_prunes` bounds the harm: the book is whole, transactions work, and no feed is shown wrongly.
`without_the_history_only_a_key_that_the_earlier_release_replaced_is_forgotten` bounds the theft: a key that was replaced since stays barred, and the provider's present key sells for its own payee. So only a gateway that still lists a key which 0.2.0 replaced is at risk.

Tests, expected to fail: `a_hubs_feed_outlasts_all_checkpoints_and_all_history` and `without_the_history_no_client_acts_for_the_thief_of_an_old_key`.
