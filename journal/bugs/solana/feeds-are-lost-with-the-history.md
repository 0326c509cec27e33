# The hubs' feeds are lost with the last checkpoint and the last archive

State: open
Symptom: On Solana, if no mirror has its checkpoint and no RPC node has the history, a hub or validator that has not read all of its feed cannot go on. The hub is then frozen, and pays out.
Found by: the repair of [the mirror that needed all history](mirror-needs-all-history.md)

A feed says in which block each deposit and request came, and what each request asked for. The program's accounts hold only sums and counts, so many histories give the same accounts.
Hubs and validators must agree on a feed to the event, so none can be made up. Keeping the feeds in accounts would cost rent for every deposit, for ever.

Such a mirror also cannot tell which requests were the moves of release 0.2.0, and to refuse that question would keep every payer from moving. Nor can it tell which keys that release replaced, which [no longer lets a thief be paid](mirror-vouches-for-an-old-key.md). So what is left here costs only time.

`a_mirror_with_no_checkpoint_starts_from_a_node_that_prunes` bounds the harm: the book is whole, transactions work, and no feed is shown wrongly.

Test, expected to fail: `a_hubs_feed_outlasts_all_checkpoints_and_all_history`.
