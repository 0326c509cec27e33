# A late retry gets neither its receipt nor a sure refusal

State: open
Symptom: At a frozen hub, or beyond the retry horizon, a retry gets neither its receipt nor a sure refusal. A gateway and `accept` work the outcome out from a root, and a server of your own must do the same.
Found by: a search of the project's own records

A hub remembers only so many overtaken attempts, and answers no retry once it is frozen. No bounded design was found for either half.

**Beyond the horizon.** Whether an attempt was accepted is one bit that the pair's total does not give, and there is no limit to the attempts. So a hub that answers all for ever grows without bound.

| Design | Why it fails |
|---|---|
| Keep an outcome until its provider acknowledges it | The hub cannot tell a client that never acknowledges, as all existing ones, from one that lost every answer. It must then forget, which is a horizon again, or stop that provider's sales. |
| Keep only outcomes whose answer was not written to a socket | An answer is as often lost in a relay, or with the provider's process. |
| Keep the history on disk | That lengthens the horizon, and a verdict would wait for a disk. |

**At a frozen hub.** The hub has the statement, but it promises to give no receipt once frozen. A receipt makes a provider serve, and one that comes after the window for presenting is never paid. The hub cannot know that the window will still be open when its answer is used.
It could safely repeat statements that a root holds. Those are the ones that a root already decides, a frozen hub is usually dead, and it would still break that promise.

**The bound.** Such a retry is never charged again, its answer is marked as one that may hide a receipt, and the pair's newest statement has no horizon.

**The tests.** `a_retry_that_comes_too_late_is_neither_charged_nor_surely_refused` has the bound. `test_a_late_retry_gets_its_receipt` shows the frozen hub, and is expected to fail.
