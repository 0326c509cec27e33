# One connection to a relay counted as 1,024 parties

State: fixed
Found by: the review of everything that listens on the network
Cost: None.

A provider opened 1,024 channels to one hub, and kept forgeries waiting on them. A newcomer at 1,000 vouchers a second then had a fifth of them served, and fewer if the attacker replaced each channel after one turn.

Each channel was a sender with its connection's whole share, and a new sender goes first.

All of a connection's channels on one link are now one sender, which lasts as long as the connection (`relay::senders`). A connection can still have a sender on each of the relay's few links to a hub.
The review's trial divided the share between channels. That was not taken, because a single channel that is replaced after each turn would still always go first.

`a_provider_gains_nothing_by_many_channels_to_one_hub` and `a_provider_gains_nothing_by_replacing_its_channels` in `tests/attacks/listener/callers` show it.
