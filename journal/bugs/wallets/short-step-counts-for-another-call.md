# A step that came up short counted towards another call's ceiling

State: fixed
Found by: a tester of the gateway
Cost: None.

A call worth 4,000 under a ceiling of 4,100 was charged 1,010, and failed as `over_ceiling`.

A step that comes up short is charged, but the wallets handled it as unpaid. So its totals moved to another call's open step that overlapped it, and stayed there when that step was refused. Both wallets now handle it as paid.

The tests are the scenario `test_another_calls_short_step_does_not_use_up_a_ceiling`, and "A step that came up short was charged" in `sdk/wallet-cases.txt`.
