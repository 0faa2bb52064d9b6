# Lead: the player froze for good in Firefox after an edge crash

It was a bug of the player, and is fixed as [N223](n223-player-freezes-when-browser-reports-offline.md).
