# A split that left a provider's three relays on the small side cost up to 13.6 s

State: fixed
Found by: long runs of the simulation
Cost: None.

**How it showed.** The leader and three relays were split from the rest. The providers reached both sides, and waited 10 to 13.6 s. So did over half of the simulation's `split` seeds.

**The cause.** The replica that a relay still reached said that it could not serve yet, which the relay took for a failover. So it never said `CutOff`, and a provider waited 5 s at each relay. [Silent endpoints](../replicas/h3-silent-relays-and-replicas.md) cost the rest.

**The fix.** That answer counts as a failover only while the relay reaches enough replicas for an election. Doubting it after any silence would also have sent all providers away whenever a leader froze.

**The tests.** `a_split_that_also_divides_the_relays_costs_less_than_ten_seconds` and `the_small_side_of_a_split_is_cut_off_though_its_replica_answers`.
