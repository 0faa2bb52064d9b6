# Status of 974 nodes

> Ask the top tiers in parallel. One 800 ms timeout covers 974 nodes. The summaries that every node sent to the origins are **superseded** by tree-queries.

**Problem.** An operator needs the whole tree within a second, also when nodes hang. Admin ports are on loopback.

| Option | Why not |
|---|---|
| Poll every admin port | 974 connections per refresh, and an unauthenticated port opened on every machine. |
| Ask one origin | Blind when that origin hangs, which is when the status matters. |
| Ask the origins, then the shields if they fail | Two timeouts in sequence exceed a second. |
| **Ask whole tiers from the top, up to 16 nodes, in parallel** | Chosen. One timeout of 800 ms. The newest summary of each node wins. |

At full size this asks 2 origins and 12 shields. In the demo it asks all 13 nodes, so the page shows a failover
without waiting for summaries to climb three hops.

A node is "not reporting" when its summary is absent, and a stream is stalled when its MSN has not risen on the
origin's own clock. Neither compares two machines' clocks. Only the delay does, and says so.

## Readability

A line per affected node turns one dead regional into 16 lines and a lost zone into hundreds. Problems are
grouped by their text, and a fallback is described by the parent that was lost, so a dead regional is two lines.
Above eight nodes in a tier the page draws one cell per node, grouped by preferred parent. 974 nodes fit a
1440 by 900 window, and a failed regional appears as one block.

## What the first screenshot showed

Six idle edges had a headroom of 600,000. An edge that knows no limit reports 100,000, and the page had summed
that placeholder into a capacity that nobody measured. Such edges are now left out of the sum.

## Sampling

A summary's rates come from the node's own Prometheus registry every 2 s, so the status and the dashboard cannot
disagree and no part needs a second set of counters. The Go and process collectors, which read `/proc`, are in a
separate registry that only a scrape gathers.

## The buttons of the demo

Any site can make a browser post to loopback. Actions are refused unless `Sec-Fetch-Site` or `Origin` shows the
page's own origin. That alone fails against a site that resolves its own name to 127.0.0.1, so the page also
refuses every `Host` that is not an IP address or `localhost`.
