# A mirror believed any one of its RPC nodes

State: fixed
Found by: a reading of the documents
Cost: With three nodes or more, each is asked about every instruction and every round, and a mirror stops serving unless half of them agree.

One false node could make a mirror show money that nobody paid in, or a block that lacked a transaction, although its other nodes were honest. A false slot number could also stop it for good.

The mirror still follows one node. Others must now confirm each instruction, that a slot is final, and that no further instruction lies before it.

The default quorum is half, rounded up. A strict majority would stop a mirror of two nodes whenever one fails, which is what the second is listed for. Two nodes cannot withstand both faults, since a silent node looks the same beside a liar as beside an honest one. `rpc_quorum = 2` makes the other choice.

An independent test broke the first version three times. A slot of 2^64 - 1 aborted it. A third node that lagged held it back by answering first. And it forgot confirmations whenever a node limited its rate, so it never got past a busy slot.

Tests: `a_quorum_that_limits_its_rates_gets_past_a_busy_slot`, `what_one_node_of_three_invents_or_hides_is_not_shown` and `two_sound_nodes_of_three_keep_up_with_a_busy_program`.
