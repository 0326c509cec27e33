# One connection to a relay counts as 1,024 parties

State: open
Found by: the review of everything that listens on the network

A provider opens 1,024 channels to one hub, and keeps forgeries waiting on them. A newcomer at 1,000 vouchers a second then has a fifth of them served.
Each channel is a sender with its connection's whole share, and a new sender goes first. No fix has been tried yet.

`a_provider_gains_nothing_by_many_channels_to_one_hub` and `a_provider_gains_nothing_by_replacing_its_channels` in `tests/attacks/listener/callers` show it.
