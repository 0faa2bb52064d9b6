# Epochs with two origins and no quorum

## Problem

Only one publisher may number a stream, a standby must take over within 4 s, and all of it must work with one of
two origins dead or hung. Two nodes have no majority, so consensus is not available. The aim is therefore weaker
and has three parts: never depose a healthy writer because of one failure, never reuse the MSN of a saved segment
while the disks are intact, and converge after any fork.

## Who chooses the epoch

| Option | Verdict |
|---|---|
| The origin adds 1 to its counter | Not built. The publisher must then ask the origins in turn, and a hung first origin costs a whole timeout. Asked in parallel, they can grant two different epochs to one publisher. |
| The publisher proposes; origins adopt or refuse | Chosen. A claim is idempotent, goes to both origins at once, and the first grant wins. |

The epoch's publisher field is a persistent ID plus a random ID of the process. No two processes can share an
epoch, even after a disk is restored or copied, so the publisher persists no counter. Only a process that has never
held the stream may skip the silence timeout as "the same publisher restarted". Without that rule, two live copies
of one data directory would depose each other for ever.

The counter is the greater of the highest known plus 1 and Unix time. The clock only orders claims whose origins
could not see each other. Seconds were the first choice; in the test of a split network both claims fell in the same
second and the random ID decided, so it is milliseconds now.

## Order of a grant

Check locally, then ask for the peer's consent and the tier below in parallel, then adopt locally. Adopting first
would fence a healthy writer whenever the peer refuses. Asking in parallel keeps a hung origin's cost at one timeout
of 600 ms. Measured with real processes and 1 s segments, from the publisher's crash to the standby's first listed
segment, in four runs: 1.74 to 2.04 s with the second origin healthy or dead, 2.49 to 2.70 s with it hung.

A recovering origin consents without a vote. Treating it as unreachable leaves a window in which it finishes its
recovery with the old epoch and accepts the old writer. Making the claim wait lets a slow disk block a takeover.

## The simulation found a deposed healthy writer

The first rule was: grant if the peer consents, or if it is unreachable and no shield sees the writer. About 6% of
the schedules with one failing origin broke it. An origin that can receive but not send gets the standby's claim,
hears from no neighbor, and adopts the epoch. Its answer cannot leave, but when the link heals, its higher epoch
fences the writer. One failure had cost a discontinuity.

Refusing whenever no neighbor answers would stop a cluster of two origins and no shields from surviving the loss of
one. The standby, however, knows better: the other origin is refusing it at that very time. A claim now carries that
fact (`IsContested`), and a contested claim needs the peer's consent. Putting the flag in the claim matters. Merely
not sending would still let a delayed claim through.

## Forks

A record is superseded if a higher epoch has a record at the same or a lower MSN. That one comparison decides what
an origin announces and repairs, what a publisher drops from its spool, and what counts for `saved_msn`.

For healing, each origin keeps two positions per stream: the highest numbers of the present epoch, and of all
earlier ones. The writer must stay above the second. A single maximum does not work: when both sides have the same
discontinuity sequence it looks like the writer's own, and the losing side then joins two encoders' media with no
discontinuity, or never advances.

An origin's disk may be old. At first, any neighbor that answered counted as confirmation. A shield that has just
restarted answers too, and knows nothing, so confirmation now needs a neighbor that knows the stream.

## Accepted weakness

Epochs and positions from summaries are believed, within a bound that prevents overflow. Ignoring them would leave
edges that remember a higher epoch frozen for good after both origins lose their disks.
