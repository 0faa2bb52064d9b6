# K4: numbers fell after a restart with only an outdated disk

**Found by** the project's own analysis ([lease](../../design/storage/lease.md#the-first-msn)). An independent tester (a model) then showed it with real processes.

**Symptom.** The cluster restarted with an empty publisher and one origin whose disk was outdated. The newest MSN fell by 7, or by 102 after a broadcast faster than real time.

**Cause.** The numbering continued from the higher of the disk and the clock. Neither covers what followed the disk's last segment if the stream was ahead of the clock.

**Fix.** An unconfirmed head is extrapolated to the present at 50 segments a second, and at most 10,000 segments beyond real time.

A restarted relay that had fetched the stream from such a disk also confirmed it. A relay now tells for how long it has held the stream, and confirms only if that began before the origin's restart.

**Two outdated disks, or one and a replaced writer's spool.** These confirm each other. A fix that let no restarted origin confirm the other was undone. It made the numbers jump by about 600 after every power cut in which the last writer
did not claim first, and the playlists then began again. In the long promise check with seed 27004, viewers missed a saved segment at two such jumps.

They now confirm each other only for 10 minutes after their newest segment. Later the numbering starts from the clock, without the extrapolation, so it does not get ahead of the clock. Grants and consents have the optional
field `restored` for that, which earlier releases ignore. With real processes, both origins got back copies of their disks from 10 minutes before, and in another run one origin did, beside the replaced writer's spool.
The newest MSN fell by 605 and 606 before the fix, and rose by 15 and 14 after it. A plain power cut of 5 s in the same runs continued without a jump.

**Open, and no fix is possible: the same within those 10 minutes.** Let the site of the writer and one origin lose power, the standby continue for a minute on the other site, and then that one fail too. If the first site returns alone,
its disks and clock equal those after one power cut of the whole cluster. The same holds for two origins that get back recent snapshots. Whatever the writer does in one history, it does in the other. It can continue, which reuses numbers in the first.
It can jump, which makes waiting viewers skip saved segments in the second, as the undone fix did. Or it can wait for a disk that may never return. A power cut is by far the likeliest.

**Open: the loss of all history.** If no disk and no node knows the stream, the first MSN can depend only on the clock and the new encoder. No such value exceeds every broadcast that was pushed faster than real time.
The other triggers are a trade-off: short segments followed by long ones, and numbers that an earlier restart with one origin has moved ahead of the clock. Counting every stream in milliseconds
would cover them, but was tried, and stalls GStreamer at a switch ([lease](../../design/storage/lease.md#the-first-msn)).

**Cost.** The numbers jump after a restart of the whole cluster with only one origin, if the last writer does not claim first, even if the disk was current. They are then ahead of the clock, so a later loss of all history makes them fall.
A viewer who waits through an outage of the whole cluster of over 10 minutes gets a playlist that starts again.

**Tests.** `TestNumbersRiseAboveWhatAnOutdatedDiskHasMissed` and `TestNumberingAfterOldDisksStartsFromTheClock` in `internal/replication/writer`; `TestOnlyARelayThatHeldTheStreamBeforeTheRestartConfirmsADisk` and `TestGrantIsRestoredUnlessANodeHasRunThroughout` in
`internal/replication/replica`. `TestOutdatedDisksDoNotConfirmEachOther`, `TestNumbersRiseAfterTheLossOfAllHistory` and `TestReplacedWritersSpoolConfirmsNoOutdatedDisk` are the expected failures for the rest.
