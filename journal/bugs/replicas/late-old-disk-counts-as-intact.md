# An old disk counted as intact if its peers had been refused first

State: fixed
Found by: the check, in `test_a_waiting_hub_does_not_go_on_from_only_one_of_its_newest_disks`
Cost: a replica may say up to 1.5 s later that it waits for its operator.

**How it showed.** Three restored replicas waited for their operator. One newest disk was put back, and the hub served. That disk may lack the last commits. No release had this bug.

**The cause.** A disk counts as old once its own start has been refused. One replica started a tenth of a second after the others, which were old by then. So its barrier found no majority, and it never asked for the anchors. It then made a majority with the newest disk.

**The fix.** A replica that hears of an old peer judges its own start too, before it says that it waits. A newest disk that lacks the anchor, as a laggard's may, then counts as old as well, and the group needs the other two.

**The test.** The same, with one replica rebooted after the refusal.
