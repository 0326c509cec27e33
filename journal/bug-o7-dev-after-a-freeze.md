# `meterline dev` cannot start again once a hub is frozen and empty

State: open
Found by: a trial of the operator's procedures

It was shown on the real programs, and takes plain use. No fix has been tried yet.

`test_dev_starts_again_after_a_freeze` in `tests/scenarios/test_nodes.py` shows it.
