# Queries down the tree, and probes in a stall

> Heads and status are asked for on the existing connections, and answers stream up. Only the highest tier in doubt probes. A stall no longer raises the tree's CPU use.

## Problem

A takeover dialed every node of a tier: about 10 CPU-seconds at 9,000 edges by extrapolation, against a timeout of 1.5 s. Every node's status travelled to the origins each second,
whether or not anybody looked. And when a stream stalled, every relay opened a further watch. With 170 nodes on 4 cores, cf66230 went from 1.4 to 3.1 cores in the worst second.

## Heads

| Option | Verdict |
|---|---|
| Merge the heads continuously | They would be up to 3 s old, and a takeover needs them from after its fence. |
| Each relay waits for its children and answers once | Every hop needs a timeout below its parent's, and one hung edge delays the whole answer. |
| Each relay answers at once, and forwards answers as they come | **Chosen.** Only the origin has a timeout, and it stops when a tier is complete. |

The query goes to all watchers, so the children of a hung node answer through their fallback. Answers carry names, grouped by equal heads. Counts would be smaller, but a node with two parents,
or one that the origin's file lacks, would then stand in for a silent one. 10,000 names are about 130 kB, once. A parent accepts from a child only the child's own name and lower tiers.
No group is dropped, so a node that claims too much hides nobody, and the origin still verifies signed records before it believes any.

Positions, which tell an origin with an empty disk that the tree is ahead, pass a relay only if they are ahead of that relay's own. Normally none is.

## Status

A summary stops at the parent. `status` asks the top nodes, which ask the relays that have reported within 1.5 s. No edge is contacted, so a hung one delays nothing. The price is that the
children of a hung relay are missing until they have moved, where cf66230 showed their last report for 3 s.

## Probes

We expected merged reports to make a probe cheap enough. They did not: the same test still went from 1.2 to 2.7 cores, about 10 ms for each probe. Spreading the probes over 20 s would have kept the mean low, but it
would have delayed the one case that needs them: both watched nodes reach only an origin that lacks the stream.

A shield that watches both origins knows that no other shield has more, and now announces that. Its children repeat it, and do not probe. If an origin is unreachable, the regionals probe, and tell their
edges so unless they cannot reach a shield either. Edges then wait 2 to 4 s more, in which a takeover usually ends the stall. A watch also allocates its 1 MB compressor only once it has a long line to send; we did not measure that alone.

With 200 nodes on 4 cores, the worst second of a stall was 0.97 times the healthy use. [merged-reports](merged-reports.md#results) has the runs with 974.
