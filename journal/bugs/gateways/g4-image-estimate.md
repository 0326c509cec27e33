# A stream with an image that was cut off was charged 770 times its whole price

State: fixed
Found by: the review of the gateway
Cost: The provider earns nothing for the images and files of a call that ends with no report.

A call with an image of 300 KB cost 259. When the gateway was killed after half of its tokens, it cost 200,186. A crash of the model server charged the same estimate.

The estimate took every four bytes of the request for a token, base64 included. It now goes by the size of the parsed request without the parts that are not text, so white space and escapes do not count either.

The tests are `test_a_stream_that_a_restart_cuts_off_costs_no_more_than_a_whole_one` in `tests/attacks/gateway`, and `the_size_of_text_leaves_out_media_wherever_they_stand`.
