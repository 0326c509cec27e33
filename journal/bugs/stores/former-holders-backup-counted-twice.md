# A backup from before its store became a member was counted twice, so later lost answers got no credit

State: fixed
Found by: a tester of the operator's procedures
Cost: A backup of the named store cannot join that store's count.

A store was backed up while it sold alone, became a member, and was restored from that backup. The backup took a new name, so its old steps were in two tallies. A payer then paid 500, and had work for 250.

A backup that is started as a member now keeps its name, as a member's backup does. That is decided when it is first opened for writing, and [the commands that cannot use it leave it as it is](handover-of-the-count.md).

Test: the scenario `test_a_former_holders_backup_as_a_member_is_not_counted_twice`.
