# K4: numbers fell after a restart with only an outdated disk

**Found by** the project's own analysis ([lease](lease.md#the-first-msn)). An independent tester (a model) then showed it with real processes.

**Symptom.** The cluster restarted with an empty publisher and one origin whose disk was outdated. The newest MSN fell by 7, or by 102 after a broadcast faster than real time.

**Cause.** The numbering continued from the higher of the disk and the clock. Neither covers what followed the disk's last segment if the stream was ahead of the clock.

**Fix.** An unconfirmed head is extrapolated to the present at 50 segments a second, and at most 10,000 segments beyond real time.

A restarted relay that had fetched the stream from such a disk also confirmed it. A relay now tells for how long it has held the stream, and confirms only if that began before the origin's restart.

**Open: two outdated disks confirm each other.** A fix that let no restarted origin confirm the other was undone. It made the numbers jump by about 600 after every power cut in which the last writer did not claim first,
and the playlists then began again. In the long promise check with seed 27004, viewers missed a saved segment at two such jumps. A power cut is far likelier than two disks that both return outdated.

**Open: the loss of all history.** If no disk and no node knows the stream, the first MSN can depend only on the clock and the new encoder. No such value exceeds every broadcast that was pushed faster than real time.
The other triggers are a trade-off: short segments followed by long ones, and numbers that an earlier restart with one origin has moved ahead of the clock. Counting every stream in milliseconds
would cover them, but was tried, and stalls GStreamer at a switch ([lease](lease.md#the-first-msn)).

**Open: a replaced writer's spool.** It confirms an origin's disk that has missed the takeover too. The numbers then fall if the whole cluster restarts without the other origin, although that origin's disk has them.
Letting no spool confirm would fix it, and make the numbers jump after every restart of a whole cluster. That was not tried, for lack of time.

**Cost.** The numbers jump after a restart of the whole cluster with only one origin, if the last writer does not claim first, even if the disk was current. They are then ahead of the clock, so a later loss of all history makes them fall.

**Tests.** `TestNumbersRiseAboveWhatAnOutdatedDiskHasMissed` in `internal/replication/writer`; `TestOnlyARelayThatHeldTheStreamBeforeTheRestartConfirmsADisk` in
`internal/replication/replica`. `TestOutdatedDisksDoNotConfirmEachOther`, `TestNumbersRiseAfterTheLossOfAllHistory` and `TestReplacedWritersSpoolConfirmsNoOutdatedDisk` are the expected failures for the rest.
