# A mistyped `meterline.answers` let answers fill the disk

State: fixed
Found by: an independent reading of the stores
Cost: One more statement at a start, and at each look for room.

With a setting such as `1G`, instances warned once and never trimmed the stored answers. `-1` meant no limit.

**Cause.** The statement that read the setting failed, and that passed for an outage.

**Fix.** An instance does not start with a setting that is no size, and names it. One that is running keeps the room that it had.

Test: `test_a_mistyped_room_for_answers_stops_a_start`.
