# Merged reports

> Health travels as changes, loads as one sum per zone, and details on request. Above 10,000 emulated edges an origin uses 0.11 to 0.13 cores.

This replaces the transport in [routing-by-zone](../capacity/routing-by-zone.md). [tree-queries](tree-queries.md) covers the details on request.
Unless noted, the figures are single runs on 4 to 6 cores of a shared Xeon.

## Problem

With 3,600 edges, an origin of cf66230 used 1.2 cores and wrote 14.7 MB/s. We ran one regional with its 47 edges and their ancestors, with 9,722 nodes
in the file and 150 viewers who kept joining and leaving. The figures count all system calls, so they include about 6 kB/s of media for each edge.

| | cf66230 | Merged loads alone |
|---|---|---|
| An edge reads | 216 kB/s | 10.7 kB/s |
| A regional writes | 5,270 kB/s | 482 kB/s |
| A shield writes | 2,157 kB/s | 124 kB/s |
| Millicores of an edge, regional, shield, origin | 18, 94, 55, 25 | 11, 46, 25, 17 |

Three things grew with the cluster. Any change resent a zone's every record, in base64, to children and fallback watchers alike. Every edge's record
reached each origin four times a second by about four paths. And every node's status, positions and audience were decoded and encoded again by each tier, every second.

## Health: a union, not versions

| Option | Verdict |
|---|---|
| Keep the upward records, and change only the way down | Not built. It meets the numbers, but an origin still decodes about 4 MB/s at 10,000 edges. |
| One replicated map with versions, tombstones and refutation | Not built. Whoever loses a path declares its edges down, and the edge must refute that. Tombstones need collecting, and cf66230's summaries have no version per edge to convert. |
| Each node reports the union of its children's members, and the origins' union comes back | **Chosen.** An edge is a member while any path carries it. There is nothing to refute or collect, and no tier above the edges needs the cluster file, so a registration is already a lease. |

A crash keeps one shortcut: the parent that sees the connection close reports the edge as down with the next version. Members are in 64 copy-on-write buckets,
and a child subscribes with their digests, so a failover resends none (under 2 kB instead of 50 kB at 1,000 edges). A new edge still receives all of them once, about 50 bytes each.

## Loads: sums that are allowed to be wrong

A sum counts an edge twice, or never, while it changes its parent. Exactly-once handover needs acknowledgements from the root. Instead, each node knows the exact
number of healthy members, and scales the sum to it. With a hung origin, shield and regional, a zone's viewers stay within 5%, and no edge is marked down. A zone of up to 160 edges
sends all of its records up, and they replace the sum. A larger one sends its exceptions and 8 others on each link. With a limit per link instead, 120 small shields would pass every record to the origins.

A regional's edges share 84 kB/s. The section that has waited longest goes first, so a tight budget lowers the rate of all figures instead of starving one. The sample of an edge's
own zone comes from its regional's watchers, half of whom have other parents, so the samples overlap across the zone.

## Wrong guess: the most common status is good enough

An edge gets only some exceptions of a large zone. We first gave every unlisted edge its zone's most common status, expecting that a wrong redirect would cost one more hop.
The routing simulation's default size has 12 edges in a zone, and showed nothing. With 150, and the routing policy unchanged:

| Refused joins | cf66230's table | Most common status | Omitted range |
|---|---|---|---|
| 707,000 until 99.9% full | 1 | 13 | 2 |
| The same through four edges | 0 | 178 | 11 |
| As many as fit exactly | 118 | 202 | 158 |
| 200 for 400 single slots on 900 edges | 0 | 4 | 0 |

Some of the refusals in the middle column came while the network was half empty: the last redirect had gone to a full edge that was said to have room. Now a truncated list
is a run of consecutive IDs and names the range that it omits. Outside that range every status is exact, and inside it no edge has room. Each child has another run, which changes every second.
**The last 0.1% of a large zone still fills a little worse than before.** A bitmap over the members would be exact, because both ends of a link have the same list. It costs 1.25 kB a message at 10,000 edges, and was not built.

## Wrong guess: changes of health are rare

`bench upper-tiers` emulates 200 regionals and their edges in one process. Its steady state needs about 2.5 of 6 cores. In three runs, on 4 and 6 cores, it never reached that state: the start made
edges over 1 s late, they left and rejoined all 222 tables, and that work kept them late. Origins sent 1.7 MB/s, and a regional knew 0 to 6,687 of 10,000 edges.
A node whose children are late together now waits 4 s for them. One late edge is still removed every time. A fourth run had recovered by itself after 17 s; both runs with the change were steady.

That was not enough. With 10,722 real nodes on hosts that were too small, edges kept failing and returning: an origin sent 3 to 10.7 MB/s at 0.6 to 1.1 cores, and the worst edge read 90 to 207 kB/s.
Each node now passes on every edge's first failure, but repeated ones only at four a second. Beyond that the edge stays healthy, for at most 10 s in each tier, so its return is no change either.
On virtual time, with 599 of 600 edges failing every 3 s, the remaining one reads 1.3 kB/s. Two costs have no budget: a new edge's first list of members, and the buckets that differ when it changes its parent.

## Audience: coalesced, not summed

Totals are cumulative per edge and merged by maximum, which is why no failed relay loses or doubles a session. A sum at the regional would lose that: after its crash, nobody knows which
increments it had passed on. A parent with many edges therefore forwards each one's report only every 5 s, and a report repeats its last 21 s. This part of an origin's work still grows with the edges,
at 2,000 reports a second for 10,000. So do the samples of sessions that have a subject, which only an origin can compare.

## Announcements

With parts, every announcement repeated each rendition's whole range, because the short form had no field for parts. One for a new part of four renditions now has under 64 bytes.
Watchers of cf66230 get the long form.

## Start and reload with 10,000 nodes

`BenchmarkReloadWith10000Nodes`: an origin's reload took 0.91 s, of which 0.7 s were two loops with a linear search inside. It now takes 0.22 s, a regional's 0.26 s and an edge's 0.35 s, as before.
The YAML library has 0.16 s of each, and allocates most of the 70 to 120 MB. We left that.

## Upgrade

An upgraded child opens `/v1/loads`, and on 404 exchanges cf66230's topics. It then asks its own children for all records and summaries. The opposite direction is not supported,
because the documented order is edges first. `TestUpgradeFromThePreviousReleaseStallsNobodyAndRefusesNoJoin` upgrades 12 nodes of cf66230 under 40 viewers, and probes every edge's routing throughout.

## Results

`bench upper-tiers` on 6 cores now gives an origin 0.11 cores and 104 kB/s received. With an earlier sample of 32 records on each link: an origin used 0.11 cores and received 144 kB/s. With every edge's room changing
in each report it used 0.13 cores and received 331 kB/s. On virtual time, with 50 edges below each regional and ten zones, the load messages alone are 1.7 kB/s to an edge and
89 to 103 kB/s from a regional, at 1,000 and at 2,000 edges. Announcements and framing add about 35 kB/s by calculation, and about 90 with parts of 200 ms, which would exceed the target of 150.

`bench nodes --seconds 6` with 974 nodes on 32 EPYC cores, old and new alternately, three times each. **No run completed.** A hyphen is a phase that was not reached.

| | cf66230 | Now |
|---|---|---|
| All nodes ready after | 29, 23, 25 s | 14, 7, 8 s |
| An origin writes, without media | 741, -, 680 kB/s | 121, 162, 112 kB/s |
| A regional writes, without media | 452, -, 401 kB/s | 58, 53, 59 kB/s |
| An edge reads, with media and its viewers' requests | 42, -, 37 kB/s | 14, 14, 14 kB/s, of which 2.4 are control traffic |
| An origin's millicores | 146, -, 137 | 105, 116, 89 |
| An edge's millicores | 20, -, 19 | 20, 20, 19 |
| Stalls of 2,700 viewers who rejoin every 5 s | 0, -, 13,725 | 3,843, 5,141, 0 |
| Worst second of a stalled stream, over the healthy CPU use | 4.1, -, - | -, 0.77, 0.89 |
| The same for a takeover beside a hung node in each tier | -, -, - | -, 1.39, 1.58 |

The nodes took over 22 of the 32 cores beside the viewers' generator, and the host withheld up to 540 CPU-seconds in a run, so viewers stalled with both builds. Three runs reached our limit of 120 s.
In the other three a process aborted, and in the one whose message we have it could not create a thread. The benchmark now gives each node `GOMAXPROCS=2`; we have not run 974 nodes since.

With 329 nodes on 8 cores, before that change, every phase ran: no stall, also with six failed relays, which `status` named after 3.8 s. The stalled stream's ratio was 0.93, and the takeover's **1.70, which misses the target of 1.5.**
We have not profiled that second. It holds the failovers from the hung relays, the survey of all edges, and the first segments of the new writer.
