# The promise check for every ingest protocol, the CDN and zones

> Check every ingest protocol by decoding frames; run a cache as the CDN. Eight findings, one of them only on real machines.

## Problem

[The promise check](promise-check.md) recognised a body by the digest of an upload, so it covered only HLS push. With RTMP, SRT and
streamed fMP4 the publisher builds the files. The check also had no CDN, no rule for the return to a zone, and rejected every 410
for a viewer's own rendition. Its long load had fallen from 200 viewers at the full bitrates to 100 at a quarter, and is restored.

## Design

| Question | Chosen | Rejected, and why |
|---|---|---|
| Media for the frame protocols | Pseudorandom frames behind valid H.264 and AAC headers, written by third-party muxers | ffmpeg: two encoders cost more CPU than the cluster, and its frames have no known time of sending. `test/ingest` covers it. |
| Recognising a packaged file | Clients decode each distinct body once. The validator maps its samples to frames and derives an upload, so every older rule applies | Predicting the files: the cuts after a fault would need a second packager. |
| One more stream, or a different main stream | The seed selects the main stream's protocol | A third stream would get a sixth of the viewers and none of the aimed faults. |
| The CDN | A cache of 140 lines in the checker, from the manual | Varnish: the test binary must run alone on a bare machine. `test/routing` covers it. |
| A step-down | A promise holds if it is a 410 `step-down` on the playlist of a variant above the lowest, and the lower one arrives in time. Without a logged loss of capacity it misses a target, which fails a long run | Allowing any 410 hides false overload. Forbidding it fails the default test on a slow machine, where the edge does lose capacity. |

## A slow machine

On one core the planted-bug test failed three of three times: 13 streams of six renditions starved it. Each proxy bug now has one rendition, and the two
fault tests run in turn. The default mode also counts 0.5 s in which the checker is not scheduled as an outage. That is a new exemption; the long mode has none.

The default tests then passed five of five times on two cores beside two busy loops. On one core they passed two of four times. One failure was `switch-held`
(below) with a delay 0.13 s over the limit. The other machine was too slow for the load: its overload left viewers 22 s behind.

## Findings

| Seed | Finding | State |
|---|---|---|
| 8006 | Two SRT connections closed after one keyframe interval. One rendition got gaps and then the same media after a second discontinuity, and joins lacked the other for 1.7 s | Fixed |
| 8005 | At a demotion, lost parts were reported for one of two RTMP renditions | Fixed |
| 8003 | A pulled segment waited behind retries of three missing ones, and was neither published nor reported. Reports named internal aliases | Fixed |
| 8102, 8108 | After a restart of a pulling publisher, one MSN had different discontinuity sequences in two variants | Fixed; 8102 passes |
| 8001 | An edge with 57% of the streams' rate fell 5.2 s behind in 8.5 s | A new episode holds such a link for 20 s. It has not broken P5 |
| 8002, 8007, 8110, 8112 | Two timeouts in a hung zone, after a return by redirect | Fixed |
| 8106, 8109, 8313 | A session that came from another edge got `switch-held` for the rendition that it was playing | Fixed |
| 8200, 8201 | On real machines, after the first joins, some edges took 80 to 750 ms for each part and others 4 ms. Viewers of parts fell up to 12 s behind | Fixed. The edge had taken a lasting delay, probably of delayed acknowledgements, for its own queue, and paced to it |

## Mistakes of the checker

- Its viewer dropped the query of a redirect. Two edges then sent a session to each other for 76 s. No earlier run had two edges that shed load.
- Its server for pulling listed a file before storing it, and so served the previous run's file of that name.
- After lost pictures its encoder resumed without a keyframe, which a publisher cannot tell from a lower frame rate.
- Seed 8312 had a takeover after the checker, and so both encoders, paused for 1.5 s. Most runs had one shorter pause. The recorder no longer grows one slice of all requests.
- The first run on real machines was put down to the one machine of all viewers. The second, at a quarter of the bitrate, disproved that.

## Changes to rules

| Stricter | Looser |
|---|---|
| `content-order` no longer lets an interrupted segment repeat | The step-down and the machine's pause, above |
| A trailing rendition's early discontinuity needs an upload during the restart | A join may be redirected to itself three times, and a fifth time to the CDN |
| `switch-held` must be a 410 on a variant's playlist | An unsaved MSN's fork is dated from its first part. In a real power cut of origins, publishers and shields, a regional closed a segment from its one part while the origins listed a gap |
| `join-stays-in-zone` needs room in that zone, not on every edge | For 2 s more after an encoder's fault, viewers of parts and of the CDN have the takeover's target |

## Runs

| Commit | Seeds, episodes, cores | Passed | Missed only a target | Violated a rule of a promise |
|---|---|---|---|---|
| `c460f19` | 8001 to 8007, 10, 4 | | | All. 8001, 8004 and 8007 only through mistakes in new rules; 8002 with a takeover on saturated CPUs |
| `2848051` | 8012, 8013, 11, shared, with 6 viewers | | Both | |
| `8f42ff7` | 8100 to 8113, 12, 6 | 8100, 8101, 8103, 8111, 8113 | 8105, 8107, 8110, 8112 | 8102, 8106, 8108, 8109; 8104 through the checker |
| `b61dada` | 8300 to 8313, 12, 6 | 8304 to 8309, 8311 | 8303, 8310 | 8313; 8300, 8301 and 8312 through the checker. 8302 was stopped after 8 minutes |
| `9fffe96` | 8102 again, 8401 to 8406, 10, 6 | 8102, 8401, 8403 to 8405 | 8402 | None. 8406 was stopped after 7 minutes |

### On real machines

Fifteen machines, with clocks skewed by +90 s and −300 s, and 200 TLS viewers for 290 s. The faults were power losses and partitions in every tier at once, in one
and both directions; both for a publisher; a zone cut off, once under overload; a power cut of origins, publishers and shields; a split; and narrow links.

| Commit | Source | Result |
|---|---|---|
| `8f42ff7` | Pushed parts, full bitrates | P5 and P6 violated: the pacing, `switch-held`, and the checker's dropped query |
| `b61dada` | Streamed fMP4, a quarter of the bitrates | P2, P4, P5 and P6 violated: the pacing, and the 429 and 503 of edges that counted as full |
| `9fffe96` | The same | P1 to P6 held. Worst delay 1.92 s, and 2.53 s on the narrow link of an edge |

All three violated `both-ends-agree`: 4 to 7 s after a partition healed, parents counted up to six bodies more than their children. That fits requests that TCP
retransmitted on connections that the child had given up, which [guarantees](../../../docs/guarantees.md) allows. It was not traced to the packet.

### Thirty runs on `7dbee6c`

Seeds 9000 to 9029 had 12 episodes and 200 viewers at the full bitrates, each on its own 6-core machine. No finished run violated a rule of P1, P2 or P4 to P7.
The worst delay of a blocking viewer during a fault that P5 covers was 3.46 s. No rule was changed afterwards.

| Result | Seeds |
|---|---|
| Passed (17) | 9001, 9002, 9005, 9008 to 9014, 9017, 9020, 9022, 9024, 9026, 9027, 9029 |
| Missed only a target (9) | `edge-hang-delay`, 3.16 to 3.46 s: 9004, 9015, 9018, 9028. `parent-fault-delay` behind the CDN: 9018. `no-spurious-failover`: 9019, 9023. `returns-to-zone`: 9007, 9016. `join-stays-in-zone`: 9003 |
| Violated a rule (3) | 9000, 9006, 9021 |
| Unknown (1) | 9025, stopped after 9.5 minutes |

| Seed | Rule | Observation |
|---|---|---|
| 9000 | P3 `true-duration`, `true-part` and `part-never-withdrawn`, once each | One SRT connection sent nothing for 1 s. The publisher filled the hole with a segment of 0.503 s that holds one audio frame. The rules model only fillers without a sample |
| 9006 | P3 `hint-is-listed`, twice | 40 ms after its partition healed, an origin hinted a part that no playlist listed. Not traced |
| 9021 | `published-or-reported`, once | An SRT encoder was killed in the second after a keyframe interval's last frame. The frame may have been within SRT's latency. Not traced |

On real machines, the first run's workload kept P1 to P5, with a worst delay of 2.80 s. It violated P6: 2 s into the split network, which exceeds the reserve, seven requests
of watching viewers got `reserve-full`. `both-ends-agree` was off by eight bodies after that split. It missed four targets; 49 of 152 joins did not stay in a zone with room.

[promise-rules.md](promise-rules.md) traces these seeds and lists later runs.
