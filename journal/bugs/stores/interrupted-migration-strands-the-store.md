# After an interrupted migration, neither the file nor the database could be the store

State: fixed
Found by: an independent test of a provider's tools
Cost: The file that stays behind can no longer be read by `sales`, as is true of other old copies.

`migrate-store --to` was interrupted while it waited for its block, and the gateway was started on the file at once. It sold until it next looked at the ledger. By then the database lacked those sales, and the ledger refused the file.

Nothing in the file said that its successor was on the way. That is now saved and synced before the transaction is sent, and such a file sells nothing. The command can be repeated, or `adopt-store` gives the file a generation above its successor's.

Test: `test_a_file_does_not_sell_while_the_ledger_may_yet_record_its_move`.
