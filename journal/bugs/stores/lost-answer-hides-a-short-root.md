# A step whose answer was lost could hide a root that left another receipt out

State: fixed
Found by: a tester of the operator's procedures
Cost: A store keeps one more receipt for each pair, about 500 bytes, which each compaction rewrites. Compaction also rebuilds every receipt in the log; that was not measured. An instance fetches a proof for each pair that has paid since its last comparison: when a sum is short, before it answers in a round of recovery, and during a frozen hub's window, where the holder does so for its members' pairs too. While a member is away without having left, or was stopped with open attempts, the others compare with each root. The store's format is 9.

It needed a hub that was restored from a backup, or whose key was stolen. A member had a lost answer of 250, which was in a root. The hub then left out the holder's sale of 250.
The sums matched, so the holder dropped its receipt. When the member came back, `statement` said that the root was 250 short, but the evidence was gone.

**The cause.** A store dropped its receipts once a root's sum covered all takings. Whatever the root pays that nobody has taken can hide as much.

**The fix.** A sum no longer ends a receipt. It only makes it *covered*, and each pair's highest covered receipt is kept until it has been compared with its leaf. Those receipts have segments of their own, so a tally and a gateway's start read no more than before.
The provider is not short while nobody has taken the lost step. So the comparison waits for one of these:

- A sum falls short, because that step has been taken.
- A round of recovery asks for a tally. The left-out receipt would otherwise cost the lost step its credit. The holder decides nothing in a round during which the hub was frozen.
- The hub is frozen. The watcher and `exit` present what its root leaves out, after the open receipts. The holder's commands also compare all the pairs in its members' tallies.
- A member has not polled for 10 s, and has not left. It might otherwise stay away until the payer has withdrawn.

**What failed.** The first attempt distrusted the sum only while a stopped member had open attempts. That missed a member that is killed, and an answer that a running instance still waits for. Every busy instance has open attempts, so distrusting the sum for those would fetch a proof for every pair in every epoch.

**The limits** are those of the cap. The fraud proof can come later than for other short roots, and a payer that has withdrawn by then cannot be made to pay. An idle member hears of a short sum when it next looks at that hub. [One more case was fixed later](../validators/covered-receipt-not-presented.md).

**The tests.** Those in `crates/cli/tests/provider/short_roots.rs`, and the scenario `test_a_lost_answer_does_not_hide_a_short_root`.
