# A link survives streams that die

## Problem

A link for bulk data is six TCP streams. Bytes were dealt round them in fixed stripes, and both ends counted. So one stream that died in mid-flow stopped the whole link,
until a timeout of 1 s led to a new dial, or of 2.3 s between replicas 200 ms apart. [Earlier](leadership.md#links) we had judged a cure not worth its code.
But a link is meant to work while some of its streams are dead, and those seconds count against the promised 10.

## Options

| Option | Verdict |
|---|---|
| Dial a second link as soon as an answer is late | Not built. A congested path would get a storm of connections, [as calls once did](hedged-calls.md). A checkpoint's transfer would also start over. |
| Multipath TCP, or QUIC | No. The first depends on both kernels and on several addresses. The second puts all its streams on one flow. Neither runs in the simulation. |
| Send whatever is late on every stream | No. Under congestion it multiplies the load by six. |
| **Offsets, an acknowledgement on each stream, and a reorder buffer** | Built, in `net/multipath`. |

## Design

- **A stream is dead only by comparison.** Its segments move if it has stalled while another stream answered. Idle streams are sent an empty segment, so that there is something to compare with.
  If all stall alike, nothing is sent twice.
- **An acknowledgement returns on its own stream,** so a stream that is dead in either direction is found by the same rule. It waits 10 ms, which keeps them to 100 a second on each stream.
- **A dead stream is not closed.** It is used again once it has acknowledged all that it was given.
- **A close or a reset still ends the link.** It comes from the peer, and a new dial follows at once.
- **A link that is dropped first delivers what it was given.** Otherwise a final answer could be lost on a dead stream.
- Calls have one stream each and are hedged, so they do not use any of this.

## Measured

On a paused clock, a frame and its answer get through within 0.36 s, whichever of the 62 possible sets of streams die. After that, dead streams delay nothing.
The simulation's first 200 seeds move segments about 1,300 times.

The price is one more copy of each byte at both ends, and one more task on the way. We did not time that by itself.
