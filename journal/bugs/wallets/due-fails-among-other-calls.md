# A call paid for nothing when the wallet's other calls took the totals of its `due` payment

State: fixed
Found by: a tester of the fixes
Cost: A site that keeps calling a due payment early can hold the call for 60 s, and not for five tries. It gets no more money by that.

A call was charged its first payment and got no answer, in two ways. With a ceiling of 5,000, a call worth 4,020 failed as `over_ceiling` after an outage of 4 s or one lost voucher. With default settings and a hung instance behind the same origin, it ran out of tries.

Both had one cause. The wallet held each refused voucher against its call, as one that the provider could keep, even when other calls had since signed the same totals. [The earlier rule](ceiling-after-the-first-payment.md) that a total counts for one call looked only at steps that were open together.

- A new step now takes its totals over from every unpaid step. While an answer is kept, a refusal for a wrong total uses no try. The payment ends when the provider could keep five of its vouchers.
- A step that replaces an early one is checked without it. So the call that it takes totals from gets as many of the early step's in exchange. Without that, a hostile site could get more from several calls than the sum of their ceilings. Random answers from such a site showed that it already could, by up to a third, and after the fix they did not. A wider search [found another way](exchange-passes-the-ceilings.md).

The tests are the five cases in `sdk/wallet-cases.txt` from "A step that was given up on", and "a kept answer is signed for again until five vouchers could be kept" in both wallets' tests. In TypeScript that test and three of the cases fail with the code from before the fix. The other two cases hold with both. [The delay](hung-instance-behind-one-origin.md) behind a hung instance remains.
