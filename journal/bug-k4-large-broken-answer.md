# An honest payer pays for a large answer that the API breaks off

State: open
Found by: a search of the journal and the documents

It was shown on the real programs, and takes an ordinary fault. No fix has been tried yet.

`test_a_large_answer_that_the_api_breaks_off_is_credit` in `tests/scenarios/test_gateway.py` shows it.
