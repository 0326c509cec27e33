# A second without answers let a flooding payer's backlog grow for ten more

State: fixed
Found by: the simulation, after a change to the validator had reshuffled its seeds
Cost: A payer that is already being turned away goes on being so through a failover that its relay hides.

**How it showed.** In seed 8 of `overload`, links took 22,766 vouchers in the flood's last 2 s, and the hub answered 11,778. Two payers that had been shed for 8 and 11 s were taken at their full rate again. The next 64 seeds passed.

**The cause.** A link takes its first silence of a second for an outage, and then sheds no held payer for 10 s. In an overload, a link can wait that long for its turn. The link's own shedding already ignored such a silence once it had begun, and the holds did not.

**A wrong guess.** A link that moves to another replica by choice also lifts its holds. Keeping them changed nothing in this seed, so that was undone.

**The fix.** A silence does not excuse a hold that has turned a voucher away. A lost connection still lifts every hold. In the same seed, links now take 1,756, and every answer comes as before.

**The test.** `a_silence_does_not_excuse_a_payer_that_was_shed_before_it`.
