# The paying proxy

## The problem

A client that can change only its base URL could not pay. A wallet's budget was in memory, so ten successive wallets with a budget of 0.05 paid 0.49.
Eight processes on one account could not share a budget either.

## The wallet

The rules are the SDKs', and pass the same cases. Python's generators became `async` functions over a `Transport`, which the cases poll by hand, with no runtime.
A client that hangs up drops its call's future, so each call ends in a `Drop`. The rules count in 128 bits, since a site chooses some of the numbers and an overflow aborts the process.
Quotes are not written a second time: the gateway and the wallet call one function. The price of that is that the wallet depends on the gateway's whole crate.

## What a key's budget counts

| Option | Outcome |
|---|---|
| The vouchers that its calls sign | Rejected on paper. One voucher pays for all open calls, and credit is shared, so a key with a spent budget could live on the others' credit. |
| Each call's limit, until its bill replaces that | Chosen. It trusts the bill, so the proxy's own budgets still count vouchers. |

We first expected a declined answer to cost its key nothing, as it is not charged. But its funds become pledged credit, which cannot start another such call.
A key could then turn the whole budget into pledged credit, one declined call at a time. So it counts.

## What is on disk

Only the last of these was built.

| Option | Outcome |
|---|---|
| SQLite | It takes a damaged or missing write-ahead log for a torn one, and rolls back in silence. That renews a part of the budget. |
| Reserving a block of the budget with each sync | Most calls would wait for no sync, but each kill loses the rest of a block, and the list would lack calls. |
| One checksummed log, with group commit | A log that has lost its end looks like a torn write. |
| The same, with a `head` file that is written after each sync and is not synced | Chosen. It needs one sync for each batch. After a kill, a test cuts both files at every byte, and flips a bit in every byte, and each is refused. |

The log also has each pair's highest total. Without that, a voucher that was saved and never sent would count twice. With it, ten kills under 16 parallel callers pay exactly the budget.

## Old copies

At first an old copy of the whole folder, or an emptied one, silently had its budget again.

| Option | Outcome |
|---|---|
| Believe the gateway's higher total under our own signature | Rejected on paper. It shows the same for another wallet on the account. |
| The store's witness, found by the folder's path | Rejected on paper. A folder that is renamed would leave a witness that vouches for its old copy. |
| The store's witness, found by an id in the folder, and a second record that names the id for a path and a key | Chosen. Only the second can notice an emptied folder. |

The witness is synced after the log, so a payment now waits for two syncs. The debug builds' figures below are from before that.

## Speed

The aim was 10,000 paid calls a second on four cores, and under 2 ms added at p99 beyond the sync. **The rate is met against a stand-in gateway, and the p99 in some runs.**

These are release builds on four cores that were set aside, while the disk and other cores were busy: `proxy_load call URL KEY-FILE 10000 2`. Each served at least 9,900 a second, for 160 to 200 µs a call.

| State folder | p50, ms | p99, ms |
|---|---|---|
| No proxy | 0.09 | 0.11 |
| In memory | 0.32, 0.49, 0.39, 0.40 | 0.75, 2.0, 4.7, 0.85 |
| On disk, with both syncs | 0.52, 5.1, 0.69, 0.86, 3.7, 0.65, 0.65 | 1.0, 15, 6.1, 2.2, 96, 1.3, 2.3 |

The first run of each row is from before a request's future was boxed, which gained nothing that we could measure. Signing is a quarter of the CPU, and nothing else is above 5%. We did not trace the slow runs.

The figures below are earlier. They are runs of 3 s of `crates/edge/proxy/examples/proxy_load.rs`, from a debug build (`opt-level = 1`), on a shared Xeon of 32 cores at a load of about 50.
The proxy was pinned to four cores, which others could use too. Every answer was checked, and the books matched the 204,000 calls of each folder to the unit. Waits are in ms.

| State folder | Offered a second | Served | p50 | p99 | The proxy's µs a call |
|---|---|---|---|---|---|
| No proxy | 1,000 | 1,000 | 0.29 | 4.2 | |
| No proxy | 10,000 | 9,978 | 0.11 | 6.2 | |
| In memory | 1,000 | 1,000 | 0.61 | 5.2 | 340 |
| In memory | 10,000 | 9,950, 9,961, 9,885 | 3.8, 3.2, 4.9 | 39, 74, 100 | 148 to 151 |
| In memory | 20,000 | 11,544 | 2,140 | 2,920 | 157 |
| On disk | 1,000 | 1,000 | 2.3 | 12 | 375 |
| On disk | 10,000 | 9,938, 9,971, 9,970 | 38, 12, 16 | 150, 184, 145 | 148 to 158 |
| On disk | 20,000 | 14,911 | 758 | 1,400 | 148 |

Overloaded, the proxy used only 1.8 to 2.2 of its four cores. We did not find out whether the machine's other work or the wallet's one lock kept it from the rest.
A profile is flat: 25% kernel, about 20% for the two signatures, which are made outside the lock, and nothing else above 5%.

Through a real gateway on six cores and a real hub on four, in one run each at a load of 340: 1,000 calls a second waited 10 ms at p50 and 25 at p99, and of 10,000 offered, 5,598 a second were served.
The hub's sum, the proxy's books and the number of answers were all 44,000.
