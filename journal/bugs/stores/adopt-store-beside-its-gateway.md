# `adopt-store` on a store in use locked out its gateway

State: fixed
Found by: a tester of the fixes
Cost: An open store takes one more file descriptor.

From another container, `statement` refused a running gateway's store and advised `adopt-store`, which succeeded. The gateway stopped within a minute as an old copy, and was refused at its restart. Nobody then presented its receipts after a freeze.

Adoption gives the store a new generation, whose record only the adopter has. Each process now holds a shared lock while it has the store open, and `adopt-store` refuses unless it is the only one. The advice now says first to run the command where the gateway runs.

A stopped gateway's store can still be adopted from elsewhere, since that is how a store moves. The gateway then does not start until the store is adopted back.

Test: `a_store_that_is_in_use_is_not_adopted`.
