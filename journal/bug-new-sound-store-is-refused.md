# A gateway refuses its newest store in a new container

State: open
Symptom: If its records in `/dev/shm` and `/var/tmp` are both gone, as in a new container, a gateway refuses its sound store until someone runs `adopt-store`.
Found by: a search of the project's own records

Only those records tell the newest files from an old copy, since the position on the ledger lags by minutes. The proxy's folder has the same rule, and waits for `adopt-state`.

The likeliest fix is to keep the store's position at its hubs, and to check against that. It has not been tried.

Test, expected to fail: `test_a_gateway_starts_on_its_newest_store_in_a_new_container`.
