# Behind a middleware, both wallets said `refused` of a voucher that was charged

State: fixed
Found by: a tester of the clients
Cost: A failure with a code that the binding does not have is tried five times before the call fails.

A stock middleware that loses its facilitator answers `success: false`, with its own network error as the reason, or none. The hub had charged the voucher.

The wallets took every reason for a refusal. They now take only the binding's own codes for one. Anything else counts as `settlement_pending`, so the same
voucher is sent again, and its outcome is reported as unknown unless it is then paid.

Test: "a refusal says nothing of a copy that was pending", in each SDK's tests of the wallet.
