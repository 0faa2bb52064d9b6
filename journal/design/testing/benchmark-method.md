# The benchmarks' method

> Tuned peers; a schedule instead of a controller. Runs on many machines need no control channel.

## Problem

Ratios against other caches are only worth something if the peers are well fed and the generator is not the limit. A run on
hundreds of machines has to work the first time, with no way to steer it.

## One machine

The figures below are single 5 s runs on 6 cores of a busy AMD EPYC virtual machine. They explain decisions and are not results.

- **The peers get an in-memory origin.** segrelay's own origin puts a session token in every path, which would defeat a generic
  cache. The substitute has no fsync, TLS or digest, which favours the peers.
- **Varnish caches a polled playlist for 100 ms.** With the origin's `max-age=1`, its p99 under uneven traffic was 1,696 ms. With
  100 ms it was 975 ms, against 967 ms for segrelay: the polling interval is then all that is left. nginx and Traffic Server keep
  the origin's 1 s, and a few of their polling viewers stalled (1 to 13 stalls in a run).
- **Both nginx tunings run.** Short cache locks halved p99 on one tier (508 to 225 ms), and made it worse on three (594 to 635 ms,
  at 477 µs instead of 295).
- **`edge` turns measured admission off.** On `net/http` with HTTP/2, the edge rightly refused joins and delivered only 81% of the
  segments. Commits would have been compared at different loads.
- **The encoder starts just after a whole second.** A run with 12,544 viewers failed with 8,780 segments missing and no error. The
  first guess was that the edge was still ramping its admissions, and the warm-up was lengthened. But 8,780 is 70% of the viewers,
  and another run lacked exactly 10%: the shares of whole renditions. One round of uploads had straddled the end of the interval.
- **The generator was the limit on 6 cores.** With 3 cores it was 82% as busy per core as the tuned edge, and with 2 cores p99 rose
  from 139 to 199 ms, while Varnish's went from 177 to 195. That understates segrelay alone, so each row prints the share and is
  flagged above 70%.
- **Upload to edge cannot be seen from outside under load.** The first listing that a viewer saw had a p99 of 226 ms at 4,000
  viewers, when the edge's own histogram said at most 75 ms. Playlist responses for the large renditions wait behind the burst of
  the small ones. Both are printed, and the `upload` scenario uses 20 viewers.

## Many machines

- **A schedule instead of a controller.** Every host derives its actions from the plan and a start time. There is no control
  channel to secure or to lose in a partition. The cost is that a run cannot be extended.
- **Clocks.** Each host probes the first one over UDP and keeps the fastest of 40 replies. On 20 machines the offsets reached
  11.2 ms, known to ±1.1 ms, and drifted by up to 3.0 ms in four minutes.
- **Backups stay on the machine.** One edge's viewers take 4.9 Gbps, and the test network carries about 1.5. Each host's edges
  form a zone. The run therefore shows the failover and the backups' load, but not a move across a network.
- **Viewers of failed edges have their own generators,** since their delay limit is 4 s and everybody else's is 2 s.
- **Result size.** Per-second histograms at 1% took about 700 bytes a second. Rounding up to 3% gave about 110 kB per host for 207 s.
  Whole-run and per-edge histograms keep 1%.
- **Failed nodes are left out of the nodes' delay in their phase.** A resumed node fetches segments that are 15 s old, which made
  the tier's p99 infinite although no viewer was waiting for them.
- **An overloaded host overran its schedule.** 974 nodes on 6 cores left no CPU to answer scrapes, and at 5 s per node the 103 s run
  was still going after ten minutes. Each round of scrapes now has one deadline, and late samples are skipped.
