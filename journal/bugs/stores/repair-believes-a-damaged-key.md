# `repair-store` gave a payer's credit to a key that nobody has

State: fixed
Found by: an independent test of the operator's tools
Cost: Each damaged row of a signer costs a scan of all keys.

One bit of `signer.key` flipped. The body's checksum covers the key, so the row failed, and was rebuilt under the wrong key.

**The fix.** The body is tried under every known key, and goes back to the one under which it is sound. If that signer has paid meanwhile, its two rows are joined. If the body is damaged too, [the books divide the credit](repair-believes-a-damaged-column.md) among the signers that have no row.

Test: `test_a_signer_whose_key_is_damaged_gets_its_credit_back`.
