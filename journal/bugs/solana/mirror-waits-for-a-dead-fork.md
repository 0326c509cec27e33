# A mirror waited for a confirmation that never became final

State: fixed
Found by: a reading of every wait
Cost: None.

While its RPC node showed a transaction as confirmed, a mirror neither sent it again nor asked another node, and its 45 s of patience began anew at each look. On a dead fork the sender waited until the transaction expired, after five minutes.

**The fix.** A confirmation is believed for 45 s. Then the transaction goes to each node in turn, which costs nothing if it was executed, since its simulation fails. After 45 s more the sender is told to try another mirror.

Test: `a_confirmation_that_never_becomes_final_is_not_waited_for`.
