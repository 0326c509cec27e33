# While one of three instances had no store, some calls took over 10 s

State: fixed
Found by: the check of the promises, seed 184552
Cost: When the whole store goes down, each call sends two or three more requests in its first seconds.

Three calls waited 10.8 to 14.1 s. The check had muted one instance's link to the store for 12 s, just as a promotion ended. That instance said `meterline_busy` at once, and a wallet paused up to 1.25 s after each such reply, even if another instance had answered in between.
A call on a shared account needs several orders, so one of them spent 8 s in ten pauses.

The pause now starts at 40 ms, doubles only while such replies come in a row, and ends at 1.28 s.

Test: `test_one_instance_with_no_store_costs_little_time_and_a_whole_outage_few_requests`, of the Python wallet. The shared cases do not time pauses.
