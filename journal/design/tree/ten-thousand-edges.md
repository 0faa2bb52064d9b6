# 10,000 real edges

> Two runs, both invalid by their generators' lag. In the second, the control traffic met its targets at the peak, and an origin used 0.35 cores against a target of 0.3.

The question was whether [merged reports](merged-reports.md) hold with real processes: 2 + 120 + 600 + 10,000 nodes in 20 zones, whole segments of 1 s, and `bench/scale` on virtual machines of up to 8 cores.
Their network is a tunnel that runs on the same cores. Each run was made once. Control traffic is that of the worst node of its tier, as the mean of a phase.

| Run | Phase | Origin: cores; kB/s out | Regional: kB/s out | Edge: kB/s in | Failovers of edges | Stalls |
|---|---|---|---|---|---|---|
| 1: 84 machines, 200,000 viewers at 2% of the bitrates | No viewers | 0.57; 2,999 | 1,941 | 154 | 8,908 | |
| | Peak | 1.12; 9,187 | 1,638 | 207 | 9,334 | 71,340 |
| 2: 148 machines, 100,000 viewers at 1%, with a budget for health changes | No viewers | 0.19; 169 | 44 | 2.4 | 99 | |
| | Joins at 4,000 a second | 0.35; 509 | 134 | 19.4 | 396 | 46,744 |
| | Peak | 0.35; 518 | 95 | 9.5 | 9 | 5,279 |
| | One node per tier crashes | 0.29; 759 | 86 | 21.1 | 203 | 96 |
| | The encoder is killed | 0.42; 443 | 187 | 11.2 | 225 | 423 |
| Target | | 0.3 | 150 | 10 | | 0 |

## The first run collapsed

**Our wrong guess** was that 60 regionals fit on 8 cores. Those machines were 80% busy and lost 14% to other tenants before any viewer came. Edges flapped, and each change of health went to all 10,722 nodes,
which kept the regionals late. It did not recover within the run. `segrelay status` took over 3 s, so the crash was never injected, and one machine's result was not collected.

That was a fault of the product too: its response to overload added work. Repeated changes of an edge's health now share a budget, and an edge's record no longer reaches the origins through each of 120 shields.
The second run had both fixes and three times the regionals' machines, so **it does not show that the fixes end such a collapse.** Only virtual time does.

In the first run, some links of 3 ms also tried to move to UDP, probably because their measured round trip included the wait for a CPU. We have not traced that.

## The second run

**Our second mistake** was to leave 40% of the viewers asking for the first zone, which is 500 edges on six machines. The generators, 91 processes on two cores of each machine, were up to 14 s late.
That zone had 51,341 of the 52,542 stalls. The other zones had 5 to 13 each, except three with 166 to 380. Use `--popular-share 0.05` for this question.

- The takeover raised no tier's mean CPU use above that of the peak, except the origins', by a fifth. We did not measure its worst second.
- An origin's 0.35 cores include the stream for 60 shields. Without viewers it used 0.19, so the rest comes with the audience, whose reports are coalesced and not summed.
- Some edges read twice their target while loads changed or nodes failed. A failover resynchronizes the member list outside the budget, which is the probable cause.
- 505 failovers preceded the faults, on machines that lost 9 to 16% of their CPU time on average and over 60% in single seconds.
