# A compaction that did not fit took all of a validator's free room, and two such validators stopped roots

State: fixed
Found by: a trial of the other reviews' leads
Cost: A compaction that fails is put off for up to ten minutes, and only the log tells of it.

Two validators had room for many roots, and not for a checkpoint. The file of the failed checkpoint took all that was free, and each sweep was followed at once by
the same compaction. So every root failed for want of room.

A failed write now deletes its file, and the parts of a failed compaction are swept at once. The next compaction waits, twice as long each time. The sweep also
runs after a root could not be written, since it may free the room for that.

Test: the scenario `test_a_compaction_that_does_not_fit_does_not_stop_roots`, which needs the right to mount.
