# A lease renewed by delivered media

> Delivered media renews the writer's lease. Slow and partly failed encoders are replaced in 2.6 to 4.6 s; before, they were not.

## Problem

Two rules decided when a standby took over. An origin replaced a writer whose highest MSN stood still for two target durations, and a
writer reported its own upload backlog ([epochs](epochs.md)). Neither measured media. A slow encoder has no backlog and a rising MSN. The gaps
of a stopped rendition raise the MSN too. One long segment raises the target duration for good.

## Model

The origin compares the media time of each audio and video rendition with its monotonic clock, and the publisher does the same for its encoder,
with the same code. A claim carries the standby's result. [Storage](../../../docs/storage.md#the-lease) states the rule.

`test/durability`, 1 s segments, loopback, a shared 32-core machine. Times run from the fault to the standby's first listed segment.
"None" means none within the test's 20 s.

| Fault | Two rules, one run | Lease, three runs |
|---|---|---|
| One 1 s segment every 1.7 s | None; "No problems." | 4.57 to 4.61 s, when two segments are missing |
| Three of four renditions stop | None; "No problems." | 2.57 to 2.70 s |
| A crash after one 5 s segment | 10.1 s | 2.02 to 2.10 s |
| The writer's links carry 75% of the stream | 7.2 s | 2.4 to 4.1 s, in this row and the next |
| The same, while one origin dies or hangs | None | |
| A crash while one origin dies, or hangs | 1.74 to 2.04 s, or 2.49 to 2.70 s, in [epochs](epochs.md) | 1.94 to 2.06 s, or 2.61 to 2.63 s |

| Lines of code, without tests | Two rules | Lease |
|---|---|---|
| The rule | 171 (`lateness.go`), a route, and the silence check | 358 (`lease`), 57 on the origin and 76 on the writer |
| The status of encoders | none | 190 |

The lease is more code, not less. It measures what the old rules did not, on both sides.

## Options

These were judged on paper unless they name a seed of `test/simulation`.

| Question | Rejected | Chosen |
|---|---|---|
| Who measures | The writer. A paused or dead one reports nothing, so the silence rule stays separate. | The origin. It counts a segment when any node is known to hold it, so its own slow link does not depose the writer. The duration is the median until the record arrives. |
| The limit | 2 periods for everything. The deficit of a healthy writer runs from 0 to 1 between two segments, so one lost upload peaks at exactly 2, and jitter would decide. 3 has the same tie for two losses, and delays a crash by a whole segment. | 2 when nothing arrives at all, as before, and otherwise 2.5. |
| Forgetting | A credit of 1% per segment takes 100 s to forget one lost upload. A window of 30 segments never notices an encoder that is 4% slow. | The deficit accumulates until ten segments arrive in real time, within 1%. An encoder that is 5% slow is replaced after 31.5 s, and one that is 0.5% slow never. |
| After an expiry | Keeping the deficit deposes a writer that has recovered, which repairs nothing. Cancelling it leaves a window of 0.1 s for the claim. | The deficit falls to 1 period, and the expiry holds for 3. |
| A pause or long segment in both encoders | The first to resume wins. | The claim carries how long the standby's own segment is or was overdue, and the lease lasts that much longer. |
| A late writer while one origin is down | Granting alone forks if the slow link is this origin's and the peer has listed more. | Each upload says whether the writer has sent any other origin something that this one lacks. |

## What the simulation found

- **Two slow links exchanged the epoch twice** (4 of 400 schedules). The replaced writer blamed its link only if two segments were unpublished, and
  the lease can expire with one. It now blames the link whenever its encoder kept up.
- **An encoder with one segment every 2.2 s was replaced too late** (12 of 3,000). The first guess was that each interval counted as an outage and was
  forgiven. That was true, and only a single outage is forgiven now, but the seed still failed. The writer had declined a grant that was 25 ms ahead of
  the origin's inventory, and the next claim waited for the hung peer again. A declined grant is now kept and re-examined at every event.
- **A silence of 2.55 s was forgiven while the claim still waited for a hung peer** (1 of 300). An outage is now forgiven only from 3 periods on, when a
  standby has had the time to take over and did not.
- **A fork with the origins cut from each other** (1 of 3,000). One origin adopted the claim and the other still saw a valid lease. The new epoch
  expired while its writer waited, and the old writer was granted another. An origin now adopts a claim that the other has adopted.
- **Two encoders with one segment every 2.5 s exchanged the epoch twice** (1 of 10,000). The standby's audio and video were interleaved, so it was never
  silent and claimed no allowance. The allowance is now the least that any of its renditions was overdue.

A review found what the simulation had not: the rewrite had dropped the origin's wait for a late writer's newest records. The writer's own wait covers
only the origins that it reaches, so both are needed.

## What the promise check found

Every simulated schedule had one faulty writer. These cases need a second fault within ten seconds of the first.

- **No takeover from a writer without three of four variants** (seed 5006; those viewers fell 9.3 s behind). The standby had lost the lease 5 s earlier
  because of its encoder. The first guess was a deficit just under the limit. In fact it asked at every refusal whether its link had been the cause, so every
  encoder that recovered turned into a link fault, and the successor's lateness extended the backoff. The cause is now decided once.
- **The same with a real link fault, or with a standby whose deficit is not cancelled yet** (found by reading, then simulated). Both restrictions exist to keep two
  equally late publishers from alternating. A refusal now carries what the writer reports of its own encoder, which shows when they are not equal.
  The report takes up to 1 s, so such a takeover is up to 1.5 s later than an ordinary one.
- **A slow writer was replaced after 6.7 s instead of 4.5 s.** One origin had just received seven delayed segments at once. While they were among the last ten,
  the history was on time as a whole, which cancelled each new deficit, and that origin withheld its consent. Only the deficit up to the history's minimum is cancelled now.
- **A healthy writer was deposed 40 ms after one origin's isolation ended** (1 of 4 default runs). The logs do not show which request did it, and two could. The
  writer's encoder had restarted, so the other origin's refusals promised under 0.5 s, and the standby's claims were uncontested in between. And the isolated
  origin took its 7 s without messages for the writer's silence. A refusal now holds until the silence deadline, and the end of an isolation restarts the leases, as that of a pause does.

## Drifting renditions

A stream's position was one MSN, the highest of any rendition. With audio 20 numbers ahead, a new writer had to skip 20 numbers of video, and a fork in
the trailing rendition was invisible. Positions now hold one MSN per rendition, in summaries and in the state file too. A position without
names, from an older file or node, applies to every rendition. Nothing compares the MSNs of two renditions.

`TestDriftingRenditionSchedules` runs every scenario with audio of 0.8 to 1 s and subtitles of 1 to 2 s that start up to 100 numbers apart.
The old common minimum is a planted fault there. Each of the five families of schedules has passed 6,000 seeds.

## The first MSN

Unix time in seconds falls behind a stream of 0.5 s segments, so the numbers fell after every node lost its state.

| Clock | Verdict |
|---|---|
| Milliseconds for every stream | GStreamer parses the number as a 32-bit integer and ignores a larger one. Both demuxers of 1.22 still played 23 consecutive segments and one early switch from 1.8 × 10¹², but they then match variants without the number. Every stream would carry that risk for a rare event. |
| Four per second from a recent date | Fits 31 bits, but is below the numbers of existing streams, and fails for shorter segments. |
| Seconds, or milliseconds if the first segments are under 0.97 s | Chosen. Streams of 1 s and more keep their numbers. |

One unit for all streams was tried again with a later switch: GStreamer 1.22 against a mock server with two variants and a window of 30, throttled for the first 12 s.
With seconds, both demuxers fetched 29 consecutive segments in 26 s, and so did `playbin3` with milliseconds. `playbin` with milliseconds fetched 16, nothing from the switch
until the end of the run, and then skipped 12. It numbers each variant from its first playlist. So milliseconds cannot be the rule, and streams with short segments have this defect.

Two cases remain, and both need the loss of every disk and every node's memory: a stream that was pushed faster than real time, and one that
changes from short to long segments at that moment.

## The fork of seed 3331393743

The checker's exemption had been widened for this seed. With the earlier rule and the old binary it fails again: 1,117 violations of `stable-entry` and 8 of
`stays-fetchable`, from episode 15. There, both shields die, origin-2 is slowed to 100 kB/s, and 2.4 s later origin-1 stops receiving. Origin-1 has listed three
more segments. Origin-2 completes no upload, takes that for silence, and grants alone. The standby fills the three numbers with gaps.

The takeover gained nothing, because the slow link was origin-2's, and it removed the only reachable copy, which was in the running writer's spool.
So a design without this fork exists, and it stops nothing that was playing. A claim now carries the positions that the standby saw on either origin. An origin without
consent keeps a writer that is running while it lacks a record that is known to be listed, for at most 30 s.

| Evidence that the writer runs | Episode 15 alone, once at each of 4, 20, 100, 250 and 1,000 kB/s |
|---|---|
| Bytes of an unfinished upload | 777 violations, the first at 4 kB/s, where one 64 KiB HTTP/2 frame takes 16 s. The seed's own rate passed four times of four. |
| The publisher's report, once a second on a connection of its own | None |

The price: if only the path from the writer to the remaining origin is slow, and the other origin then dies, viewers wait for those segments although
the standby could deliver. That is two failures, and `segrelay stream takeover` ends the wait.

The earlier rule is restored. Under it, the whole seed (30 episodes, 200 viewers) had no fork and no violation of P1 to P5,
P7 or the speed targets, in one run with each kind of evidence. Both runs broke `refusal-form`, because full edges had meanwhile begun to redirect joins.
The first 14 episodes of seeds 3173305145 and 349476672, and the first 6 of 1759280550, passed with 30 viewers.

With the later changes, the checker of commit 3f86a73 ran the whole seed twice more, without a fork. At a load average of up to 250, one viewer
stalled by 50 ms and 26 deliveries missed a speed target. The second run, on a later commit and a less busy machine, had no violation.

A clock that counts each second since 2027 four times would stay below 2^31 until October 2029. It was tried for short segments and
reverted: numbers fell by 7 when an encoder sent 0.5 s segments in a burst, and by a million with 10 ms segments. P3 outranks one legacy player.
Edges now give GStreamer its numbers modulo 2^31, which leaves the stream's own unchanged. The log of `playbin` shows that it uses them; the throttled switch was not repeated.

## Probes instead of a backoff

A publisher that was replaced for its link could not measure it, and so waited up to 60 s to replace a slow successor. It now uploads one segment of each
rendition every three durations, which the origin discards. Continuous probes would take half of an uplink that both publishers share.
The first version took the stream back in 3 of 400 schedules when a shared link recovered, while the successor was uploading its backlog. If a probe
failed while the successor was behind too, the successor now gets 10 s. Two slow links in turn then passed 2,000 schedules.

## A rendition stops while an origin hangs

Promise seed 7001 took 4.47 s. The remaining origin may replace a writer that still delivers only if that writer has given up the other origin, which took
the 2.5 s timeout of a request. A shorter timeout would suspend the uploads on a slow link. Instead, an origin that is silent for 1 s while the other answers gets only
what the other has stored. The first attempt gained just 0.25 s, because the standby waited for the same timeout, and because silence was checked only on an answer.

## A restarted origin's veto

In promise seed 9112, an encoder needed 1.7 s for each segment for 9 s, and was never replaced. One origin had restarted meanwhile. It counted the deficit from
zero, which makes it refuse its consent although its peer's lease has expired. A restarted origin now consents until it has seen two segments of that writer on time.
Its own lease still decides the claims that it receives, so two restarted origins replace nobody.

Copying the peer's deficit during recovery was rejected because it changes the protocol. A paused or isolated origin keeps its veto, since its peer may have been
isolated too. It can therefore still delay the replacement of a slow encoder until it has measured the deficit again.

## An origin that pauses repeatedly

That remaining veto was a fault. With one origin paused for 1.2 s of every 2.2 s, three stopped renditions were never replaced: each pause restarted that
origin's lease, so it refused its consent whenever it ran. When it was paused, the other origin would not replace a writer that still delivered.

A restarted lease is the absence of evidence, and the code had used it as evidence. The rule is now the same for a stop, a pause and an isolation: the origin abstains until it
can refute what its peer found. The request for consent names the finding.

| Option | Verdict |
|---|---|
| Apply the restarted origin's rule, two segments on time, to pauses | Rejected by reading. A restart made a stopped rendition look punctual, and "on time" tolerates an encoder that is 50% slow |
| Subtract the pause from the clock and keep the deficit | Rejected by reading. The burst after the pause then cancels the deficit of a slow encoder |
| **One segment refutes silence; ten in real time refute a deficit** | Chosen. Ten segments in real time also cancel the peer's deficit, so no time remains in which the origin vetoes a true finding |

The process test had no takeover within its 20 s before, and one after 2.58 s now. Of 150 simulated schedules with repeated pauses, the old code failed 20, at which the run stops, within the first 50.

The price is that a request for consent which the network delayed through an isolation now succeeds. Its sender had found the lease expired, and would have granted without an answer.

An origin's own lease has a related rule, for the case that its peer is dead: a restart cancels the deficit only of renditions that had a segment since the previous restart.

## Uploads that start just before a fence

Four uploads started within 32 ms before the loser of a split was fenced, and one was reported (also promise seed 9200). The first failed in the spool, which reset the
sequencer. That reset also erased the fact that the publisher had been the writer, so the other three counted as a standby's media, whose loss is normal. The role now outlasts a reset.
Reading the other ways out of the queue found three more silent ones, which now report: media that the backlog's limit dropped, a fence directly before an exit, and the unconfirmed parts of an open segment.
