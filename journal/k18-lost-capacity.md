# K18: viewers stall when an edge loses 75% of its CPU or link, and a 410 ends ffmpeg and mpv

**Mostly open.** It comes from [slow-edge](slow-edge.md).

**Fixed in part.** A late edge chose its newest sessions for a step-down whatever their player. ffmpeg and mpv cannot switch, so they now follow all other viewers.
`TestPlayerThatCannotSwitchStepsDownLast` in `internal/delivery` shows that. They still get 410 if the others do not suffice, because everybody would stall otherwise.
The cost is that older viewers move or step down in their place.

**Open.** The edge has promised a burst before it can know of the loss. At 70% full and a quarter of the speed, that burst takes 2.8 s, and a player's buffer has 2 s to spare.
[slow-edge](slow-edge.md#options-that-lost) lists what was tried. No further attempt was made. `TestSuddenLossOfMostCapacityStallsNobody` in `internal/session` shows it.

`TestViewersLeaveASlowEdgeDuringASurge` again has the cases in which the other edges fill with the slow one, as `BusyCPU`, marked as failing now and then. They were not run.
Three slow edges among eight wait 1.6 s before they move anybody, because they take that for a slowdown of all edges. `TestSlowMachineOfASmallNetworkMovesSessionsAtOnce` in `internal/routing` restores that case.
