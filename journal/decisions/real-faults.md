# Cutting power and cables without root

**Problem.** SIGKILL loses no write, since the kernel still holds it, and firewalls, device mappers
and mounts need root. Yet `power-loss` must really drop what was not synced.

We wrap the node's `Host` in a layer, started by a hidden subcommand. For the disk we weighed:

| Option | Verdict |
|---|---|
| Hold writes in the process until they are synced | Not built: every kill would be a power loss, and "kill, restart, then lose power" could not happen. That sequence hid a real bug |
| A second folder with only the synced data | Not built: it writes everything twice, and must be copied at each start |
| Write through, and keep an undo record and hard links beside the folder | Chosen. An append costs one small note; an overwrite also a copy of the old bytes |

A cut link goes silent rather than failing, and even a close is held back until it heals. Otherwise
the peer would hear of the cut at once, and failover would look better than it is. Conditions are in
a file, so that they outlast a restart, and the node confirms them, so that no fault is skipped in silence.

## Does it bite?

We built the program with "a receipt before the sync" planted.

| Workload | Bug | Violations |
|---|---|---|
| `faults/blackout.toml`: three replicas, slow disks, power lost on all | on | 0 |
| `faults/alone.toml`: the same with one replica | on | 142 |
| The same | off | 0 |
| The same, with kills in place of the power cuts | on | 0 |

We had expected the first row to fail. We think that three slow disks sync out of step, so that one
has nearly always saved an entry by the time two have claimed to. That is why `alone.toml` exists.

## Failover at load

`failover.toml` at scale 0.1 (50,000 vouchers a second, 5M pairs, 2,000 connections) had no violation
and no unserved voucher, but `outage_s_max` was 11.8 s, against a target of 3. The machine had a load
average of 110 on 32 cores, and p99 passed 2 s even before the first fault, so that run says little
about the target, and does not meet it. At a trickle, every single action on hubs of three and five
cost at most 0.9 s.

On a Zen 3 that ran nothing else, at `b21a0c2` with timing probes added, the same file at scale 0.5 (244,000
receipts a second) passed: no violation, nothing unserved, **`outage_s_max` 0.5 s**, and no wait over 1.6 s.
That is one run. On separate machines [some faults cost more](../measurements/separate-machines.md).
