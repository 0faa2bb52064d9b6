# Epochs with two origins and no quorum

> The publisher proposes an epoch, without a quorum. Takeover with one origin down. Its lateness rule is **superseded** by lease.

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

## A writer that is late but never silent

The [lease](lease.md) has replaced this mechanism.

In seed 3728677188 of the promise check, the writer's links carried 1 MB/s of a 1.43 MB/s stream for 8 s. A higher MSN arrived every 1.4 s,
so the standby was refused, and the delay reached 4.26 s. It had no bound.

| Who detects it | Verdict |
|---|---|
| The origin, from the record's ingest time | Needs synchronized clocks. |
| The origin, from the rate at which MSNs rise | Cannot tell a slow link from a slow encoder or from its own slow link, and the smallest rendition may keep up. |
| The writer, which then stops uploading | Costs another 2 s of silence, and harms a stream without a standby. |
| The writer, which reports; the standby acts on it | Chosen. Without a standby nothing acts. |

These were judged on paper, as were the following choices.

**The measure.** The age of the oldest undelivered segment is high during every flush of the spool, after a restart, an outage or an encoder's
burst. The lag is therefore a leaky bucket: it grows while a rendition has a backlog and falls by the duration of each delivered segment. Two
target durations without any delivery reset it, because that is silence or an outage of the origins. A report also needs a delivery within the
last target duration, or it would be sent into a beginning outage and arrive afterwards.

**The channel.** The uploads' connection has seconds of data in its socket buffer, so reports use a second one, dialed on first use. The
standby learns of them from the inventories that it already watches. Its claims are 500 ms apart, which would have used half the margin.

**No new fork.** A late writer always has uploads in flight, and the origins may hold different segments. The claim is marked, and a marked claim
needs the peer's consent even when the origin has already adopted the epoch, and is refused until the peer's newest records are copied. Treating
it as a forced claim instead forks in the simulation, where it is a planted fault. The mark lapses after 3 s, because an adopted epoch has fenced
the writer and the stream must continue. The price is that a late writer is not replaced while an origin is down. Lifting that would need a lease
in which the writer promises not to upload to the other origin.

**No flapping.** If the origins' own links are slow, both publishers are late. A fixed minute in which the replaced one claims only on silence
would leave a second, unrelated slow link unanswered for that long. So its backoff ends when the successor has been on time for 10 s, and
after 60 s otherwise. Two publishers that stay slow exchange the epoch once a minute.

| The writer's links, in that seed | 100 kB/s | 250 kB/s | 500 kB/s | 750 kB/s | 1 MB/s |
|---|---|---|---|---|---|
| Worst delivery delay, one run each | 1.27 s | 2.64 s | 2.36 s | 2.39 s | 2.25 s |

The first version of the simulated scenarios required that no MSN is skipped even when nobody can replace the writer. Its spool overflows then,
as it always did, so those two scenarios check only for forks.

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

## A grant with stale heads

Seed 1759280550 of the promise check forked three numbers in every run. One origin was slowed to 20 kB/s and reached neither its peer nor a
shield. The standby took over on the healthy origin. The fenced writer claimed at once, the slow origin granted it alone, and the writer
filled the three numbers above that grant's heads with gaps. It could see the real segments in the healthy origin's inventory.

| Option | Result |
|---|---|
| After a fence, claim only with consent for two target durations | Not built. By the logs it ends 130 ms before the other grant, so it only moves the race |
| **Decline a grant while a reachable origin has newer records, for at most 3 s** | Chosen. The seed's first four episodes failed on 12 of 12 machines before and on none after |

The bound covers two origins that each hold something newer and cannot copy it. The simulation hardly reaches this case: 1,031 of 6,000
random schedules had a permitted fork before, and 1,025 after. The rule also hid a planted fault, a late writer's replacement without consent,
in all 500 schedules. That plant now defeats both defences.

## A spool from before another epoch

In seed 349476672 one origin was dead and the other slow. The standby took over and delivered one rendition's first segment. The first
writer then regained the epoch and flushed its spool, which was compared with the origin one rendition at a time. One number held
different encoders' segments in different renditions. A spooled record above its rendition's head is now superseded by a higher epoch's record in
any rendition. Records up to the head stay, because a new writer's gaps in a lagging rendition also lie below its first number.
