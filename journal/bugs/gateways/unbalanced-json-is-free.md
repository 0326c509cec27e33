# A payer could have a sound answer for nothing, by leaving its JSON unbalanced

State: fixed
Found by: a tester of the fixes
Cost: A crash amid JSON that has no framing is charged again, as part of an open bug.

An attempt at [a crash that looks like an answer's end](crash-without-framing.md) took JSON with no framing for broken off if it ended inside an object or an array. A payer set a limit on the length of its answer, received every byte, and was charged nothing. An echoed character in UTF-16 did the same.

The gateway cannot tell that from a crash, so the check is undone. The new bug took no fault and could be repeated at will, whereas the old one takes a crash of the API.

The test is `test_a_payer_cannot_make_a_sound_answer_with_no_framing_look_broken` in `tests/attacks/gateway`. It replaces the test of the undone check, which required the opposite of the same request.
