# A repair gave a damaged row's credit to a payer whose row was sound

State: fixed
Found by: an independent test of [a fix](deleted-row-is-not-noticed.md)
Cost: If such a payer did lose a row, and came back before that was noticed, its credit is booked as `unknown`.

A new payer that had also paid by bare vouchers looked like one that had come back after its row was lost. Its own credit was then divided anew with the missing sum, in the order of the keys.

A sound row's credit is now never divided. Such a row gets more only if neither bare vouchers nor a damaged row can explain the gap.

Test: `test_a_sound_payer_with_bare_vouchers_gets_nothing_of_anothers_credit`.
