# An honest payer paid for a large answer that the API broke off

State: fixed
Found by: a search of the journal and the documents
Cost: A gateway may hold up to 256 MiB more, and copies each answer's bytes once more. Not measured.

A payer that read steadily at 100 Mbit/s got 20 MB of an answer before the API crashed, and had no credit.

A payer can make an API give up by not reading, so the gateway blamed it once 100 ms in all were spent on handing pieces over. Any large answer reaches that.

The gateway now reads up to 32 MiB ahead of each payer. While it has room it never holds the API up, so a break cannot be the payer's doing. When that spool or the budget of 256 MiB for all is full, only a pause of 100 ms or reading below 1 MiB a second is blamed. Some such rule must stay, since storage is finite, and a payer that holds an API up cannot then be told from a slow one.

The test is `test_a_large_answer_that_the_api_breaks_off_is_credit` in `tests/scenarios/test_gateway.py`. `an_answer_that_the_api_breaks_off_is_credit_unless_the_payer_is_to_blame` still shows that a payer who stops reading pays.
