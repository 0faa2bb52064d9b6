# Long links

> Erasure-coded UDP below TLS, on links of 20 ms or more. Over four hops of 160 ms with 1% loss the p99 is 0.4 s, against 2.5 to 4.8 s before and 1.5 s with tuned TCP.

## Problem

Over four hops of 160 ms with 1% loss in each direction, upload to edge took 3.1 s at the p99. The limit is 332 ms: 320 of propagation and one transfer at 1 Gbit/s.
Viewers stalled, and nodes failed over without a fault. One second of the reference stream is 1,000 packets, so at 1% every burst loses some on every hop, and
TCP pays at least one round trip for that. No TCP can therefore go below about 320 + 4 × 160 ms.

## Method

`go run ./bench/longlinks` runs two nodes in each tier behind a packet emulator: 1 Gbit/s, 100 ms of buffer, MTU 1,500, no offloads. Unless noted, each case had two AMD EPYC
cores for all its processes and the emulator, and ran three times for 50 s, alternating with the other version. Delays are those of viewers on the edge's machine, in ms.
With 200 segments in a run, a p99 is close to the maximum. The packet counters confirm which transport carried the bytes.

## Step 1: the restart of BBR

[BBR is restarted](hop-delay.md) after 100 ms without a write. On a long link the previous burst was often still in loss recovery then, and the restart kept the recovery's window.
It now happens only on an idle socket. Alone, with one node per tier at 160 ms and 1%, side by side on two Xeon cores: p99 3,326, 3,113 and 2,736 before, and 1,778, 1,581 and 1,827 after.
Stalls fell from three to none.

## Step 2: two designs

**Tuned TCP** (commit e0e04c9f) has one connection for the watch, one for backfill and four for the live renditions. Each is warmed with 3 MB of padding, also on the fallback, and has a
shortest retransmission timeout of 50 ms and linear timeouts. It includes step 1 and the pipelined uploads.

**Coded UDP** is described below. The table has the p99 of segments in three runs. The first column was measured separately, on the same kind of machine.

| Links | cf66230 | Tuned TCP | Coded UDP |
|---|---|---|---|
| 160 ms, 1% | 2,523 to 4,784 ¹ | 1,466, 1,507, 1,736 | 454, 448, 446 |
| The same, parts | 2,506 to 3,194 ¹ | 1,400, 1,441, 1,392 | 376, 385, 368 |
| 80 ms, 3% | 1,556 to 2,375 ¹ | 1,163, 966, 1,081 | 299, 315, 292 |
| 160 ms, 1% in bursts of 5 packets | 2,375, 2,392, 1,810 | 1,269, 1,400, 1,450 | 581, 577, 618 |
| 160 ms, 1%, and a tenth of the packets 10 ms late | 4,587, 4,161, 4,325 | 2,424, 2,474, 2,588 | 481, 469, 458 |
| 160 ms, clean | 460, 426, 428 | 489, 448, 446 | 446, 438, 436 |
| 40 ms, clean, parts | 149, 120, 118 | 155, 130, 121 | 131, 135, 134 |
| One hop of 160 ms and 1% at 50 Mbit/s | | 1,294, 933, 942 | 417, 419, 415 |
| One hop of 80 ms at 100 Mbit/s, with four CUBIC flows | 557, 581, 512 | 692, 503, 634 | 581, 557, 548 |
| Those flows' goodput, Mbit/s | 28, 26, 21 | 38, 33, 36 | 72, 69, 71 |
| The same at 50 Mbit/s | | 880, 954, 905 | 704, 675, 675 |
| Those flows' goodput, Mbit/s | | 14, 15, 14 | 22, 20, 20 |
| 160 ms, 1%: a small stream beside the main one | | 938, 688, 921 | 477, 430, 434 |
| 160 ms, clean: worst part when the parent is killed | 894, 871, 893 | 517, 490, 513 | 515, 496, 497 |
| Cores of all eight nodes at 160 ms, clean | 0.23, 0.18, 0.18 | 0.27, 0.22, 0.21 | 0.45, 0.43, 0.41 |
| Mbit/s on all links: clean, 1%, 3%, bursts | 96, –, –, 98 | 96, 97, 99, 98 | 100, 105, 110, 123 |

¹ On three cores, with an independent emulator. There the coded design had 396 to 409, 356 and 244 to 247.

Tuned TCP stayed at the bound that retransmission sets, and still had up to six false failovers in a run. Coded UDP had none. Its warm-up works as well as TCP's: a killed parent costs one round trip.

**What UDP costs.** About 0.03 cores more for a node with one stream in and out. A profile shows mostly wake-ups of the Go scheduler; encryption and coding are a few percent.
The comparison favours TCP somewhat, because the emulator's thread runs the kernel's receive path, where TCP does its work. A clean link of 40 ms loses up to 10 ms.
Long links use UDP even while they are clean, because loss starts without warning and an idle fallback has no loss to measure.
Links below 20 ms never leave TCP: at 2 ms, the p99 was 199, 161 and 156 before and 165, 175 and 151 after, with 0.17 to 0.23 cores before and 0.17 to 0.18 after.

## The coded transport

| Decision | Reason | Rejected |
|---|---|---|
| It is a `net.Conn` below TLS | Authentication, credential rotation, digests, fetch counts, watches and uploads stay as they are, and announcements get the same protection as media | A media protocol beside HTTP/2 needs each of those twice. One ordered stream blocks all responses behind an unrepaired loss, but those are rare |
| Both carriers number the same bytes | A change in either direction loses nothing and needs no handshake. A crash is still seen at once, as TCP's reset | Reconnecting would count as a failover, and fetch again |
| Its own protocol, on the field arithmetic of klauspost/reedsolomon | Each block gets its own dimensions, and ends with the write | kcp-go and QUIC were not tried. Neither can move a stream back to TCP |
| Repair symbols for a failure rate of 1 in 10,000 blocks, from a negative binomial fit | One formula covers independent and bursty loss. It gave 1% on a clean link, 5% at 1% loss, 10% at 3% and about 20% for bursts | A fixed share is wasteful or too small |
| A rate, not a window | A burst must leave in a fraction of a round trip, and then the link is idle | |
| Three trains of 64 padding packets at the start | They gave 490 Mbit/s on a link of 1,000, for 280 kB. A fallback is then warm for good | Slow start takes seven round trips |
| TCP after 3 s of backlog | On a full link, repair packets are waste, and other flows expect TCP | |

Packets are sealed with AES-GCM under keys exported from the TLS session, with a replay window. A server sends only to the IP address that the TCP handshake verified, and
to a new port only probes and acknowledgements until that port has answered.

## Wrong guesses

- **That a server should send one probe for each packet that it receives.** One lost probe then left a quiet connection on TCP for good. The address check already prevents amplification.
- **That timestamps show reordering.** The packets of a batch share one, so a late packet looked like a queue of 10 ms, and the rate fell to 59 Mbit/s. Packet numbers show it.
- **That two congested trains prove a new rate.** By reading, a short outage would then set the minimum. Loss now halves the rate at most once per round trip.
- **That a low-delay controller is simply polite.** Beside four CUBIC flows on 100 Mbit/s, it yielded to each rise of their queue, fell to the stream's own rate, and changed to TCP and back:
  p99 2,327, against 514 for BBR. A model of those flows on virtual time reproduced that. Ignoring queues near the stream's rate fixed it, but overflowed unshared links, so that rule applies only once a
  foreign queue has been seen (p99 1,081 to 1,712). Ignoring trains under 32 packets, a looser threshold and a longer memory together gave the figures above.
- **That a chunk on TCP can be read whole.** In slow start 64 KiB take three round trips, which looked like silence and caused failovers.
- Waking the reader only every 128 KiB gained little: 0.128 to 0.120 cores in one run.

## Uploads and failovers

**Pipelined uploads.** Parts of 200 ms waited for the previous answer. At 250 ms and 3%, on UDP, their p50 and p99 were 660 and 827 before, and 541 and 610 after, in one run each.
The origin must handle them in order, so a header names the previous request. One long request per rendition would do too, but would change every upload route of the origin. Whole segments
still wait for each other, since they are longer than any round trip. An origin of cf66230 ignores the header: a new publisher before old origins had no stall, and a p99 of 848 for parts.

**The deadline of a hung parent** was five round trips, for TCP's slow start. At 160 ms the worst part then took 1,360 ms, and with three round trips 1,021 to 1,031. With one node of each tier hung at 250 ms and 3%, one viewer of parts
still stalled in two of three runs. It is now two round trips and 75 ms, just above the silence before a change to TCP. On Xeon cores the worst part took 930 to 955 ms, and at 250 ms
1,384 to 1,412 without a stall. Six runs with bursty loss had no false failover. A hang thus costs 3.7 round trips, and a crash one.

## Not solved

- **When UDP is blocked during a stream, TCP starts cold.** With all four hops of 80 ms and 0.1% blocked at once, the worst delays were 782, 892 and 1,751. In the third run three nodes failed over and viewers of parts stalled.
  Four clean hops of 160 ms took 2,974 once, without a failover. At 160 ms and 1%, TCP alone stalls them, as it always did. Padding would warm TCP, at 3 MB for each connection.
- **A small `net.core.rmem_max` costs time.** With the 208 KiB of older kernels, one run at 80 ms and 3% had a p99 of 348 instead of 242. The packaged settings raise it.
- **Before its upgrade, a tree with 160 ms and 1% has its old faults.** A rolling upgrade from cf66230 stalled nobody in two runs at 80 ms and 0.1%. One run at 160 ms and 1% had three stalls,
  and a viewer who left a draining edge got a playlist that ended one segment earlier. That was [N451](../../bugs/players/n451-moved-script-gets-an-older-playlist.md), which cf66230 has too.
- A path that limits only UDP delays the stream at each new attempt: [N453](../../bugs/tree/n453-rate-limited-udp.md).
- At 80 ms with 3% in bursts of five, the p99 is 354 to 430, which is above twice the limit.
- On a link with less than about 30 ms of buffer, the search for more rate overflows it every few seconds. That raises the repair share to a quarter and costs some retransmissions.
- The choice of UDP is made once per connection, from the round trip of its handshake. All measurements are emulated: no real long path, network card or NAT was tried.
