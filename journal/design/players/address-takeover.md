# A lost machine becomes a closed connection

> A neighbor takes a lost machine's address, serves it, and probes its connections. No default player of whole segments freezes; the address alone makes hls.js worse.

## Problem

A machine that loses power or its link sends no reset, and its [watchdog](silent-edge.md) is gone with it. Default Shaka Player froze for 8.4 to 10.1 s, and players without a
backup edge cannot continue at all. Only a machine that receives the viewer's packets can end the connection, so the address has to move.

## Decisions

**keepalived moves the address.** VRRP version 3 with advertisements every 0.2 s takes over 0.4 to 0.6 s after a loss. That matches the watchdog and leaves room for 1.5
round trips. `segrelay keepalived` writes the configuration, and the edge only watches its machine's addresses, so another tool could move them too.

**The neighbor serves the address.** We first planned to let it refuse connections, so that viewers would spread over their backups. In a split, however, each neighbor
takes the other's address, and the router may send both to the wrong machine. Refusing would then make two healthy edges unreachable. Serving also saves the players that know only one host.
The neighbor adopts what fits in its reserve and forwards the rest, as for any displaced viewer.

**The neighbor probes each connection.** A held request sends no packet. conntrackd could copy the list of connections, but needs connection tracking on every packet of an edge. Polling
the kernel's socket table misses the newest connections. The event loop therefore reports each accept and close, and the neighbor follows that list on the peer port.

**The probe is a SYN-ACK.** CTDB's tickle is a bare ACK with wrong numbers. Linux's connection tracking marks that as invalid, so a household's NAT does not translate it.
A SYN-ACK on an established connection passes as a possible retransmission, and the viewer answers it in the same way. With flags `0x10` instead of `0x12` in `buildProbe`, the
test's connection through the NAT stayed open. A probe cannot harm a healthy connection, because only a machine without the socket resets it.

**Both machines probe.** At the end of a false alarm, the owner never sees its address arrive, because it never lost it. The machine that gives an address up therefore probes its own connections.

## What each part gains

Frozen seconds with default settings, as the median and range of three runs of `go run ./bench players --scenarios edge-drop,neighbor-drop,neighbor-split` on four cores of an
AMD EPYC virtual machine. "Without probes" is the same build with `probeCount = 0`, run alternately with the next row.

| | hls.js | Shaka | video.js | hls.js, parts | Shaka, parts | video.js, parts |
|---|---|---|---|---|---|---|
| No neighbor | 0 | 8.73 (8.38-10.06) | 0 | 1.03 (0.80-1.17) | 9.71 (9.60-10.01) | 1.55 (1.17-1.80) |
| The address moves, without probes | **6.42 (6.42-7.35)** | 0 | 0 | 0 | 0 (0-0.45) | 0.40 (0-0.97) |
| **With probes** | 0 | 0 | 0 | 0 | 0 | 0 (0-0.20) |
| A split between the neighbors | 0 | 0 | 0 | 0 | 0 | 0 |

We expected Shaka Player to need the probes most. It needs them least, presumably because one of its other requests sends a packet on the shared HTTP/2 connection. Moving the
address alone makes hls.js **worse than no neighbor**: we infer that the neighbor answers the backup edge's health probe, so steering no longer moves it. A firewall that drops the SYN-ACK would have that effect.

In 15 faults of `TestDefaultPlayersDoNotFreezeWhenTheirEdge...`, which include the hang and the ends of the faults, no buffered player froze for more than 0.1 s, the resolution of the test.
The worst delivery delay was 2.6 s, in Shaka Player, which waits about a second before it retries. ffmpeg, which has no buffer and waits up to 1 s for each segment anyway, waited at most 1.3 s.

An idle connection was reset 0.45 to 0.67 s after the fault in all but six of more than 100 trials. Those six took 0.80, 0.83, 0.94 and 1.65 s, and twice more than the test's limit of 1 s.
Two further outliers had known causes: see the second item below, and 1.08 s while we created network namespaces on purpose. In that one, strace showed keepalived's request to add the address blocked
for 398 ms. We infer a wait for the kernel's routing lock, which all namespaces share and which other tests on the machine were using. The six were not traced.

A later series had 111 moves away from the owner, on a machine where other tests created and removed namespaces. 105 took 0.46 to 0.67 s, one 0.84 s, and five more than 1 s.
For its last two minutes, a process in an empty namespace set the MTU of its loopback interface 50 times a second, which needs only that lock. It waited 0.2 to 0.64 s 19 times, mostly
twice or more in a row, although it never overslept. Both failures of those minutes fell within such waits. In the other three, the neighbor's log has the address arriving
late or incompletely. Nothing supported our guess that a first probe had been lost, and the second rate-limited. No program can add an address while the lock is held, so we changed nothing.
Adding it in advance and only announcing it would avoid the lock, but keepalived cannot do that.

**The lock was not the only cause.** In a third series, 2 of 109 moves failed although no wait for the lock exceeded 50 ms. In one, the neighbor got the IPv4 address on time, and lost all of its addresses 50 ms later.
With keepalived's log kept, the next series showed why: `exited due to signal 9 (Killed) - has rlimit_rttime been exceeded?` With real-time priority, keepalived limits itself to 10 ms of CPU time without blocking,
and its restart removes every address. That also fits the incomplete arrivals above. The configuration now sets `vrrp_rlimit_rttime` to 1 s. Both builds ran at the same time, on five cores each:

| Limit | Moves | Kills of keepalived | Failed tests | Reset after |
|---|---|---|---|---|
| 10 ms | 390 | 7 | 1 of 40 | 0.45 to 0.67 s |
| **1 s** | 400 | 0 | 0 of 40 | 0.45 to 0.67 s |

An idle edge with a neighbor uses 1.6% of a core instead of 0.4%, for reading its addresses 40 times a second. A netlink subscription would save that, at the cost of a second code path for lost messages.

## Failures on the way

1. **A returning machine ended ffmpeg and mpv** (031f78e). After a cut of 12 s it took its address back at once, 1.0 s before its edge had media again, and they got 503. `preempt_delay` does
   not apply to a machine that never stopped being the master. A check script would fork every second and time out on a busy machine, so the edge writes a file that lowers keepalived's priority (06d9de5).
   A cut that ends just as the edge notices it can still cause such a 503; we have not measured that window.
2. **The probes of one move delayed the next** (fixed in 0476336). They reached a new, healthy connection, and Linux answers only one in 500 ms.
3. **A machine that kept pausing caused a storm.** Ten pauses of 1 s moved its address 20 times. The edge now writes the same file for 25 s after a pause, which gives 3 moves.
4. We expected keepalived to need real-time priority on a busy machine. With 100 busy processes per core for 30 s, no address moved with or without it. We kept it for schedulers that treat a sleeping process worse.

## What is left

A site that is cut off with both neighbors in it stays silent, as does an edge without a neighbor. A neighbor in another zone covers the loss of a zone, if the network can move an address that far.
