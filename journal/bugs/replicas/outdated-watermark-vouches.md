# An outdated record let backups serve on their own machines

State: fixed
Found by: an independent test of the operator's tools
Cost: a start with an empty or unusable `/var/tmp` syncs its folder once more

**How it showed.** Restored folders served with 10 of 100 confirmed, after one run in which the replicas had a `/dev/shm` of their own, a `/var/tmp` of their own, or a full one. A full `/var/tmp` also made a sound group wait for its operator after a reboot.

**The cause.** A machine has two records, and a run that could not reach one left it behind, still valid. A start preferred the one in memory without comparing them. A record was not even opened if its link could not be made anew.

**The fix.** A start takes the later record. A replica raises its folder's generation if the record in `/var/tmp` is missing, is of an earlier generation, or cannot be written, so that no other copy vouches for it. A record that exists opens without a new link, and that holds for a provider's store too.

**What is left.** A backup from before a run with a private `/var/tmp` still matches the host's record, and serves after a reboot. A later test showed that, and it is among the known issues.

The first test also found that a power cut between the folder's new generation and the record's made a lone replica wait for its operator. The record now announces the generation first.

**The tests.** `test_a_stale_record_in_memory_does_not_lower_the_watermark`, `test_a_watermark_that_a_run_did_not_keep_does_not_vouch_for_that_runs_backup` and `a_file_opens_although_its_link_cannot_be_made`.
