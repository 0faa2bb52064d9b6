# One rule behind a proxy

> Joins fill 73% of the rate that viewers have provably received, and one set of timed downloads replaces four estimators. 15,000 phones on loopback had no refusal instead of 7,883. Its median stalled far more viewers than before, until N470 replaced it.

This replaces the evidence of room of [K17](../../bugs/capacity/k17-surge-behind-proxy.md) and the proxy's part of [hidden-bottlenecks](hidden-bottlenecks.md).

**Problem.** Three one-core edges on loopback refused 7,883 joins of 15,000 phones at 400 a second each, while they reported a utilization of 4%. A join counted at the highest rendition for 1 to 2 s, however fast it had started.
A reload within 10 ms of a download was ignored, which on loopback is every one. Separate rules decided on contention, on probes, on parts and on a proxy that had slowed down.

**Decision.** A receipt is a player's next request. Two measurements of the same rate follow from them, and the greater counts.

- The bytes that were sent and received within one period, of at least 250 ms. That is a true lower bound, and lets a surge on a fast path grow within milliseconds.
- The demand, divided by the length of the burst. A full path gives all downloads the same rate, so each timed download implies that length. Only lines that are fast enough to be slowed are asked, and their median counted, until [N470](../../bugs/capacity/n470-proxy-overstated-by-the-median.md).

If that length exceeds 60% of a segment, the rate is a limit. If viewers who kept up need two long downloads in a row, the edge is late. A starting player counts at the highest rendition until its buffer is full.

## Rejected on paper

| Option | Why not |
|---|---|
| No probe | Evenly spread polls leave a large path without a queue until it is 97% full. A starting viewer's rate proves only its own line |
| Grow until the proven rate stops rising | A full path at 73% and an audience on lines of 1.4 times its bitrate give the same figures. Either the first overfills or the second stays out |
| Hold a playlist for a whole segment, so that every player fetches two | The double burst takes most of a buffer at the join limit |

## The steps

The sweep has 192 simulated overloads of 2 minutes: four mixes of players, three kinds of lines, proxies for 30 and 150 viewers, and 3 or 1,000 joins a second. A bad run has a stall or a step-down, or exceeds the capacity.
A low one uses under 65%. **The constants were chosen on this sweep,** so its rates are optimistic.

| Version | Bad | Low |
|---|---|---|
| cf66230 | 10 | 2 |
| A download counts if it took 1.5 times as long as the viewer's fastest, and otherwise the audience grows by a fifth | 105 | 1 |
| Only fast lines are asked, and each rendition's time is converted into that of the burst | 15 | 50 |
| A request that may have waited for a playlist only bounds its download | 42 | 0 |
| The untimed downloads count as spread evenly | 2 | 32 |
| A probe's result has half of the weight, and any short download permits growth | 37 | 2 |
| Only a download at its line's rate does, and a bound counts only after a prompt request | 1 | 12 |
| **A correction for the next segment's downloads, and more polls are delayed** | 12 | 2 |

The first attempt failed on lines whose own download takes 0.6 to 1 s: they show nothing until the path is over 100% full. Players that reload after each download had no bad run from the fifth row on.
The remaining ones are players of the other kinds or of mixed kinds, whose bursts a probe does not merge. For 90 players that poll at one phase behind a proxy for 30, none of 60 seeds stalls and 4 are low. Before, 4 of 40 stalled.

| Seconds until 1,300 joins are admitted with room; two seeds | cf66230 | Now |
|---|---|---|
| Households that reload after each download | 17, 17 | 6, 6 |
| That poll | 41, 88 | 23, 23 |
| That reload beside the download | 34, 39 | 39, 35 |
| Lines of 1.5 Mbit/s | 155, 159 | 90, 91 |

The first row was 15 s with the new rule alone. The rest is the `Retry-After` of 1 to 2 s for a join that lacked only proof.

**Worse than before:** of 300 players that reload beside their download and join at 10 a second on loopback, 13 to 34 are refused once, where none was. A probe takes up to 3 s, and they outgrow it.
