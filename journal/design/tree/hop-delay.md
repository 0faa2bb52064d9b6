# The delay of a hop

> BBR, restarted between bursts; store and forward. p99 of about 210 ms over four 40 ms hops; cut-through gains 13 ms and is off.

## Roofline

One second of the four renditions is 1.425 MB, or 11.4 Mbit.

| Cost of one hop | Time |
|---|---|
| SHA-256 at 2 GB/s, and AES-GCM twice at 3.6 GB/s | 1.5 ms |
| Half a round trip of 40 ms | 20 ms; 80 ms over four hops |
| A regional's 15 copies at 1.55 Gbit/s, the test network's rate | 110 ms |

So the target of 250 ms has room for about one stray delay, on long links and at full scale.
All figures below are upload to edge, from `segrelay_ingest_delay_seconds`, whose buckets make each quantile an upper bound.

## Congestion control

Five 4-core machines in a chain, 40 ms between each pair, MTU 1,500. Four chains ran the variants in rotation,
45 s each without loss and 30 s each with 0.1% loss. The edge's clock read up to 18 ms early, so add that. One chain had
a slow machine; its runs are in brackets.

| Variant (all with cut-through, unless noted) | Mean, ms | p99, ms | Mean with loss | p99 with loss |
|---|---|---|---|---|
| CUBIC | 142, 140, [199] | 250, 250, [400] | 6,602, 2,712, [5,705] | 6,000 or more |
| BBR | 113, 133, [153] | 400, 400, [500] | 175, 185, [194] | 750, 400, [500] |
| BBR, restarted every 4 s | 104, 124, 106 | 200, 250, 150 | 157, 169, 157 | 300, 400, 300 |
| The same, store and forward (the default) | 125, 110, [159] | 200, 200, [750] | 176, 151, [188] | 300, 300, [400] |

**Wrong guess:** BBR was chosen because CUBIC would repeat slow start after each idle second. Between relays it hardly
does, because the 125 ms heartbeat keeps the connection from counting as idle. Only the publisher's upload paid, about 37 ms.
The real reason for BBR is loss: at 0.1%, CUBIC's window cannot carry 11.4 Mbit/s over 40 ms, and the stream falls behind
without bound. The package therefore loads and allows BBR, and a node warns if it cannot have it.

**Surprise:** BBR had the better mean and the worse p99. When its minimum round-trip sample is 10 s old, it cuts the window to
four packets for 200 ms. It skips that if the moment comes after an idle period, which looked safe for a flow that is idle most
of the time. But the minimum is nearly always sampled during a burst, and exactly 10 s later there is another burst.
This explanation comes from the algorithm and from the fix working; no packet trace confirmed it.

No socket option disables the probe. Selecting another algorithm and then BBR again resets its state and keeps the window, so
each connection does that at an idle moment every 4 s ([not during loss recovery](long-links.md)). The probe exists to drain a standing queue, which a flow that is idle
between bursts does not build.

## Store and forward, or cut-through

With `cut_through`, a relay sends a frame to its waiting children while it arrives, and withholds the last byte until it has
verified the digest. If its own fetch fails, it keeps the children's responses open and continues them from its retry,
so that its parent's failure does not become theirs.

| Setting | Store and forward | Cut-through |
|---|---|---|
| 974 nodes on 188 machines, 20 s, one run each: upload to listing p50, p99 | 83.5 ms, 199.7 ms | 77.8 ms, 199.7 ms |
| The same: cores per regional, per edge | 0.119, 0.029 | 0.129, 0.033 |
| A 2-core regional with 15 edges, no added delay, one 14 s run: mean | 72 ms | 58 ms |
| The chain above, same machines: mean | 125, 110 ms | 124, 106 ms |
| Another such chain, three alternating 48 s runs: p99 | 207, 213, 209 ms | 194, 200, 197 ms |

I expected about 80 ms at full scale, the sum of the two upper hops' transfers. But the four renditions already overlap, as the
small ones are on their way down while the large one arrives, and the p99 belongs to the slowest machines and to the upload
(an origin's own p99 was 99 to 120 ms). Cut-through stays as a switch that is off: it buys nothing at p99 at full scale and 13 ms on long links, costs a tenth more CPU, and hands
children unverified bytes. Its gain grows with the transfer time of a hop.

## Smaller changes

The 2-core regional with 15 edges, one 14 s run each. Runs differ by about 5 ms, so only the CPU figure is firm.

| Change | Mean at the edges | Regional's cores |
|---|---|---|
| None | 72 ms | 0.094 |
| Up to 16 TLS records per `write` instead of one | 64 ms | 0.085 |
| HTTP/2 frames of 64 kB instead of 256 kB, on top of batching and cut-through | 63 to 52 ms | 0.089 to 0.095 |

The receiver hashes each chunk as it arrives, so smaller frames let that overlap with the transfer.
