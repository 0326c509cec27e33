# With no fault, a large provider at a new hub waited over 10 s at its default cap

State: fixed
Found by: the benchmark, on separate machines
Cost: While a large provider's takings are new, or for a minute or two after its hub's leader has restarted, the hub seals more often, and pays each root's fee. The deciding thread updates one more row for each receipt.

**How it showed.** The hot hub of `fleet-5.toml` had waits of 9 to 14 s, which ended with each of its first roots. `new-hub.toml` confirms the cause with one provider that takes 150.00 a second: its p99 was 18.5 s.

**The cause.** The default cap begins at 1,000.00, and only a root makes room. The hub sealed by the clock alone, so a provider that reached its cap waited out the epoch.

**The fix.** Each replica estimates every provider's default cap from the log, and the leader seals as soon as one has taken half of that in the open epoch. The same workload then had a p99 of 17 ms.
Early seals come from a bucket of 16, which gains one in each epoch's length. So providers that pay themselves can at most double a hub's fees. They can also empty the bucket, and others then wait as before.

**Rejected.** A higher floor lets a stolen hot key take more. A request for a seal would serve any cap, but changes the protocols of hubs and relays.

**What remains.** A root needs a block, so 1,000.00 must last for two roots' time. A provider that begins at several hundred a second at one hub still needs a cap of its own.

**The tests.** `a_large_provider_at_a_new_hub_does_not_wait_for_the_epochs_end`, `seals_are_early_only_while_large_takings_are_new` and `providers_that_pay_themselves_add_at_most_one_root_to_each_epoch`.
