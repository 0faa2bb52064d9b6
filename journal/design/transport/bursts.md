# Bursts and pacing for distant viewers

> Size bursts by the line's rate, and pace from the loop. About 600 µs instead of 800 on household lines; parts take one round trip; a short shared queue loses more packets.

**Problem.** With Linux's defaults a distant viewer's segment leaves in about 70 bursts. Each costs a pacing timer and an acknowledgement,
and together they were most of an edge's CPU. `tcp_tso_rtt_log` enlarges the bursts, but for every line alike.

All runs: one edge on 2 cores of a 32-core AMD EPYC virtual machine, OpenSSL's cipher, admission off, 7 or 8 s after 5 s of joins, two
runs side by side. Stalls cover the whole run. Ranges are of three runs, and single figures of one. Commits 0a4ef1e and a004b21 have the
variants as environment variables.

## Household lines, 1,300 viewers

| Variant | µs per viewer-second | p50, ms | p99, ms | Worst, s | Stalls | Packets lost |
|---|---|---|---|---|---|---|
| A. BBR, `tcp_tso_rtt_log=15` | 780–809 | 364–391 | 585–614 | 1.1–1.5 | 0 | 0.55–0.59% |
| B. BBR, 20, which is 64 KiB for all | 686–746 | 329–346 | 548–569 | 2.7–5.7 | 0–8 | 0.78–0.86% |
| C. CUBIC, 20 | 537–568 | 257–272 | 1,490–1,884 | never | 94–104 | 0.13–0.17% |
| D. B, and 10 packets while a connection loses over 3% | 727–766 | 350–370 | 577–606 | 1.2–2.0 | 0 | 0.22–0.27% |
| E. D, paced by the loop | 563–597 | 270–284 | 460–485 | 2.0–3.4 | 0–2 | 0.43–0.48% |
| F. 8 ms of the line's rate, paced by the kernel | 848 | 413 | 626 | 1.7 | 0 | 2.06% |
| G. F, paced by the loop | 576 | 274 | 452 | 2.0 | 0 | 0.59% |
| H. 4 ms, paced by the kernel | 1,105 | 536 | 868 | 2.1 | 0 | 0.51% |
| **I. 12 ms by the loop; 3 ms by the kernel on slow lines** | 590–607 | 286–301 | 444–468 | 1.8–2.0 | 0 | 0.72–0.78% |

## Harsh lines

Two fifths of these viewers keep the 6 Mbit/s rendition, some on lines of 8 Mbit/s. Random loss is 0.5%.

| Variant | Viewers | µs per viewer-second | p99, s | Stalls | Packets lost |
|---|---|---|---|---|---|
| Linux's default, 9 | 300 | 3,771–3,942 | 2.9–3.0 | 0–2 | 0.56–0.58% |
| A | 700 | 1,334–1,448 | 4.1–4.7 | 89–95 | 1.7–1.8% |
| B | 700 | 950–1,034 | never | 445–473 | 5.2–5.3% |
| D | 700 | 1,225–1,336 | 3.7–3.8 | 34–62 | 1.3% |
| E | 700 | 1,125–1,223 | 5.3–6.2 | 123–139 | 1.7% |
| G | 600 | 1,356 | 5.1 | 110 | 1.65% |
| H | 600 | 2,125 | 3.2 | 4 | 1.12% |
| **I** | 600 | 1,741–1,793 | 3.1–3.3 | 6–9 | 1.3–1.4% |

The household lines alone would have chosen E or G, and A was the packaged setting for a short time. All three stall slow lines.
I sizes a burst by the line's rate, and treats a line as slow when a body takes more than a third of its duration. It is still a little
worse there than Linux's default, which costs twice the CPU on these lines and four times on household lines. `MSG_EOR` ends each small burst.

Pacing by the loop gains 22% by itself (D against E), and 32% with smaller bursts (F against G). BBR stays in charge of the window.
The loop only writes a burst after the kernel's own pacing time has passed, so that no timer is armed.

## What failed

| Attempt | Result |
|---|---|
| Pace from the loop at TCP's pacing rate | 3.9% loss. A socket that is never full keeps BBR in its startup gain of 2.9. The rate is now capped at 1.25 times the peak delivery rate |
| Halve the burst at each loss | 43 bursts and acknowledgements a second instead of 22, and 1,048 µs against 735. Most connections lose packets once, at the end of slow start |
| Detect slow lines by loss as well as by rate | No fewer stalls on harsh lines (3–4 against 5–8), and 40 to 100 µs more on household lines. That counted losses above 3%; see below |
| `max_unsent_bytes` of 256 KiB or 1 MB | 964 and 932 µs against 913, and the same median. [The order of service](order-of-service.md) already finishes each viewer |
| Round bursts to whole packets, to explain F's loss | It stayed at 2.3%. We do not know its cause |

## Lossy lines, again

With A, one household line in about 150 retransmitted 45% of every segment and never caught up. A line therefore also counts as slow while it
loses over 10%. In one pair of 30 s runs, that raised the cost from 601 to 649 µs and p99 from 473 to 522 ms, and lowered the loss from 0.55 to 0.20%
and the worst delay from 2.4 to 1.9 s. We took the smaller risk of a stall.

## What remains

Behind a saturated edge link, small bursts stalled viewers. [interface-queue.md](../capacity/interface-queue.md) has the correction.

Behind a 10 Gbit/s token bucket, a variant of I with 8 ms bursts had 812–827 µs against 626–657, a p99 of 585–598 ms, the same loss and no stall.

A profile of B: interrupts 41%, the cipher 15%, `sendto` 14%, reading and answering requests 10%, `TCP_INFO` 2% and garbage collection 2%.
A third of `sendto` is the kernel clearing new pages. Nearly half of the interrupt time is sampled on entry, which suggests exits from the
virtual machine. `fq`, kernel TLS and `MSG_ZEROCOPY` address these costs, and none can be judged on this kernel and its TUN devices.

## Small bodies and small buffers

100 ms parts had a p99 of 4 s. A trace showed that each part took two round trips. TCP cannot measure more than one body per round trip, so pacing at
1.25 times the peak rate spread every part over a further one. A log of all writes showed a second fault: that quarter overflowed shallow buffers, and the few
lines that then counted as lossy caused 2.8 of the 11 bursts per viewer-second.

| Change | Reason |
|---|---|
| A burst's size, divided by twice the delay that it adds, is a second lower bound of the line's rate | It holds for bodies of any size |
| Exceed the peak rate only by 12 ms of queue per body | A quarter of a 300 ms transfer is 60 ms |
| After an overflow, pace at the peak rate in bursts of 8 ms; only then fall back to 3 ms | Most lines needed the lower rate, not the small bursts |
| Restart BBR every 4 s, between bodies | Its `PROBE_RTT` would hold four packets in flight for 200 ms. We inferred that from outliers 10 s into sessions |
| The remainder of a body is its first burst, and no burst in slow start is below ten packets | The last byte leaves sooner |
| Send a PING when a response's last packet is overdue | Linux waits 200 ms longer for a single packet. The tenth slowest part of a run fell from 478 to 338 ms |

Only the last was timed by itself. One run each, on shared cores, and including [other savings](cache-misses.md):

| Workload | Before | After |
|---|---|---|
| Segments: bursts per viewer-second | 11.0 | 8.8 |
| 200 ms parts, 1,300 viewers: process µs; p99; stalls | 1,263; 291 ms; 19 | 524; 141 ms; 1, and 2 to 12 in ten runs elsewhere |
| Harsh lines, 600 viewers: µs; stalls | 1,741–1,793; 6–9 | 1,343; 2 |
| The same with adaptive viewers: stalls | Some | None in five runs |

On an idle machine, 500 viewers cost 1,324, 903, 691 and 612 µs with parts of 100, 200, 333 and 500 ms, at a p99 of 877, 171, 159 and 222 ms.
100 ms still had 750 stalls: a client that fetches one part after another cannot keep up on a line of 90 ms. At 200 ms, the traced stalls are nearly all at a session's second part,
which needs two round trips of 90 ms while the client's receive window is 64 KiB. Without keep-alive, the same lines need eleven round trips per
segment, and stall 1 to 5 times in a run.

## Between machines

Four virtual machines, joined by user-space tunnels with an MTU of 1,500, a round trip of 30 ms and 0.05% loss. Twenty viewers share one machine, and two others
have a line each. Admission, and with it the pacing of the link, was off. Three alternating runs of 17 s; each machine's clock has a constant error.

| | Now | Variant I | fcbe817, Linux's default bursts |
|---|---|---|---|
| Twenty viewers: p50; p99, ms | 144–176; 541–602 | 166–174; 565–619 | 152–172; 465–741 |
| 20 Mbit/s: p50 | 315–373 | 313–338 | 322–328 |
| 80 Mbit/s: p50 | 74–121 | 72–85 | 77–84 |
| Retransmitted packets | 2.3–9.1% | 3.7–10.0% | 0.4–1.3% |
| Packets received by the edge's machine, thousands | 51–66 | 54–69 | 66–77 |
| The edge's process, cores | 0.062–0.070 | 0.051–0.063 | 0.042–0.048 |

Nobody stalled, and the delays are equal, but **large bursts lost several times as many packets.** The tunnel carries a few hundred Mbit/s, and its queue on the
edge's machine dropped them. The emulator has no such shared queue unless it is given a link rate. A process's time omits the kernel's pacing timers, and 22 viewers
are too few, so this check neither confirms nor refutes the gain in CPU.
