# Bursts and pacing for distant viewers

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

Behind a saturated edge link, small bursts stalled viewers. [interface-queue.md](interface-queue.md) has the correction.

Behind a 10 Gbit/s token bucket, a variant of I with 8 ms bursts had 812–827 µs against 626–657, a p99 of 585–598 ms, the same loss and no stall.

A profile of B: interrupts 41%, the cipher 15%, `sendto` 14%, reading and answering requests 10%, `TCP_INFO` 2% and garbage collection 2%.
A third of `sendto` is the kernel clearing new pages. Nearly half of the interrupt time is sampled on entry, which suggests exits from the
virtual machine. `fq`, kernel TLS and `MSG_ZEROCOPY` address these costs, and none can be judged on this kernel and its TUN devices.
Nothing here was measured between real machines.
