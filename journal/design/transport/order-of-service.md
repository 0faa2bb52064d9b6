# The order in which an edge serves its clients

> Least slack first, due within 1 s. The best p99 of four orders; it prevents no stall on a saturated edge.

**Problem.** A loop served sockets as their events came, 128 KiB at a time. Every viewer therefore finished near the end of the burst,
and one with an empty buffer waited as long as one with three seconds. Floods had a fixed 200 µs in each turn, whatever its length.

## Old and new

| | fcbe817 | Now |
|---|---|---|
| Structures | Events served at once, a waiter batch, two backlogs and a handshake list | One queue: a class and a latest start time |
| Viewers | In rotation | By slack |
| Clients without a session | 400 µs in each turn | Under 4% while a viewer waits, and all idle time |
| A full link | TCP's equal shares | Responses start at the link's rate, by slack |
| Packages | One, with 16 `epoll_*` source files | The protocols, TLS and the policy do no I/O |

Events now only queue a connection. Requests are due at once, so all of them are read before a body is sent.

## Comparison

Household lines, 32-core AMD EPYC virtual machines, three runs each. Commit a004b21 has all four orders, selected by
`SEGRELAY_ORDER_OF_SERVICE`: `rotation`, `arrival`, `slack` or unset.

1,300 viewers on 2 cores, Go's cipher, fixed bursts (`tcp_tso_rtt_log=15`), beside other work:

| Order | p50, ms | p99, ms | Stalls | µs per viewer-second |
|---|---|---|---|---|
| Rotation | 403, 446, 471 | 946, 995, 1,056 | 0 | 808, 1,010, 1,167 |
| First come, first served | 352, 366, 382 | 897, 958, 1,097 | 0 | 932, 1,014, 1,066 |
| Least slack | 395, 425, 432 | 716, 913, 1,003 | 1 | 951, 1,013, 1,081 |
| **Least slack, due within 1 s** | 380, 450, 454 | 700, 847, 999 | 0 | 868, 1,015, 1,028 |

In one earlier pair of runs the old loop had 528 ms, 1,843 ms, 3 stalls and 1,177 µs, and the last row 425 ms, 692 ms, none and 913 µs.
That includes a second change: the loop asks the socket for its room and fills it in one call, where it used to write 16 KiB at a time.

900 viewers on 1 core, paused once for 0.7 s, with [OpenSSL](cipher.md) and [shaped bursts](bursts.md), on an otherwise idle machine:

| Order | p50, ms | p99, ms | Stalls | µs per viewer-second | Packets lost |
|---|---|---|---|---|---|
| Rotation | 464, 468, 489 | 1,540, 1,564, 1,712 | 2 | 620, 659, 674 | 0.15–0.20% |
| First come, first served | 372, 428, 448 | 1,318, 1,392, 1,400 | 0 | 656, 681, 685 | 0.56–0.67% |
| Least slack | 448, 485, 536 | 1,253, 1,359, 1,384 | 0 | 593, 654, 689 | 0.49–0.68% |
| **Least slack, due within 1 s** | 432, 468, 477 | 1,155, 1,179, 1,228 | 0 | 572, 617, 617 | 0.40–0.45% |

First come, first served has the best median. We chose the best p99. Plain least slack did not give it: viewers' buffers differ by up
to a second, which hides the 50 to 400 ms by which their paths differ. With every deadline capped at 1 s, the longest paths start first.

**A wrong guess** was that slack would prevent stalls on a saturated edge. With 1,900 viewers in the first setting, which is 95% of
both cores, two runs had 3 and 4 stalls in rotation, 2 and 7 first come, 3 and 4 by slack, and 17 and 24 with the cap. Packet loss
had doubled, except in rotation. We suspect late pacing timers, and that the cap makes the order first come, first served once the backlog
exceeds it. Neither was verified. No order replaces admission.

## Clients without a session

Strict priority would starve health checks and viewers from a failed edge, who look like joins until their request is read. The classes
therefore share time by weight. A charge is capped at 2 ms, or a pause of the process would count against one class for seconds.

| Case | Rule |
|---|---|
| After a pause, viewers who reconnected shared 4% with hundreds of retrying joins | A connection that had a session entitles the next one from its address to the viewers' class |
| Requests are due at once, so a flood under a valid token could use up everybody's slack | Above 50 requests a second, a connection's work follows all other responses |
| After a pause on a full link, TCP's equal shares starved the highest rendition | Admission sets a send rate, and responses wait for it in one queue for all loops |
