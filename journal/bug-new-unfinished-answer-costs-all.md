# A payer that gets only a part of an answer can be charged for all of it

State: open
Symptom: A payer that leaves a stream with no running counts, gives up on an API that hangs in an answer of unknown length, or loses a model's answer that is not kept, pays in full. So does one whose answer is over 64 MiB, or whose API resets the connection after a request with a body.
Found by: a search of the project's own records

In each case the API has done the work or may have, and a payer could bring the ending about on purpose. To make it free would give that work away. To charge a share needs the whole length, which is unknown.
Answers that are stored in pieces and can be resumed would serve both sides. That has not been tried.

`tests/scenarios/test_unfair_charges.py` shows it.
