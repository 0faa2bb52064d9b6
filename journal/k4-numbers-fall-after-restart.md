# K4: numbers fell after a restart with only an outdated disk

**Found by** the project's own analysis ([lease](lease.md#the-first-msn)). An independent tester (a model) then showed it with real processes.

**Symptom.** The cluster restarted with an empty publisher and one origin whose disk was outdated. The newest MSN fell by 7, or by 102 after a broadcast faster than real time.

**Cause.** The numbering continued from the higher of the disk and the clock. Neither covers what followed the disk's last segment if the stream was ahead of the clock.

**Fix.** An unconfirmed head is extrapolated to the present at 50 segments a second, and at most 10,000 segments beyond real time.

**Not fixed.** If no disk and no node knows the stream, only the clock remains. Counting every stream in milliseconds would cover that, but gives every player numbers above 2^31, and was not tried again.

**Cost.** After such a restart the numbers are ahead of the clock, so a later loss of all history makes them fall.

**Test.** `TestNumbersRiseAboveWhatAnOutdatedDiskHasMissed` in `internal/replication/writer`. `TestNumbersRiseAfterTheLossOfAllHistory` is the expected failure for the rest.
