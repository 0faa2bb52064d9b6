# Parts through the tree

> Relay verified parts, then only the rest of the segment. No cost for streams without parts; 1.16 times nginx's efficiency, against a target of 2.

**Problem.** A whole segment takes a second to make, and players hold back three. Parts must cross every tier with the
promises that segments have, and streams without parts must not pay for them. [Low latency](../../../docs/low-latency.md) describes the result.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How does a child complete a segment? | The segment's frame without the bytes that it holds, so one digest check covers every case | A closing record without a body: it needs a second path for a child that lacks parts |
| Who closes a dead writer's open segment? | The next writer, from the parts in its grant. A node that listed more closes its own copy | The origins: two of them could seal different segments |
| Where is a viewer's choice kept? | In the playlist's name, `parts.m3u8` | In the session token, which `/cdn/` URLs lack |
| What does a part wake? | A second notifier | The window's, which wakes every viewer of whole segments too |
| What renews the lease? | Whole segments | Parts, which would count one segment several times |

## Numbers

Household path, 2 edge cores of 8, OpenSSL build of 39ce58a, 8 s, median (range) of three runs. Four benchmarks shared a
32-core machine, and the hypervisor took up to 27% of the edge's cores. Every run with parts was marked `FAILED` or had refusals;
the causes were stalls, a late emulator, and a wrong count of delivered parts in the benchmark, since fixed.

`go run ./bench compare --scenarios household --part-duration 200ms --peers nginx-new-short,varnish,mediamtx --variant unmeasured=measure_saturation:false`

| 1,300 viewers, 200 ms parts | Core µs per viewer-second | p99 of a part, ms |
|---|---|---|
| segrelay, measured admission off | 1,229 (1,099–1,264) | 283 (209–293) |
| nginx | 1,424 (1,378–1,505) | 1,335 (1,057–2,327) |
| MediaMTX | 1,959 (1,689–2,170) | 5,538 (4,162–5,603) |
| Varnish with HAProxy | 3,646 (2,802–3,835) | Unbounded |

The target of twice the best peer's viewers per core is missed: the ratio of costs is 1.16. The peers were saturated, and
their capacity at a p99 of 300 ms was not searched. With measured admission (5b7e974), p99 was 240 ms (207–274), but some joins got
whole segments and there were 409 refusals (379–467).

`go run ./bench edge --viewers 500 --part-duration D`

| Part, ms | Core µs | p99, ms | With 1,300 viewers |
|---|---|---|---|
| 100 | 1,796 | 3,998 | |
| 200 | 1,220 | 167 | Above |
| 333 | 885 | 170 | 869 µs, 279 ms |
| 500 | 718 | 209 | 700 µs, 287 ms |

A stream without parts, alone on the machine, cost 816 µs (688–911) with a p99 of 664 ms before (71b615c), and 816 µs (678–858)
with 651 ms after. Whole segments of a stream with parts cost 791 µs, with 729 ms (598–1,106), beside the three other benchmarks.

## Failures and wrong guesses

- 6,000 simulated schedules found an origin that stopped for good. It had closed a segment from a part whose discontinuity
  its progress did not contain. Storing a part now merges its progress.
- They also found forks when one origin is slow and the other then fails: a takeover waits for the writer's segments, but not for
  its parts. Nodes close their own copies, so no listed part is withdrawn. [It is corrected](#later-findings).
- The model of a 1 s encoder fault was wrong twice. It first took effect a segment late, and then damaged two segments.
- Admission took the burst of each part for that of a segment, and refused joins on an idle link.
- A whole upload that replaced a lost part was listed as one part longer than `PART-TARGET`. It is now split, unless several were lost.
- The first load viewer reloaded and then fetched, which takes two round trips per part. On the lines alone its p99 was about 500 ms.
  With the hint requested concurrently, 200 viewers have 152 ms.

## Wrong answers at ingest

Each has a test that failed before its correction.

| Symptom | Cause | Correction | Cost |
|---|---|---|---|
| A segment closed early, with no gap or discontinuity after it | The sequencer chose a gap for the absent parts, but only closed the segment | The rest of the segment becomes a gap | Siblings keep equal MSNs, so a variant's gap replaces its next segment, with a report |
| An old segment followed newer ones | A late first part was compared with the whole segment's checksum. With a stale playlist, that proved an encoder restart | A file that arrives only once is no evidence | |
| Several lost parts were listed as one, above `PART-TARGET` | Only one lost part was cut out of the whole upload | Lost parts are located by their neighbours, and adjacent ones by fMP4 fragments | Without such boundaries the segment ends early, with a report |
| A restarted publisher repeated the interrupted segment | Nothing compared the whole upload with the grant's head | A segment that began when the head did is rejected | Its remaining parts are lost, with a report: they would follow a discontinuity without a keyframe |
| An SRT shutdown lost the frames within the latency: 40 of 40 with 1 s | The library discards its buffer at once | A logger that blocks at the shutdown event postpones the close for up to 4 s | It depends on the library's log topic, which the test covers |
| Audio after the last picture was lost without a report | The last part had been closed early | An open segment gets a last part with that audio | After a complete segment it is only reported; a segment without video was not tried in players |
| Parts of two segments were joined (found by the generated encoder) | A later part was matched by its index alone, after the start of its segment had been rejected | Skipped media ends the open segment | |

## Later findings

| Found by | Symptom | Correction |
|---|---|---|
| GPAC | 7 of 18 segments lost their last part without a report. GPAC can list `EXTINF` one upload before that part | Parts make up a segment only if their durations add up to it |
| GPAC | Segments were named `.0`, after the part `5.m4s.0` | They take the previous segment's extension |
| Generated parts, after 1,792 to 6,996 cases | Variants ended at different MSNs. A shortened segment served as the unit of time, in two places | The median duration does. 30,000 cases then passed |
| Generated encoders, after 34 to 1,994 cases | A regular long segment was dropped as an outage segment. With batched variants: an old process's body under a new entry, and four misalignments | Each is corrected |

The simulation's fork exemption is gone. A writer's report tells each origin whether it lacks parts that the other was sent, and that origin then waits as
it does for segments. Running that scenario alone also found a fork of whole segments in 1 of 600 schedules, when the failed origin returned during the claim;
a grant now waits 500 ms for it. 2,000 schedules have no fork.
