# While syncs take up to 2 s on most replicas, some answers take longer than 10 s

State: open
Symptom: While syncs take up to 2 s on most of a hub's replicas, some answers take over 10 s.
Found by: the simulation, after slow syncs had ceased to stop a hub

**How it shows.** A third to a half of the seeds of `slower-disks` have an answer that takes over 10 s, mostly 10 to 14 s and at worst 22 s. The hub goes on serving, and no answer is wrong. With syncs of up to 0.9 s the 10 s hold.

**The cause.** A commit takes up to two syncs, and an election up to two more. Nearly all the late answers refuse a voucher as early, which takes at least two commits and a hold of 3 s in the client.
The rest had already waited for a commit when the leader died. One timeout makes it worse. A client leaves a replica that has answered no voucher for 5 s, which a failover on such disks can take, and sends everything again. In the one seed that was traced, the waits of 11 to 21 s followed that.

**What is left to try.** A replica whose group waits for its disks could tell its clients to stay, as a busy one does. Let a new leader's first commands share the sync of its first entry, and count the hold of an early voucher from when it was first sent. None of these was tried. They would not be enough, since two commits and an election can take 12 s without any hold.

**The test.** `every_answer_comes_within_ten_seconds_although_syncs_take_two`.
