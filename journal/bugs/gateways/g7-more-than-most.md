# A gateway charged more than its own quote, and the wallet then refused that provider for good

State: fixed
Found by: the review of the gateway
Cost: The provider earns nothing for tokens beyond a call's bounds. They show in `gate_unpaid_total` and in the log.

A server reported more input than the bound, as one does whose built-in prompt is longer than `template_tokens`. The quote said at most 1,202, and the gateway took 1,610. The wallet withheld the answer as a false bill, and paid that origin no more.

The gateway charged whatever was reported. Every price of a call, for its covers, its `due` and its bill, now comes from one function that first cuts the usage to the quote's bounds. The excess is written off.

The test is `test_a_call_is_not_charged_more_than_its_most` in `tests/attacks/gateway`.
