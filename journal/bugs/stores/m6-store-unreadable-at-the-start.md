# A validator that could not read its store at its start never read it again, so a frozen hub paid nobody

State: fixed
Found by: the review of the ledger, settlement and validators
Cost: None.

The four validators of a frozen hub started while their objects were unreadable for 6 s. A minute later all still held nothing, although every store was intact.

The store was loaded once, and an object that failed three reads was forgotten as if it were damaged.

A validator now loads its store again every 5 s, for as long as it lacks the newest root and a read has failed for any reason but damage. It asks for a refill
meanwhile, so an object that can never be read holds nothing up. `/readyz` says that the store must not be wiped.

Test: `the_last_copy_of_a_frozen_root_is_loaded_once_the_store_can_be_read_again` in the validator's tests.
