# A late retry gets neither its receipt nor a sure refusal

State: open
Symptom: At a frozen hub, or beyond the retry horizon, a retry gets neither its receipt nor a sure refusal. A gateway and `accept` work the outcome out from a root, and a server of your own must do the same.
Found by: a search of the project's own records

A hub remembers only so many overtaken attempts, and answers no retry once it is frozen. The test shows the frozen hub.

The likeliest fix is to keep an attempt's outcome on disk until its provider has acknowledged it, and to give it after a freeze too. It has not been tried.

Test, expected to fail: `test_a_late_retry_gets_its_receipt`.
