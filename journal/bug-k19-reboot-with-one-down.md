# With one of three replicas down, a reboot of a second stops the hub until the first is back

State: open
Symptom: With one of three replicas down, a reboot of a second stops the hub until the first is back or is declared lost. A group of five rides this out.
Found by: a search of the project's own records

**How it shows.** The rebooted replica waits at the restart barrier for the one that is down, although its disk is sound. A container's restart does the same, unless it shares the host's `/dev/shm`. No data is lost.

**The cause.** A reboot erases the only record that shows the disk to be current. The rebooted replica and its peer then see exactly what they would if that disk were an old copy, and the missing replica held the only other copy of a receipt.
Going on would lose that receipt. So no rule that uses only these two replicas' disks can keep both this promise and the one about old disks.

**The promises.** Two of three replicas have failed here within the same outage, and only one has run throughout. The rebooted one's disk is in fact sound, so a sound majority exists, but nothing in the group can know that.
The 10 s are therefore missed, and the only way to keep them would let an old disk lose a receipt.

**What was done.** A replica now logs why it does not trust its record, and [a neighbour no longer erases it](bug-new-witness-removed-by-a-neighbour.md). An operator can now [declare the missing replica lost](membership.md). None of these is a fix.
A fix needs a record that outlives a reboot and is not rewound with the disk, such as a hardware counter. A group of five rides out both faults.

**A record from a clean stop** in `/var/tmp` would let a planned reboot skip the barrier. It was worked through, and not built. A snapshot of the stopped machine holds that record too, and can use it a second time with the peer that was down, which has heard of nothing since.
One restored machine would then lose receipts, where today it loses none. So the record must name the one peer that may honour it, once, and every later start must wait for that peer, even one that needs no record. That rule has no model yet.

**The test.** `with_one_of_three_down_a_second_is_rebooted_without_waiting_for_it`.
