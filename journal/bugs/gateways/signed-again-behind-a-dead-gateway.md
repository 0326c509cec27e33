# Calls to a dead gateway kept a payer from being served at its healthy sibling

State: fixed
Found by: the end-to-end check of the promises, with seed 164166
Cost: If a server that gave no answer has just come back, two calls may sign the same total, and one of them must sign again.

Line `B9` broke with a wait of 10.2 s at one of a provider's two gateways while the other was dead. A call's step lay on top of one to the dead gateway, and was refused as early after 3 s.
The wallet should then have signed from the settled total. But it gave up only on steps that were older than the refused one, and a newer call to the dead gateway had taken the lost step's place. So it signed behind that one, and waited again.
If such calls take a second to fail and follow each other, all five tries go that way, and the call fails as `meterline_early`.

Both wallets now remember the origins whose last step ended with no answer, and give up on a step to such an origin whatever its age.
That at first did not help if the dead gateway and the healthy one were behind one origin, since the healthy one's refusal made the wallet forget the failure before it had acted on it. It now forgets only afterwards.

The case "A newer step to the server that lost the last one" in `sdk/wallet-cases.txt` fails without the fix, and the case after it without that second part.
