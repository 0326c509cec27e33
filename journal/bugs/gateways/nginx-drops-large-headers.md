# The shipped nginx file dropped a charged answer with 8 kB of headers

State: fixed
Found by: an independent test of the operator's tools
Cost: nginx may hold 136 KiB for each answer under way, where it held 8.

nginx answers 502 if a head does not fit `proxy_buffer_size`. The gateway had charged the call, and each retry got the same stored answer and the same 502.

The gateway reads an API's head in at most two reads of 64 KiB, and fails a longer one uncharged. The buffer now holds that and the gateway's own headers. A lower bound in the gateway would have refused answers that are sold today.

A client can have a lower limit of its own, such as Node's 16 KiB. That is [an answer that is lost on the way](last-bytes-in-doubt.md).

The test is `test_no_answer_is_charged_whose_headers_nginx_drops`.
