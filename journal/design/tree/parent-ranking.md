# Parent ranking

> Stable matching on a rendezvous hash. 15 edges per regional; a failure adds 1 or 2 to a sibling.

**Problem.** Every node must compute the same tree from the cluster file alone. No regional may have more than
16 of the 900 edges, a failure may add at most 2 edges to any sibling, and growth should move few nodes.

## The first parent

All options rank pairs by the same rendezvous hash. They differ in what happens when a parent is full.
Measured on 900 edges and 60 regionals; the last four columns count existing edges that change parent.

| Option | Edges per regional | +1 edge | +100 edges | Remove edge-100 | +1 regional |
|---|---|---|---|---|---|
| Plain rendezvous | 7 to 26 | 0 | 0 | 0 | 17 |
| Children choose in name order, limit ⌈n/m⌉ | 15 | 71 | 90 | 3 | 50 |
| Children choose in order, limit grows with the child's index | 15 | 0 | 0 | 54 | 316 |
| The same with one spare slot | 11 to 16 | 0 | 0 | 28 | 139 |
| **Stable matching, limit ⌈n/m⌉** | 15 | 54 | 55 | 1 | 33 |
| Stable matching, limit ⌈n/m⌉ + 1 | 9 to 16 | 33 | 28 | 0 | 28 |

The growing limit looked ideal, because appending edges moves nobody. It fails on the change that an operator
makes under pressure: one more regional moves a third of all edges.

Stable matching (a full parent keeps its highest-scoring children and displaces the lowest) has no bad case and
does not depend on any order. The spare slot halves the moves but leaves a regional with 9 edges beside one
with 16, and in a cluster of 6 edges and 3 regionals it would allow 3, 3 and 0. A move is a planned switch
that viewers do not notice, while imbalance lasts, so there is no spare slot.

Adding one edge moves as many as adding a hundred. The 901st edge raises the limit from 15 to 16, and the
edges that had been displaced return to the regional that they prefer.

## The first fallback

Taking the second-best hash lets two or three of a parent's 15 children pick the same sibling by chance.
Running the same matching again for each parent's children, over the other parents, bounds the gain at 1
(2 with six zones of ten regionals).

Zones and that bound conflict when a zone has fewer than 9 regionals with 15 edges each. The zone wins, since
a fallback is followed continuously and the alternative is permanent traffic between zones.

## Disabled nodes

Removing a disabled parent before the matching would change the limit and move unrelated children. It stays in
the matching and is filtered from the result, so disabling a node has the same effect as its crash.

## Cost

Deferred acceptance scans the parents once per proposal instead of sorting all pairs. One node's ranking takes
4.3 ms at 974 nodes and 255 ms at 9,722 on one AMD EPYC core; parsing the 974-node file takes 20 ms. Every node
needs the whole tier's matching to know its own parent, so the cost grows with edges times regionals.
