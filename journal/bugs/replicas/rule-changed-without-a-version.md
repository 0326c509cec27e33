# A change to the voids came with no new version, so an upgraded replica replayed its log differently

State: fixed
Found by: a tester of replication
Cost: The folders' format becomes 10, the version between replicas 14, and the protocol's 5.

A hub's program was replaced by one in which a void names a voucher and not an attempt. The new program replayed the log, dropped a receipt, and stopped at the next root. Both programs were from this round, and neither had been released.

The rule had changed while the folders' format stayed 9. The replicas' digests and the ledger's reservations had also been added under the old numbers. All three versions are now raised, so the new program refuses the folder and changes nothing.

No test can notice a changed rule without the older program. `the_bytes_of_this_version_never_change` pins the format's name, and `a_folder_of_another_version_is_refused_and_not_taken_for_damage` shows that another one is refused.
