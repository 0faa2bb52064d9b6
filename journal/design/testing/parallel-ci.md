# CI runs each real-time test on its own cores

> Each test of real processes is a job with its own cores, network namespace and temporary directory. All jobs hold 13,300 core-seconds, which is 7 minutes on 32 cores by calculation; CI took 25.

**Problem.** `.ci/run` tested one package at a time, because the process tests of two packages compete for the CPUs. Real-time tests still failed in two of five runs.
There was no short mode, and `ExpectIntermittentFailure` accepted any outcome.

## Where the time went

Measured with the runner on leases of 8 virtual cores, while other work used the rest of the machine. One run each.

| Jobs | Cores of a job | Sum of durations, s | Core-seconds held | CPU, s |
|---|---|---|---|---|
| `test/players` | 3 | 1,158 | 3,474 | 304, without part of Chromium's |
| The other process tests | 2 or 4 | 1,615 | 4,331 | 750 |
| `internal/` under the race detector | 2 or 4 | | 2,831 | |
| Other packages, simulations, lint and the commands | 2 to 8 | | 2,108 | |
| Building, with a warm cache for the dependencies | 8 | 67 | 536 | |

The process tests use less than half of a core each, so the machine was waiting for their clocks. The limit is the longest job: 210 s for `hlspush` under the race detector,
and 142 s for `TestPromisesHoldUnderFaults`. The sum of all durations is 4,200 s, so two cores need about an hour and a half.

## Options

| Option | Result |
|---|---|
| One job for each package | Rejected by calculation. It needs a tuned share of the cores for each package, and a repeat would cost the whole package |
| One job for each top-level test, on cores of its own | Chosen. A test that saturates or pins its cores disturbs no other, and a new test needs no entry |
| Several jobs on the same cores | Seven at once on four cores passed in the first measurement, and would hold a quarter of the cores. Not needed, and a failure would no longer have one cause |
| Virtual time for the scenarios of `origin`, `upstream` and `node` | Not built. They take 33, 15 and 15 s on two cores, 1% of the total, and the sockets of `peer` were being replaced. It would still make their surveys immune to pauses |

A namespace gets a second interface, without which Chromium [is offline](test-reliability-players.md#what-can-still-fail). The temporary directory is in memory, as a precaution: an fsync
on ext4 waits for other jobs' writes. `go test -short` still runs the storage tests on the disk.

`go test -short ./...` took 167 s on four cores, with an empty build cache and no other program in `PATH`. Only a test of `sh` failed. A fifth of the seeds took `test/simulation` from 89 s on four shared cores to 33 s in that run.

## Pauses of the machine

Classifying a failure by its text could excuse a wrong answer. So a check of time opts in, through `FailUnlessPaused`. After a measured pause of 200 ms it records that the run is invalid instead of failing,
and the runner repeats only a job that then exits with 0. Any other failure, race or panic keeps its exit status. The third attempt excuses nothing.
At first any pause excused any lateness, also a player that had stopped for good. A check may now be missed by at most the pauses and 2 s.

With the runner and its job stopped for 4 s, `TestRollingRestartOfEveryNodeCausesNoStall` had 100 stalls, was repeated, and passed. `TestWatchPageFailsOverInFirefox` failed in a wait for its first edge, and was not repeated.
A pause can therefore still fail CI. In 25 minutes of jobs, the longest real one was 7 ms.

**Wrong guesses.** The first probe was a real-time thread on each core. It reported five pauses of 0.37 to 0.46 s, which we took first for the hypervisor's and then for a priority inversion in the Go runtime.
Four of them coincided with the start of an emulated path, and strace showed `ip link set txqueuelen 20000 up` taking 0.39 to 0.56 s. A TUN device has 256 queues, and the default qdisc allocates three rings of that length for each.
That call holds the routing lock of all namespaces, which probably explains the [late address moves](../players/address-takeover.md#what-each-part-gains), and would have let one job fail another.
The devices now have no qdisc, and the slowest such call takes 1 ms. Creating 130 namespaces a second delayed an address by at most 13 ms.

The present probe subtracts its time in the run queue, so a job's own load, in the kernel too, excuses nothing.

## Freezes

`measurePlayback` subtracted the whole advance of the position from the freeze before it. A player that skipped what it had missed seemed not to have frozen. A sample now proves at most one frame, or one sampling interval with a decoded frame.

| Same recording | Before, s | After, s |
|---|---|---|
| Default video.js at a gap in its only audio | 0.06 | 28.9 |
| Default video.js when its variant stops | 1.7 | 4.6 |
| Default Shaka Player at a silent edge | 8.0 | 10.0 |
| Every check for uninterrupted playback, except ffmpeg's | At most 0.1 | At most 0.1 |

No limit was changed. Freezes that earlier entries report from this function may be too short.

## Bounds of intermittent failures

| Bugs | Bound |
|---|---|
| K23, N244, N311, N324, N365, K24 at a silent edge | The player resumes, after a freeze of at most a stated length |
| N310, N320, N333, N347, N348, N364, N372, K24 after a failed backup | These can stop a player for good. The symptom must match, as before, and the same player must play when it loads the stream again |
| N164, N243 | The default audio is enabled; the player shows no error |
| K25, N282 | The earlier checks: 503 with `Retry-After`; a skip that the origin granted |
| K18, K20, K27, N167 | A share of the viewers. Those of K18 and K20 are in long tests, and have not been run |

N320 occurred in 3 of 17 runs on two cores. The bounds of N320 and N333 also passed when forced, three times each.
