# Two replicas that restart together in new containers still wait for `member adopt`

## The question

A container has its own `/dev/shm` and `/var/tmp`, so its machine vouches for no disk. If two of three replicas restart that way on their own folders, the group waits for its operator. Could the third, which kept running, vouch for them? That is safe only if no restore which is stopped today would then serve without a confirmed receipt.

## The trace

Replicas A, B and C serve. Whether C leads makes no difference.

1. C is paused, or cut off. A and B elect a leader if they need one.
2. Their folders are backed up.
3. A and B commit a voucher, and its receipt leaves. Within a second no anchor names it, nor ever while the validators are away.
4. A and B are killed, and start in new containers from the backups. C returns.

Leave out step 3, and the backups are the folders that A and B last wrote. C's memory, the validators' anchors and both folders hold the same bytes in both runs. So any rule that serves the innocent run loses the receipt in the other, which today waits. `test_a_running_replica_does_not_vouch_for_two_peers_in_new_containers` plays it on real processes.

## The options

| Who would vouch | Why not |
|---|---|
| C, because it heard from both until they went silent | It cannot tell their death from a cut, and a cut is step 1. A lease would only bound when they could have elected, not whether they did |
| The validators' anchors | They lag by up to a second, and by any time while validators are away |
| The anchors, if a new leader's first receipt waited for one | A and B need no election if one of them leads. And a failover would then need validators |
| A farewell: at an orderly stop each tells C where its log ends, and C honours that once | A and B can restart on their old machines while C is cut off, give receipts, and then be replaced by backups from the stop. To close that, a farewell must erase the record by which they restart without C, so an upgrade with one replica down would wait. It also does nothing for a kill |

## The decision

The wait stays. Containers that mount the host's `/var/tmp` never meet it, and replicas that are replaced one at a time do not either.
