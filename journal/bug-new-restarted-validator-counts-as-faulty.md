# A validator counted as faulty after an orderly restart

State: fixed
Found by: a search of the project's own records
Cost: one sync at a stop, and one at a start.

**How it showed.** A validator that restarted while its hub was away was not ready until the hub was back.

**The cause.** It could not tell its store from one that was rewound to before a signature.

**The fix.** An orderly stop ends all signing, and then notes each hub's status in `/var/tmp`. The next start erases that note before it signs. If no signed root can still land, no store can lack one. After a crash the validator still counts as faulty, since it does not know.

**The test.** `test_a_validator_that_restarts_on_its_own_store_is_not_faulty`.
