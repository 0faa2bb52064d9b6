# K18: viewers stall when an edge loses 75% of its CPU or link, and a 410 ends ffmpeg and mpv

**Partly fixed.** It comes from [slow-edge](../../design/capacity/slow-edge.md).

## ffmpeg and mpv

**Cause.** A late edge refused the rendition being played with 410, whatever the player. These two cannot switch, and end on any failed reload. So did a full backup that had room only for the lowest rendition.

**Fix.** They are the last to be selected, and then still get every playlist that they have opened. The edge sends those segments after all others, so the player waits instead of ending.
Only the first request for a variant can get 410, on which they skip it.

A redirect to a lower variant lost: against a mock server, ffmpeg 5.1 played on with MPEG-TS, but reported 106 corrupt frames in 6 s of fMP4.

Twelve ffmpeg and two mpv players had reserved 46 Mbit/s on a lone edge, whose link fell to 22 Mbit/s for 22 s. Before, 10 of them ended. With the fix none did, in one run each.

**Cost.** Older viewers move or step down in their place. The selected ones stall, and the edge stays late until its capacity returns. Behind a proxy their low priority has no effect, so they slow the others too.

**Tests.** `TestPlayerThatCannotSwitchStepsDownLast`, `TestPlayerThatCannotSwitchKeepsItsPlaylistOnALateEdge` and `TestPlayerThatCannotSwitchKeepsItsPlaylistOnAFullBackup` in `internal/delivery`.

## One slow machine in a small network

Three slow edges among eight waited 1.6 s before they moved anybody, because they took that for a slowdown of all edges. That wait is gone: [arrival rates](../../design/capacity/arrival-rates.md)
bound the needless moves instead. `TestSlowMachinesOfASmallNetworkMoveSessionsAtOnce` in `internal/routing` covers it.

## Open: the burst that was promised

The edge has promised a burst before it can know of the loss. At 70% full and a quarter of the speed, that burst takes 2.8 s, and a player's buffer has 2 to 3 s to spare.
`TestSuddenLossOfMostCapacityStallsNobody` in `internal/session` shows it.

No redirect can reach a viewer whose playlist has been answered, and the loss can begin just after the last answer. On a link, those segments are then in the sockets already, where TCP ignores the buffers.
Avoiding every stall needs a reset of responses, which breaks P4 and ends the players without a backup, or a join limit of 50% where the target is 65%. Keeping the segments out of the sockets until earlier ones
are acknowledged would allow the shortest buffer to go first, but would slow every healthy burst. It was not built.
The edge now [aborts responses](n182-slow-edge-exceeds-six-seconds.md), but only where the wait would be longer than a failover. An earlier abort would stall Shaka Player, which needs 1.3 to 2.2 s for that. [W3](row-w03-edge-loses-most-capacity.md) has the latest runs.
