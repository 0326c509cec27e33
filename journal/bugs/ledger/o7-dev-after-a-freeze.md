# `meterline dev` could not start again once a hub was frozen and empty

State: fixed
Found by: a trial of the operator's procedures
Cost: None.

The restart waited 180 s for a validator, and then stopped every node.

It waited for each validator to hold every hub of the genesis, but validators forget a hub that has paid out. It now asks the ledger, and leaves such hubs out. It also no longer waits for a relay to reach a frozen hub.

`test_dev_starts_again_after_a_freeze` in `tests/scenarios/test_nodes.py` shows it.
