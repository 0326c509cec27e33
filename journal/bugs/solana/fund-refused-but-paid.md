# `solana fund` reported a refusal after the tokens had moved

State: fixed
Found by: an independent test of settlement on Solana
Cost: One more call to the node for each transaction of a command. One that passes its simulation and is then refused is unknown, after two minutes.

A balancer repeated `sendTransaction`. The node refused the copy as already processed, `fund` exited with 1, and running it again paid twice.

**Cause.** `Wallet::send` took a refusal of its first send to mean that nothing was sent.

**Fix.** Only `simulateTransaction` can refuse, since that sends nothing on. After a send, only a block decides. Treating "already processed" apart would not do: the copy may reach a node that lags, and be refused for any reason.
The mirror's carrier already decided only by blocks, and so does every command that goes through a ledger.

`fund --to` also took a mint or a program, and `cash-out --to` a token account that was not open. Nobody can spend from those, and both commands now share one check. The ledger itself refuses a transfer, a payee or a signer that is no key.

**Tests.** `only_a_transaction_that_was_never_sent_is_reported_as_refused` and `an_address_that_nobody_can_spend_from_is_no_wallet`.
