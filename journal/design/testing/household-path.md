# The household path

> Emulate a line per viewer; count whole cores. The first release's edge cost more than nginx there: 1,123 µs against 931.

## Problem

Every test and benchmark used loopback, where a connection has no round trip, no queue and no loss, and where the sender's
process is charged for all TCP work. Real viewers cause pacing timers and acknowledgements, which run in interrupts. The test
kernel has no netem, so a user-space emulator between TUN devices gives each viewer a line.

## Topology

| Option | Outcome |
|---|---|
| The prototype: a shell script, one namespace for the edge and one for the viewers, a line per TCP port | Viewers need their own process or `setns`. Ports are random, so the audience differs in each run, and a viewer that reconnects gets another line |
| Only the edge in a namespace, with a veth pair to its parents | Not built. It changes the machine's routes and every address of the cluster file |
| **One namespace with policy routing, and a line per source address** | Chosen. A test runs itself again under `unshare`, so the cluster harness works unchanged, and the namespace ends with its last process |

Routing rules ahead of the `local` table send locally generated packets between viewer and edge addresses into the TUN devices,
and `accept_local` lets them return. Any client of an edge's URL therefore crosses a line. Each edge has its own device, with a token
bucket for its link and receive packet steering to its CPUs. The price is that viewers and edges share the namespace's TCP settings.

A CPU share is a real-time thread that spins for part of every 3 ms. A cgroup quota would waste no CPU, but it leaves state on the
machine and differs between cgroup versions. With a share of 0.3, a busy loop got 294 ms of a second, and the edge's cost read 0.31.

## Cost

The cost is elapsed time less idle and stolen time of the edge's cores. The process's own time ranks servers wrongly. One run on
8 cores of an AMD EPYC virtual machine, Linux 7.3, 1,300 viewers, 2 edge cores, `tcp_tso_rtt_log=15`, nginx 1.31.1 with OpenSSL 3.6.5:

| Server | Process µs per viewer-second | Core µs | p50 ms | p99 ms |
|---|---|---|---|---|
| nginx | 807 | 931 | 412 | 852 |
| nginx with short locks | 898 | 918 | 340 | 1,065 |
| segrelay with the first release's edge | 1,116 | 1,123 | 387 | 823; failed, with 451 refusals and 70% of the segments |

With 200 viewers, TLS 1.2, HTTP/1.1 and the default burst size, nginx's processes had 1,248 µs of its cores' 2,110.

The generator took 0.9 to 1.3 ms per viewer-second at 1,300 viewers. The emulator has no cores of its own: it shares the other six
at nice -20.

## Is the emulator the limit?

One run at 1,300 viewers failed the check, with 375 of 325,819 bursts over 10 ms late. The guesses were the emulator's garbage
collector and its priority. Neither showed an effect. Three alternating rounds of about 200,000 bursts:

| Emulator | Late bursts | Edge's core µs | p99 ms | Stolen time of all 8 cores, s |
|---|---|---|---|---|
| nice -20 (kept) | 0 / 0 / 0 | 905 / 874 / 1,072 | 700 / 762 / 958 | 0.1 / 0.1 / 3.6 |
| No garbage collection | 0 / 0 / 51 | 1,000 / 914 / 1,095 | 782 / 909 / 1,196 | 0.2 / 0.2 / 6.3 |
| The same, real-time priority | 0 / 0 / 0 | 860 / 855 / 1,113 | 791 / 696 / 1,204 | 0.1 / 0.2 / 4.6 |

The hypervisor matters more. In the round with stolen time the cost was about a fifth higher although that time is subtracted, so a
row now states the stolen share when it exceeds 1%.

## The lines alone

The p99 of 200 viewers is set by their two worst lines, which are not those of 1,300. The reference run therefore plays all 1,300
lines, 200 at a time. It gave p50 143 ms and p99 447 ms with `tcp_tso_rtt_log=15`. It still uses the server's congestion control.
