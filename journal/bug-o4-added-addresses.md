# A running provider never learns of added addresses, so one death stops it for good

State: open
Found by: a trial of the operator's procedures

It was shown on the real programs, and takes one slip and a fault. No fix has been tried yet.

`test_a_running_gateway_learns_of_addresses_that_were_added` in `tests/scenarios/test_gateway.py` shows it.
