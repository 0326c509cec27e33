# A method in lower case got a priced route for nothing

State: fixed
Found by: the review of the gateway
Cost: None.

With a priced `GET /api/search` above a free `/api/*`, `get /api/search` took the free route. Django and Flask change a method to upper case, and so gave the priced answer.

The gateway compared methods exactly, and passed on those that it did not know. A method with a lower-case letter now has no route.

The test is `test_a_method_in_lower_case_is_not_free` in `tests/attacks/gateway`. The case was also run by hand against the real Django under Uvicorn, before and after the fix.
