# N470: the median download overstated a proxy's link

**Fixed.** It came with [proven-rate](../../design/capacity/proven-rate.md), and was never released. An independent tester, a model, found it by running the same overloads on `cf66230` and on the new rule.

**Cause.** The rule assumed that a full path gives all downloads the same rate, and took the median's duration as the measure of the burst. Two things make most downloads shorter than that.

- In a probe, blocking reloads download half a segment before polls, so each kind sees a part of the load.
- A queue that drops packets shares its link unequally. Behind nginx, the edge computed 1.5 times the link's rate while the receipts proved 0.95 times.
  The simulation and the tests' proxy both share equally, so no test saw that.

**Fix.** The slowest 30% of the demand decides. If most downloads have queued, and their players report each end at once, the result is at most 1.1 times the rate of the receipts.

The sweep has 320 simulated overloads of 2 minutes: four mixes of players, two kinds of lines, proxies for 30 and 100 viewers, a surge or a gradual fill, and ten seeds. **The constants were chosen on it.**

| Rule | Runs with a stall | Stalled viewers | Mean capacity used |
|---|---|---|---|
| `cf66230` | 4 | 4 | 73% |
| The median | 16 | 225 | 79% |
| At most 1.3 times the receipts, for every audience | 0 | 0 | 68%; some audiences with room were not admitted within 200 s |
| Only downloads that overlap count as one burst | 0 | 0 | 74%; quadratic, and behind nginx 59 stalls remained |
| The slowest 30%, alone | 2 | 5 | 75%; with a limit of 1.1 times the receipts once contended, 95 stalls remained behind nginx |
| That, and 1.1 times the receipts after any queued burst | 1 | 1 | 68%, and 52% for some audiences that poll |
| **That only for players that report at once** | 2 | 5 | 72% |

With real processes, 300 viewers of `segrelay load` joined at once through a proxy whose interface had `tc tbf rate 150mbit burst 64k latency 50ms`, which carries about 96 of them. Each figure is one run of 25 s on one core.

| Admitted (stalls) | nginx, blocking reloads | HAProxy, polls |
|---|---|---|
| `cf66230` | 82 (12), 87 (14), 110 (11), 110 (37) | 93 (55), 74 (0), 104 (106), 101 (66) |
| The median | 127 (255) | 131 (328) |
| Now | 68 (0), 65 (0), 62 (0) | 60 (0), 56 (0), 63 (0) |

**Cost.** These runs admitted about 58 to 71% of the link's viewers, and the aim is 73%. The four cases of `TestSurgeBehindAProxyWithoutALimitStallsNobody` use 66 to 74% instead of 76 to 88%, without a stall. On a proxy with room, 300 simulated players of mixed kinds on harsh lines are all admitted after 36 and 51 s instead of 24. `cf66230` needed 46 and 47 s.
A full link that is shared very unequally still stalls up to 6 of 75 simulated viewers, which remains in [K17](k17-surge-behind-proxy.md).

**Tests.** `TestSurgeOfMixedPlayersBehindAProxyStallsNobody` and `TestSurgeBehindAProxyWhoseLinkIsSharedUnequallyStaysWithinItsCapacity` in `internal/session`. Without the fix, five of the second test's six seeds exceed the capacity by 24 to 35%.
