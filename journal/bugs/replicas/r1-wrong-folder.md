# One replica that started on another group's folder erased the data of the other two

State: fixed
Found by: the review of replication
Cost: The folder's format is now 9 and the replicas' greeting is 8 bytes longer, in version 13; a member that gets a new key now needs an empty folder.

**How it showed.** A hub's three replicas restarted, one of them on another hub's folder. That one won the election, overwrote both sound logs, and only then noticed and exited.
On the ledger, one follower that restarted on another network's folder made a deposit vanish from all three replicas, with no error.

**The cause.** Nothing in a folder said who had written it. If the other group had held more elections, Raft took its log for the newer one.

**The fix.** A folder holds an empty file whose name gives the replica's id, its hub and ledger, and its own key (`replica::identity`). It is checked before anything is read or changed.
The hub and the ledger tell apart groups that share keys, the key tells apart groups that share a name, and the id tells apart the members of one group. A folder with data and no such file is refused too.
The greeting between replicas carries a hash of the group's name, so two groups with the same keys and crossed addresses do not mix either.
A first trial hashed all the members' keys. That let through both a fellow member's folder and a group with the same keys, and stopped every replica when one key changed.

Two groups that were founded with the same genesis, hub number and keys still cannot be told apart. Members are founded separately and offline, so they share nothing else.

**The tests.** `a_replica_refuses_every_folder_but_its_own`, `a_peer_of_another_group_is_not_followed_though_it_has_a_members_key` and `a_group_restarted_under_a_wrong_name_stops_and_comes_to_no_harm`.
