# A provider can do work that nobody pays for

State: open
Symptom: A gateway's death gives away up to 100 tokens of each stream. An API that sends no length, or that a request makes fail partway, works unpaid. A payer can have ten times as much unreleased work done as it paid for.
Found by: a search of the project's own records

A stream's checkpoint follows its output, so that a crash never charges a payer for tokens that it did not get. Saving it ahead would only move the loss to the payer.
The other cases are charged nothing because the payer may be honest. A route could be closed after an unframed answer, and full prepayment demanded after a default. Neither has been tried.

`tests/scenarios/test_unfair_charges.py` shows it.
