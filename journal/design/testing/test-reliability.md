# Tests that pass on a busy machine

> An expired connection gets one more turn; simulated viewers are tested on a virtual clock. 0 of 40 runs fail on busy cores instead of 3 of 10.

**Problem.** The test of silent and idle connections failed once in CI, for HTTP/2 on the event loop, with "unexpected EOF". It set `HeaderTimeout` to 1 s and
required a healthy request to succeed, beside parallel tests that perform over a thousand TLS handshakes.

**Wrong guess:** that `IdleTimeout` applied before the first request. It does not.

Three copies of the package on one core, under `nice` with `GOMAXPROCS=32`, made the same subtest fail, and two other tests.

## Two faults in the event loop

| Fault | Test that failed before the change |
|---|---|
| The sweep closed a connection whose request had arrived in time and waited for its turn | `TestRequestThatWaitsForItsTurnOutlivesHeaderTimeout`: connection reset |
| An idle HTTP/2 connection closed without GOAWAY, so a client could not know that a request in flight was safe to repeat | `TestIdleConnectionIsClosed/epoll_h2`: EOF |

One rule fixes both: an expired connection gets one more turn, which reads what has arrived and otherwise drains it as a shutdown does.
Skipping queued connections in the sweep would have been shorter, but a client that always has input would then never expire.

## Faults in tests

| Test | Cause | Change |
|---|---|---|
| Five in `transport/server` with shortened timeouts | Parallel tests starved the client | They run alone. Silence and idleness have separate servers |
| `TestServingContinuesWithoutFileDescriptors` | The client dialled again. `http.Transport` discards a connection whose writer is descheduled for 50 ms | One pinned connection, also in three tests with the same assumption |
| Pipelining and all body sizes in `transport/server`: 2 of 6 starved runs with `-race` | The 20 s timeout for a hang covered 3,000 responses, or 5 MB that were still arriving | A timeout per response; 200 s for the bodies |
| `TestEncoderRestartReusesNamesWithOtherBytes`: 1 of 85 runs | The mock stored an aborted playlist after the final one | Separate names: 0 of 127 |
| `loadgen/viewer`: 3 of 10 runs | 500 ms segments in real time, so every pause was a stall | `testing/synctest` over `testutil/memorynetwork`: 0 of 40, in 2 s instead of 49 without the one ffmpeg test, and now also under the race detector |

The runs shared two or three busy cores. The virtual clock needed two things: a delay in the network, or a client that retries without a pause
stops the clock, and no sleep inside `sync.Once`, whose mutex is not a durable block.

The first pinned connection kept `http.Client.Timeout`, which leaves a goroutine per unclosed body with a custom transport. The leak check found it.

**Not changed.** The process tests assert real-time promises and need idle cores. `test/faults` failed on ten oversubscribed cores,
where nodes raised their overload margin to 1.35 s, and passed with `-parallel 1`.

## Second search

`TestShutdownFinishesRequestsInProgress` timed out in CI under `-race`, after 2.6 of 3 MB. **Wrong guess:** a lost wake-up in the draining loop.
Alone, 917 of 917 runs passed, and on a busy machine all six variants failed, net/http's too. Two parallel tests caused 2.5 million page faults
(`io.ReadAll` under the race detector) and starved the other readers. Bodies are now compared as they arrive, which three planted faults fail, and tests do not overlap.
On five busy cores the subtest took 0.45 s instead of 11.5 s, and the package 56 s instead of 66 s (one run each).

The other tests were then read and repeated on four virtual CPUs, on a machine where steal time was about a quarter of the CPU demand.

| Runs | Result |
|---|---|
| Unit tests with `GOMAXPROCS=32`, 7 to 16 processes at once, most with `SIGSTOP` pauses of up to 0.4 to 1.2 s. Those with sockets or goroutines also under `-race` | No failed assertion in 1,400 package runs and 27,000 test runs. Two batches of CPU-bound tests were still running at the runner's limit of 5 minutes |
| `networktest` | 0 of 124 test runs failed |
| Process tests, one parallel test per CPU as in CI | No failure in two runs of `admission` and `faults`, and one of `durability`, `ingest`, `operations`, `promise`, `routing` and `players` (two CPUs per test) |
| Process tests, 4 to 8 per CPU | `parts` 0 of 12, `operations` 0 of 3, `routing` 0 of 2, `ingest` 1 of 3, `admission` 1 of 1, `durability` 4 of 5 |

Most failures in the last row were starvation: a fetch took up to 2 s, and standbys rightly took over. `durability` passed with 2.5 tests per CPU.
The others, and the reading, found these faults in tests:

| Test | Cause | Change |
|---|---|---|
| Shaka Packager with socket activation | The packager blocks, so its next playlist is late and it appears younger. An outage longer than its age discards [its sections](../ingest/restored-resources.md), which left 1.5 s for the restart | The restart follows 10 segments instead of 3. With a 5 s outage, 0 of 2 runs fail instead of 2 of 2 |
| `TestVerifyDetectsLostSegment` | It could delete a segment that it had not recorded | It selects a recorded one |
| `TestSplitNetworkHealsAboveBothSides` | The encoder's initial burst could satisfy the wait for segments after its restart | It waits for the discontinuity |
| `TestCPUShareLimitsAProcessAndIsNotItsCost`, by calculation | Busy time omits steal time, so 20% of it in one second crosses the lower bound | That bound counts steal time |
| `TestNodeFarBehindRestartsNearTheLiveEdge`, by reading | A sleep stood in for two announcements | It waits for them |

**Wrong guesses.** `TestReloadReplacesEveryParentWithoutASecondFetch` takes up to 9.5 s beside a timeout of 10 s, but it also passed in 13 s, because the timeout is per wait.
Slow fetches in `durability` looked like a regression in the planned completion of responses, but fell below 1 ms when the other tests ended.

**Open.** With 12 copies at once, the split test failed 2 of 144 runs. In both, the writer published nothing in the same 2 s of wall time and was replaced.
That suggests a pause of the machine, which was not measured. Any real-time test can fail after such a pause.

## Five runs on busy cores, and one on two cores

The default tests ran five times with three packages at once, on 18 cores of a machine with a load of 12 to 29. Each run took the newest commit, from 98e71e4 to f879ca3.
`.ci/run` ran beside the last three. Then 1e361bd ran on pairs of cores, split into eight groups of packages. **Three of the five runs passed, and neither of the other two.**

| Test | Failed in | Cause | Change |
|---|---|---|---|
| `TestViewersOfALostZoneContinueElsewhereAndReturn/Crash` | Run 3 | The zone failed again 3 s after a viewer had returned. The other edge took that for a player that cannot follow the redirect, and never returned it again | A player that has advanced by several segments has followed it |
| `TestConnectionsOfALostMachineAreResetAndItsNeighborServesItsAddresses` | `.ci/run`, two cores | The returned edge had media again before the VRRP election, and took its addresses from the neighbor's viewers at once | An edge stays unavailable for 1 s after it recovers. The failure did not recur in 12 runs before that change or 19 after it, so only a unit test shows the difference |
| `TestOverloadOfProxyBandwidth/RetryingWithoutPause` | Run 5, and a sixth run | One viewer stalled for up to 51 ms at its second segment, because the proxy shares its rate equally among starting viewers | With `max_bandwidth`, the edge paces a surge and orders it itself. 1 of 24 subtests failed before, and 0 of 96 after |
| `TestChromiumResumesAfterShortPause/separate_audio` | `.ci/run` | The pause fell within the download of an audio segment. Every request succeeded, and the player then made no more | [Its video and audio playlists are served together](../players/chromium-resume.md#every-phase) |

## The same check after those fixes

On 8df08ee the default tests passed five times in a row, with four packages at once on 32 cores. `.ci/run` ran on the same cores beside the first four and part of the fifth, and passed too.
The load average was 12 to 22, so the cores were shared but not saturated. A few commits earlier, dd31d74 passed on pairs of cores, split into four groups of packages.

## Tests of admission and routing that failed or were loosened

| Test | State |
|---|---|
| A surge behind a proxy, its gradual fill, and the simulated proxy | Restored: no stall at all, and now for polling too. A small audience that polls is an expected failure ([K17](../../bugs/capacity/k17-surge-behind-proxy.md#probes)) |
| `TestOverloadOfProxyBandwidth` sets a limit | `TestSurgeBehindAProxyWithoutALimitStallsNobody` runs the same cases without one, in long mode |
| `TestColdEdgeWithRoomRefusesNobody` | Has its three proxy cases again. Their refusals are expected failures ([K27](../../bugs/capacity/k27-refusals-with-room.md)) |
| `TestEdgeLimitsNobodyForTheirOwnSlowLines` | Replaced, because no 90% of the slowest lines can start in time. K27 excuses a tenth of refusals |
| Timeouts of joins on a full CPU, and 1,000 joins a second over HTTPS | Checked again, and marked as [K20](../../bugs/capacity/k20-joins-time-out.md) |
| Other edges 60% instead of 80% full | Restored as `BusyCPU`. It passed with a loss of 50%, and failed with 75% ([W3](../../bugs/capacity/row-w03-edge-loses-most-capacity.md)) |
| 12 edges instead of 8 | Restored. [Fixed](../../bugs/capacity/k18-lost-capacity.md#one-slow-machine-in-a-small-network) for slow edges on one machine, and marked as K18 for three machines |
| Refusals in the last 0.1% | Checked again, and marked as K27 |
| `TestLostCapacityAffectsOnlyTheNewestViewers` | The link's case is fixed. The CPU's is marked as [N167](../../bugs/capacity/n167-order-of-moves.md) |
| The admission simulation with more seeds | With `SEGRELAY_SEED_FACTOR=4`, over 500 runs broke no promise outside the expected failures |
| `TestViewersLeaveASlowEdgeDuringASurge` | Still fails now and then with 75% of the CPU gone, on 4 shared cores. K18 now excuses only its stalls |
| `TestHouseholdOverload` behind a shaper, `TestViewersAreNotPassedAroundWhenAllEdgesSlowDown` | Not run again, and no cause was found. They need more idle cores than there were |
| `TestLateViewersLeaveAnEdgeWhoseLinkDegrades` | Fixed, as follows |

That test allows a delay of 4 s, and 56 runs had 2.6 to 3.96 s. Behind a proxy, the edge measured a line only once its viewer was a whole segment behind. Traces showed that 8 of the 13 slowed viewers
sometimes just missed that, which cost another slow download. A player that reloads after its download now counts as soon as one download takes 1.25 segment durations without any blocked reload.
In 32 further runs the delay was 2.1 to 2.7 s, and 2 had stalls instead of 44 of the 56. Other kinds of players are measured as before.
`TestEdgeFindsASlowedProxyBeforeViewersAreASegmentBehind` in `internal/session` covers it.

## After two refusals by CI

The tests outside `test/players` were repeated on five cores, with the environment of CI. Unit tests had `GOMAXPROCS=32`. Those that had changed since 2ab3227 also ran under `-race`,
and those among them that use real time also with pauses of 0.3 to 0.9 s, and with 300 ms added to each fsync.

| Test | Failed in | Cause | Change |
|---|---|---|---|
| `TestNoViewerStallsAtATakeover` | 1 of 80 takeovers | The product: [a standby held its first 5 s of parts](../../bugs/ingest/n338-persistent-connection-stays-in-the-backlog.md) | Fixed: 0 of 108 |
| `TestApprovedAbortEndsAWaitingResponseAfterItsHeader/plain` | 1 of 133 runs. Its first request alone got over half of the body in 17 of 600 runs on five cores | A client that reads during the first `sendfile` lets that one call send most of the body, which is then rightly not aborted | The client reads after the abort: 0 of 600 |
| `TestOriginInAMinorityKeepsAWriterBehindASlowLink` | 14 of 15 runs under `-race`, three at once on two busy cores | The handshakes of its eight subtests outlasted the survey's 600 ms | The reachable relays are connected before the claim: 0 of 17 |
| `TestSegmentThatLosesTheRaceForTheBudgetLeavesNoHole` | 1 of 5 runs of its package | The origins' report arrived after the segment's 200 and before its number. The publisher rightly reported the loss, but the test allowed only a 507 | The segment may be absent only after a 507 or a problem that names it and the budget. With a random delay before its playlist, 0 of 32 runs fail |
| `TestConnectionsOfALostMachineAreResetAndItsNeighborServesItsAddresses` | Only when forced | [It needs a healthy neighbor](../../bugs/operation/lead-flaky-address-move-test.md) | It waits for that |

**Wrong guess:** that the budget test only had to accept a 507 for the playlist too. 5 of 20 delayed runs still failed, because a segment can get its number after both responses.

**Not changed.** Three tests of claims in `internal/origin` fail if the process pauses for the whole of a survey. With 17 clusters on three cores, or 52 nodes beside six other tests, viewers stall in `test/parts` and `test/faults`. So they did once in `test/silentedge`, on cores that unit tests saturated.

No other test failed, and no expected failure passed. Most unit tests ran for 1 to 8 s each, which is thousands of runs for the shortest and one for the longest. Each package of process tests ran at least twice,
except `test/tracks`, which ran once, and `test/simulation`, which did not run. That cannot exclude a failure in one run of twenty.
