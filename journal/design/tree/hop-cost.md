# The CPU cost of a hop

> Fewer wake-ups, and timer slack. 0.008 to 0.009 cores per edge instead of 0.020; with parts, 974 nodes need 89% of one machine.

## Problem

Hashing and decrypting one second of the reference stream takes 1.5 ms, but an edge without viewers used 18 to 20 ms. In a profile, SHA-256 had 9% and
AES-GCM 5%. The Go runtime's monitor thread had 23% and its scheduler 19%: 285 context switches a second. The cost is in wake-ups, not in bytes.

## Steps

`TestEdgeFollowsOneStreamCheaply`, cores per edge. The variants ran side by side on a busy machine, twice, and differences below 0.001 are noise.

| Step, each on top of the one before | Cores |
|---|---|
| Failover by elapsed time, with the load exchange for routing | 0.0174, 0.0184 |
| [Failover by progress](failover-by-progress.md): spans, heartbeats and idle passes every 500 ms | 0.0177, 0.0161 |
| Heartbeats and reports only when nothing else was sent, and no pass for a topic | 0.0141, 0.0142 |
| HTTP/2 frames of 1 MiB instead of 64 KiB, and no timer per write | 0.0134, 0.0132 |
| A timer slack of 250 µs | 0.0116, 0.0121 |
| Of 1 ms instead | 0.0106, 0.0112 |
| Later, at another load: before and after sending an unchanged load digest once a second | 0.0090, 0.0097; 0.0075, 0.0101 |

On two otherwise idle cores the result is 0.0111 to 0.0118, against 0.0198 in one run of the first row. The target of 0.01 is missed.

**Wrong guess:** that slower heartbeats would be the large step. They gained nothing measurable, because admission and playlist expiry tick on the same
125 ms grid and kept the wake-ups.

**Timer slack.** After each wake-up the monitor thread polls every 20 µs. Go has no setting for that, and changing another thread's slack needs a
capability, so a node sets its own and executes itself again. Its timers may then be 1 ms late.

Frames ended at 256 KiB, because a record is invisible until its first frame is complete, and `cut_through` forwards frame by frame.

Not built: a framing of our own in place of HTTP/2. It would save one copy (4% of the profile), the window updates and a goroutine hand-off per frame.

## 974 nodes on one machine

32 idle cores, a tenth of the bitrates, two viewers per edge, three alternating runs of 30 s. The newer commit also has routing and the new transport,
but not the last step above. Neither failed over.

| | fcbe817 | After |
|---|---|---|
| Delivery p99 | 385, 330, 311 ms | 239, 228, 192 ms |
| Cores per edge | 0.0126, 0.0114, 0.0112 | 0.0090, 0.0088, 0.0080 |
| Cores per regional | 0.045, 0.043, 0.042 | 0.036, 0.036, 0.033 |
| Cores per origin | 0.068, 0.064, 0.063 | 0.105, 0.104, 0.090 |
| Watch traffic of an origin, a shield, a regional | 343, 42, 60 kB/s | 1,038, 123, 137 kB/s |

**Watch traffic rose.** Catalogs now travel as changes and the lists of siblings are gone, but routing sends every edge's load up both watches of every
tier, and a digest down, four times a second.
With the last step, a regional had 105 to 109 kB/s in three later runs, against 57 to 60 for fcbe817.

## Below 0.01 cores

An execution trace showed about 17 wake-ups a second. Four were only the 125 ms ticks of admission and expiry, and one or two the heartbeat of a feed that
nobody watched. An edge without connections now ticks every 250 ms, and the feed waits for a watcher. Side by side, and together with smaller reports, that
took an edge from 0.0100 to 0.0090 cores. Three runs on an idle machine gave 0.0076 to 0.0094. One run with 200 ms parts, on shared cores, gave 0.0129 against a target of 0.02.

## The collapse of 974 nodes with parts

A heavier case collapsed at `7cc6b98`, with 4,598 stalls, 8 failovers and 4,186 violations: `bench/scale` with 1,800 load generators of one viewer, half of them on parts, over TLS.
We repeated it at c11bd51 on 32 Zen 3 cores, with four loopback hosts and `--part-share 0.5 --bitrate-scale 0.1 --popular-share 0.1 --faults none --hold 20s`.

| Edges | Stolen by the hypervisor | Busy without viewers; with them | Segments p99, ms | Stalls | Node failovers |
|---|---|---|---|---|---|
| 900, all joins at once | 6 to 18% | 92%; 99% | Over 6,000 | 4,593 | 2 |
| 900, 200 joins a second | 1% | 59%; 91% | 885 | 80 | 5 |
| The same | 0.4% | 55%; 89% | 545 | 0 | 0 |
| 450, three runs, one with all joins at once | Below 1% | 28 to 32%; 43 to 46% | 107 to 123 | 0 | 0 |

**The machine runs out of CPU time.** Parts wake an edge five times as often, so with two viewers it needs 0.021 cores instead of 0.009. 900 of them take 19 cores, the regionals 4, and all processes 28.5 of the 32.
The cost is proportional to the edges, and an edge used no more in the collapse (0.019), so no feedback is needed to explain it. Once the hypervisor takes a tenth, the delay grows without bound.
That run was late before its first viewer, and had no memory or disk pressure.

Its violations were late segments (P5), stalls (P6), and 37 of P3 among viewers of parts. A smaller copy, 120 edges on 2 cores, also broke P3. Its examples were all viewers who skipped two to four
numbers, while delays were about 7 s. A script's [short playlist](../players/latency-recovery.md) makes such a viewer return to the live edge, and P3 covers only a viewer that keeps up. No byte was wrong.

One cost does grow faster than the edges. A regional's watch traffic was 0.16 MB/s with 45 edges in its zone, and 0.42 to 0.44 with 90.
