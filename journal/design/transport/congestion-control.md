# Congestion control for viewers

> BBR only for distant viewers. No stall at 0.1% loss, and half the cost nearby.

**Problem.** On loopback, BBR doubles an edge's CPU cost. On real links it may be the only algorithm that works.

## Distant viewers

Four pairs of 4-core machines, 50 ms round trip, 0.1% loss each way, MTU 1,500, 20 viewers at the reference load for 28 s. Every variant
ran on every pair, at 96a2b21. The viewers' clocks read 4 to 21 ms early.

| Variant | p99 delivery delay, ms | Stalls |
|---|---|---|
| BBR | 420, 573, 692, 872 | 0 |
| BBR, paced at 100 Mbit/s | 496, 651, 696, 754 | 0 |
| BBR, paced at 20 Mbit/s | 1,049, 1,081, 1,172, 1,311 | 0 |
| CUBIC | 1,589, 1,843, 1,925, 2,867 | 4 |
| CUBIC, paced at 50 Mbit/s | 1,663, 2,441, 2,802, 3,146 | 6 |
| Reno | 2,540, 2,654, 2,867, 3,260 | 8 |

So distant viewers get BBR, even where the system's default is CUBIC, and `max_pacing_rate` is off. Set it only to protect a shallow
queue on the path, well above the top rendition's bitrate.

Restarting BBR between bursts helps [links between tiers](../tree/hop-delay.md), so d7c55df tried it for viewers. p99 was 705 to 893 ms in seven
runs with it and 490 to 1,131 in six without, with equal medians. Loss sets the tail here. It was removed.

## Nearby peers

| Loopback, 1,300 viewers | µs per viewer-second |
|---|---|
| BBR | 233, 181, 224 |
| Reno | 108, 91, 105 |

Without the `fq` queueing discipline, BBR arms a high-resolution timer for each packet, which is expensive in a virtual machine. A peer
within 1 ms, such as a load balancer, gains nothing from it. The edge therefore reads the handshake's round trip when it accepts, and
selects BBR only above 1 ms. Setting `congestion_control` turns the rule off.

A larger `max_unsent_bytes` does not lower BBR's cost (251, 232, 238 µs with 1 MB against 236, 224, 218), so the path for distant viewers
is still bound by those timers. The `fq` queueing discipline should remove them; the test kernel does not have it.

**A mistake.** The first version started sockets with BBR and switched nearby ones to Reno. It saved nothing, and a whole round of
comparisons was spent on it. The profile still showed timer interrupts under `tcp_write_xmit`: BBR turns pacing on for the socket, and
leaving BBR does not turn it off. Sockets now start without it (2293263).

**What this does to the benchmark.** It runs on loopback, so segrelay avoids BBR there and the other caches do not. An operator can
give them the same saving with a sysctl, at the price of the first table. With Reno for all, in a network namespace, the plain advantage
over nginx 1.31 is 1.8× instead of 2.35×. With BBR for all it is 1.1×.
