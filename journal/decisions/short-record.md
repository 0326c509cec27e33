# A voucher takes 82 bytes of the log

## Problem

Vouchers are nearly all that replicas send and write, and each took 107 bytes in Borsh. On separate machines a hub stopped near a million a second, at its leader's network.
The signature and the attempt are 72 random bytes. The other 35 were mostly zeros.

## Options

| Option | Bytes | |
|---|---|---|
| Borsh | 107 | Before |
| **Two bytes of lengths, numbers without their high zeros, and a stamp only when it changes** | 77 to 106, and 82 for a usual one | Chosen. Each number is one load and one mask, with no loop |
| A varint for each number | About the same | Not built. It needs a branch for each byte, on the deciding thread |
| A compressor over whole entries | No fewer than 72 | Not built. It would read every random byte to save at most ten |
| The total as a step from the pair's last | 1 or 2 fewer | Not built. Intake has no pair's state, and a record could no longer be read alone |

Packed vouchers have a tag of their own, 0x80, which Borsh will not reach. The tags of older logs are read by Borsh, so their own fast reader is deleted. Only the first start after an upgrade replays those.
The samples of `73de72d` and `8765dfb2` that were killed with a tail of log still replay.

## Measured

Three replicas at 150,000 priced vouchers a second over 100 connections, on four shared cores of a Xeon. Counts of bytes do not depend on the machine's noise. These include each entry's and each frame's own bytes.

| For a receipt | Before | After |
|---|---|---|
| Between replicas | 223 | 171 to 173 |
| Written to each disk, at 100,000 a second | 133, 134 | 102 to 110 |

Its CPU was not timed alone. The machine's noise was larger than any difference.
