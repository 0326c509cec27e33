# Leaves that an earlier release had deleted kept every validator unready

State: fixed
Found by: an independent test of upgrades
Cost: None.

**How it showed.** A hub was retired under `73de72d`, whose validators then deleted its leaves. After the upgrade all four answered 503 for ever: they were refilling a root that nobody had.

**The cause.** A hub's last validators are now never released, and missing leaves always counted as a fault.

**The fix.** They are no fault at a hub that has paid out, while each peer's last answer is that it has none either. A peer that is silent may have them, so a wiped validator is still unready until it has its refill.

**The test.** `leaves_that_no_peer_has_are_no_fault_once_the_hub_has_paid_out`.
