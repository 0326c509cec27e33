# Some bills rest on a guess

State: open
Symptom: A model server that fails with no report is billed at four bytes a token. Anthropic's two prices for writing to the cache are charged as one, and a cost header's unit is guessed unless `cost_unit` is set.
Found by: a search of the project's own records

An estimate is marked as one in its bill. A true count needs the server's tokenizer, and a second price for the cache needs a new field in the price table and in every wallet. Neither has been tried.

`tests/scenarios/test_unfair_charges.py` shows it.
