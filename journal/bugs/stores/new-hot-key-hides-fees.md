# `books` lost the fees around a new hot key, and said nothing

State: fixed
Found by: an independent test of the operator's tools
Cost: None.

Fees were the fall of the hot key's balance between two readings, and two readings under different keys counted none. A running gateway also went on watching the old key's balance, so its next reading came up to four minutes late. Three claims after `replace-key` added nothing to `fees`, for good.

**The fix.** A new key causes a reading at the next look. Across the change, the blocks are read from the newest back, and each key counts while it was the hot one. Where the entries cannot show everything, the books count what they do show and call the fees unknown. That is after two replacements between readings, a forgotten block, or a transaction such as a deposit, whose entry lacks part of its cost.

Fees that were lost before this fix stay lost.

Tests: `test_fees_are_counted_across_a_new_hot_key` and `across_a_new_key_each_key_counts_while_it_is_hot_or_the_fees_are_unknown`.
