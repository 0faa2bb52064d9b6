# N182: viewers of an edge that loses most of its CPU fall over 6 s behind

**Open.** It showed in [runs with one slow edge](row-w03-edge-loses-most-capacity.md), with release ea79850 too. It repeated with 200 household viewers on an edge whose share of a core fell from 0.4 to 0.075:
73 segments arrived after more than 6 s, and the worst after 8.1 s. That run had two cores in all, and the two other edges had no viewers at first.

**Cause.** It is the severe form of [K18](k18-lost-capacity.md#open-the-burst-that-was-promised). The edge had answered the reloads for a segment, and a viewer cannot move until that download ends. In the first run it took up to 7.6 s.

The skipped numbers of those runs follow from that. A script that arrives at another edge more than six target durations behind [is sent to the live edge](silent-edge.md) on purpose, and the household viewers count as scripts.
At a share of 0.05, each logged skip had such a playlist of three entries.

**No fix was tried,** for lack of time. The edge could close the connections whose responses cannot finish within 6 s, if another edge has room. That would end the players that have no backup.

**Test.** `TestSuddenLossOfMostCPULeavesNobodySixSecondsBehind` in `internal/session`.
