# An edge's memory, sockets included

> No budget for sockets. 167 MB, and 130 to 200 MB in sockets; a budget of 40 MB doubles the median delay.

**Problem.** The target is 200 MB for 1,300 viewers. The process is within it, but the sockets add as much again at the peak of each burst.

## The process

With a full window it has 85 MB of segments, about 20 MB of other live heap, and 22 MB of mapped executable. `GOGC=25` suited neither state of an
edge. At the start of a surge the heap is small and full of pointers, and collection took 10% of a handshake. Later, it is mostly bodies, which
cost the collector nothing. A node now lets its heap grow by the part that is scanned, by at least 15%, and [by more during a surge](large-edge.md#a-surge-of-joins). After a minute it has 166 to 167 MB,
and had 161 MB with a minimum of 10%.

## The sockets

A byte stays in its socket until it is acknowledged. A burst is 600 MB and a round trip with queueing about 45 ms, so the sockets' mean content
times the burst's duration is about 27 MB·s. Less memory is therefore a longer burst. A throwaway build started responses at the rate that
a given budget allows, one run each on an idle machine:

| Budget | Peak, MB | p50, ms | p99, ms |
|---|---|---|---|
| **None** | 131 | 277 | 461 |
| 70 MB | 115 | 365 | 528 |
| 40 MB | 73 | 533 | 786 |

Even the last row exceeds 200 MB in all, and it misses both targets for the delay. We kept the delay, and **the target for memory is missed.**
The highest sample of a 70 s run was 196 MB. A smaller `window.retained_segments` saves 1.6 MB per segment.

**A mistake.** Reading `/proc/net/tcp` for this figure takes 27 ms without preemption, and made the emulator late. The benchmark reads the edge's gauge.
