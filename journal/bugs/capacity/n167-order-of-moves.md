# N167: a late edge moves older viewers before newer ones

**Fixed** by [budget-model](../../design/capacity/budget-model.md), which replaced the fix below: the edge selects down to the share at which lateness ends. `TestLostCapacityAffectsOnlyTheNewestViewers` had failed both of its cases with a second edge ([slow-edge](../../design/capacity/slow-edge.md#which-viewers-move)). Nobody stalls because of it.

**Cause.** The edge was on time again before all selected viewers had reloaded, and then cleared the selection.

**Fix.** A selected viewer still moves at a reload within one segment duration, but no longer steps down. The link's case then passed, in one run. The cost is that the edge keeps 73% of its capacity instead of up to 80%.
`TestEdgeIsLateUntilItsWholeExcessHasMoved` in `internal/delivery` covers it.

**What remained before that.** With half of the CPU gone, 4 of 400 viewers stayed in place of older ones, and 64% of the remaining capacity stayed in use instead of 65%. The probable cause is the rule that moves every viewer
who lacks two segments, which prevents stalls. The edge also expects moved viewers to keep asking it for playlists, which
most players do, and so keeps fewer than it could if they do not. `TestLateEdgeMovesNoMoreViewersThanNecessary` in `internal/session` shows that, with 60%. The CPU's case of the long test is marked as failing now and then, only for the order of up to 2% of the viewers and for a share of 62 to 65%.

**An attempt that was not kept.** The expected requests of moved viewers were allowed to use the slack between 73 and 80% of the capacity. The simulated edge then kept over 65%, and one more viewer stalled at a loss of 75%.
Four runs with real processes, on two busy cores, were inconclusive: both versions stalled viewers in one of their two runs. Keeping more load on a late edge can only add stalls, which rank above needless moves.
