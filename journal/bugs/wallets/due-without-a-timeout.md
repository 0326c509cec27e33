# In TypeScript, a `due` payment whose reply never came was sent again only when its answer was gone

State: fixed
Found by: a tester of the clients
Cost: None.

A connection fell silent after the gateway had answered. The wallet waited for Node's own timeout of 300 s, and the gateway keeps an answer for 60 s. The call was charged 10,010, and got `answer_expired`.

Only a stream's payments had a timeout. Each try of any payment during a call now has 30 s for its reply's head, as in Python.

The test is in `sdk/typescript/test/fetch.test.ts`.
