# A signer's credit travels in its attempt ids

**The problem.** Only the store knew a payer's credit, so a provider that lost its one disk lost that too. Anchors and marks only detect an old copy. They return nothing to payers.

**The decision.** The provider chooses a voucher's eight bytes of attempt id, and the hub already logs, keeps and signs them. Twenty bits now hold the signer's credit. A store that is empty or behind reads it back from the pair's newest receipt. Hubs, relays and wallets do not change.

| Option, with estimated costs | A lost store | Log bytes a voucher | Hub's memory |
|---|---|---|---|
| Anchors alone | No cure | 44 | 3 MB |
| A field in the hub's pair | Cured | 4 | 0.8 GB for 200 million pairs |
| A signed note that the payer keeps | Cured if the note and the key survive, with changes to three wallets | 0 | 0 |
| **The attempt id** | Cured | 0 | 0 |

It costs one question for each pair after each start. A model of one signer held the bounds in 4.5 million states. The rules themselves now go through every history of up to five events, among payments, sales, refunds, restarts, losses, rollbacks and restores.

## Where the build left the model

| The model | Built | Why |
|---|---|---|
| The figure replaces a lone account's balance | It lowers only credit that a backup brought back | The figure may be a twin's, which never knew this copy's payments. An undetected rollback so keeps the copy's credit, which its bound allows. |
| The floor for orders rises to now | To when this instance started | Else the very order that brought the question would expire. A lost store took its last order before that start. |
| A store is behind if its attempts do not add up to the rise | If the newest receipt is above its total, and is not of an open attempt | The sum needs every attempt's receipt, which a hub may have forgotten. A copy that was taken while the last voucher was open misses a lower one that was sent later, and the payer loses that step. |
| A signer with no row catches up | Not if the database's own takings have that receipt | Four scenarios of damaged rows found it: the payer came back, caught up, and `repair-store` then gave the lost credit a second time. |
| Every first order asks | Only a higher voucher or an inquiry does | A retry that fetches a stored answer needs no hub, and must not wait for one. |

The first build stayed out of the product for a while, since its last form had never run. Its scenarios had found the fourth row, and that a restored backup's credit needs a date. Eight of them now expect one call more, which is the one that the last voucher bought.
Five scenarios of mixed stores needed a gateway that sends a voucher without asking, as earlier releases did. They now leave one running beside `accept`.

## Who can make a figure

The design gave the hash no key, so that a provider could lose its hot key with its disk. But a hub or a relay can put any id on a voucher, and so can a payer whose provider takes a bare voucher's id from it. A later store would then give that payer all that it had ever paid, as credit.

| The hash's key | Who can forge | A lost hot key |
|---|---|---|
| None, with figures barred from bare vouchers | Hubs and relays | Changes nothing |
| The token of the lost store's anchor, which the hubs keep | Hubs and relays | Changes nothing |
| A secret that the hot key and the payee's key share | Nobody | Needs the cold key, which may be a multisig that cannot derive it, and a new file |
| Both a keyed and a public part | Anybody, once a key has been replaced | Changes nothing, but 64 bits leave about 14 for each part |
| **One derived from the hot key** | Nobody, but for one guess in 2^20 | Payers lose their credit, as before |

A key is one file that never changes, so a copy of it is easy to keep, unlike one of the store. The same 2^-20 is the chance that an earlier release's random id reads as a figure, which gives at most what its account has paid.

## Refunds

Two ways to a double refund were found by reading, and each has a test.

- A figure has all of the signer's credit, and the refunds of its own account only. What the signer's other accounts have had back may thus be in it. So that much of the caught-up credit is never released.
- A restored backup learnt of its ancestor's refund twice, once with the figure and once from the ledger's counts. All its later figures were too high by that refund. The part that the store's own origin paid now goes into its row of refunds.

A store that has never caught up with a pair does not know what an unrelated store refunded to that account. Its figures lack that, so a second loss costs the payer up to that much.

## Smaller choices

An account that its payer has left is asked about when the new account's figure is above its total. Asking for every new pair would read all of an owner's accounts each time, and one owner can have 50,000.

The credit is booked as a negative sale, since it is none of this store's receipts. So the books still balance, and the cap does not count it.

Two live stores are kept out of the simulation's catching up, whose check that no payment is credited twice stays exact. With one store, each outage begins a new run there, and any catching up fails the seed.
