# 200 streams through one publisher and two origins

> Remove two scans under locks. 200 streams pass on 8 cores, with little slack.

`SEGRELAY_LONG=1 go test -run ManyCold ./test/faults` pushes 800 segments a second. It failed with about 2,000 stalls.
The first guess was the disk, with one fsync per segment. Profiles put that at 8% of the publisher and 15% of an origin, and found two locks instead.

- **The publisher sorted three lists per rendition at every inventory update** to derive `saved_msn`, under the lock of all streams. That was
  20% of its CPU time, and is 2% as a merge.
- **An origin scanned and sorted all pending repairs at every event.** This showed only after the first fix. An origin that trails its peer has a repair
  for every upload that it has yet to read, so each upload made it slower: 72% of its CPU time. It now works from a queue between scans, whose interval grows with their cost.

Each row is one run with all processes on reserved cores of an AMD EPYC. Other work shared the machine and its disk.

| Build | Cores | Result | The main stream's worst delay |
|---|---|---|---|
| Before | 8 | 2,168 stalls | 3.1 s |
| The merge | 8 | 2 stalls, 19 failed joins, 825 retries | 2.1 s |
| And the repair queue | 8 | Passes | 0.8 s |
| And [receipts](crash-receipts.md), at a load average near 200 | 8 | One stall of 41 ms | 1.4 s |
| The same again | 8 | 1,766 stalls, 4 failovers, 3,216 retries | 3.2 s |
| And a tick of 250 ms instead of 25 ms while no media waits | 16 | Passes | 0.7 s |
| The same, at a load average near 30 | 8 | Passes | 0.2 s |

The runs do not separate the tick's gain from the machine's load. Before the last change, the processes used 6.2 to 6.9 of the 8 cores, so that size has little slack.
The remaining profile is flat. The next step would be one inventory watch per origin instead of one per stream.
