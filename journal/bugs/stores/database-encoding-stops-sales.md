# A name that the database's encoding lacked stopped its sales

State: fixed
Found by: an independent test of a provider's tools
Cost: In such a database, new sales have percent-encoded names beyond ASCII.

With a LATIN1 database and a model's name in Chinese, each sale failed its whole batch, counted as an outage, and was tried again.

Such a database now gets names in ASCII. To refuse it at the start would have locked providers out of stores that work today.

Test: `test_a_name_that_the_databases_encoding_lacks_stops_no_sale`.
