# A used payment header could read its pair for good

State: fixed
Found by: an independent test of the gateway
Cost: `meterline_replay` and `meterline_expired` no longer say where the pair stands, and an inquiry needs a fresh id.

Every refusal of a well-signed order had the pair's total, its credit and its newest voucher. So whoever found a header in a log could follow that payer's spending. Those two refusals now have only `now`.
An inquiry leaves no row, so it cannot be told from its copy. It now expires with its id, after ten minutes.

The test is `test_a_used_header_tells_nothing_of_its_pair`.
