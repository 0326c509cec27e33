# `move` does not finish if the hub's public port is out of reach and its epochs are long

State: open
Found by: a tester of the fixes

With epochs of 35 s, four runs in a row each paid a fee, called the hub down, and exited with 3, while the hub posted roots. The money stays in the old account. By reading, `withdraw --collect` and `deposit` get it out, but the advice does not say so.

Each run sends a new request, and gives up 12 blocks after the newest root without collecting what was released for earlier requests.

No fix has been tried. The one left to try is for a move to wait until the hub may be frozen before it calls the hub down, or to collect and deposit what earlier moves have had released before it gives up.

Test: the scenario `test_a_move_finishes_with_a_closed_port_and_long_epochs`.
