# A restarted gateway sold for another provider, from a new store

State: fixed
Found by: an independent test of the operator's tools
Cost: Two providers of one ledger can no longer begin to take turns in one folder.

The holder of a replaced hot key registered it again, with its own payee. At its next start the gateway sold as that provider, and had forgotten all credit. It became whichever provider its `key_file` named, and made a store for that one beside the old store.

A gateway or facilitator now looks up both of its keys, and sells only for the one provider on which they and its folder agree. Otherwise it stops, and says what differs. PostgreSQL and the commands already refused another provider's store.

The test is `test_a_gateway_sells_only_for_the_provider_whose_store_its_folder_holds`.
