# A compressed body was refused wherever another method cost more

State: fixed
Found by: an independent test of the gateway
Cost: Such a body is decompressed once at the gateway.

[The guard against `_method`](method-in-a-body.md) could not read compressed JSON, and so refused what 0.2.0 had sold. It also refused JSON whose prose had `.method` and later `put`.

It now reads gzip and deflate, and the raw bytes beside them, since a framework may ignore the header. Beyond 256 KiB a body may grow 64 times, which bounds what a stranger can make it read. Other codings are still refused, uncharged. A dot stands for the underscore only in forms, as in PHP.

The test is `test_a_compressed_body_is_sold_unless_it_names_a_dearer_method`.
