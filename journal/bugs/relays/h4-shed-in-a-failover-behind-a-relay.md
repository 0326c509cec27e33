# Behind a relay, a busy payer's vouchers were shed two seconds into an outage

State: fixed
Found by: random fault workloads on the main job
Cost: None.

**How it showed.** With 3,000 vouchers a second from one payer and an outage of 4 s, over 5,000 were never served. Without relays none was lost.

**The cause.** A relay hides an outage from its providers, and asks them to hold back a payer whose vouchers pile up. The link excused a held payer only once answers had returned, and until then shed it for being behind. An outage long ago also used up that excuse.

**The fix.** A held payer is not shed during the link's first silence since it caught up, and a new hold has a new excuse. The link's queue still bounds the memory.

**The tests.** `a_payer_that_is_held_back_while_its_hub_is_away` and `a_payer_that_is_held_in_an_outage_is_not_shed_whatever_outages_came_before`.
