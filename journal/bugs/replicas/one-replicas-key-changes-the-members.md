# One replica's key can change its group's members

State: open
Symptom: Whoever holds one replica's key can change the group's members, with no word from the hub's owner.
Found by: a search of the project's own records

Replicas trust each other, so `hub member` needs only one `replica.key`. For the same reason that key can put any well-formed command in the log.

The likeliest fix is for the owner to sign changes of members, and for followers to check operators' signatures. It has not been tried. A check of the command alone would pass the test and stop no thief, who can lead with that key and append the change itself.

Test, expected to fail: `test_one_replicas_key_cannot_change_the_members_without_the_owner`.
