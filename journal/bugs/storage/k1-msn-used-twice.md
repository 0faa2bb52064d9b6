# K1: one MSN named two segments when every holder was unreachable

**Found by** the project's own analysis ([listed numbers](../../design/storage/listed-numbers.md#what-remains)). An independent tester (a model) then showed it with real processes.

**Symptom.** One origin missed a segment. The writer crashed, and the origin, shield and edge that held the segment were paused. The standby gave its MSN to another segment.

**Cause.** The survey before a grant logged the nodes that did not answer, and then continued as if they held nothing.

**Fix.** A record can be unknown and listed only if an origin and a node of every tier below it have failed. The grant then skips one playlist length of MSNs, and at least 10 s of them.
The writer leaves a hole and closes no open segment, and the granting origin moves over the hole at once. Nothing is skipped if the previous writer had said that it sent the other origin nothing more,
if the claimant reaches that origin and it has not restarted, if the stream had ended, or if the claimant's own spool has the whole segments.

The first fix skipped only if the other origin did not answer. An origin that had restarted without its newest record answered, and the MSN was used again: 11 of 40 simulated schedules forked.
The grant now skips whenever the survey was needed and a node of the last tier did not answer.

| Rejected by reading | Why |
|---|---|
| Wait for the unreachable nodes | It stops the stream |
| Fill the skipped MSNs with gaps | One MSN is then a segment on one edge and a gap on another |
| Skip so far that the sides of a split network never meet | A viewer who changes to the lower side would then wait until the network heals |
| Merge the skipped MSNs into the origin's progress | An isolated origin whose grant nobody received would make the stream jump when it returns |

**Cost.** In that combination of failures, viewers skip numbers, though no media, even if the failed nodes held nothing new. The playlist starts again with one segment, and the older ones stay fetchable.
An origin that is cut off together with the standby and some relays skips too, so all viewers jump when such a split heals ([N133](n133-healed-site-replays-outage.md)).
Grants have the optional field `skipped`, which only a publisher that [knows it](n140-old-standby-ignores-skip.md) gets.

**Not fixable: a lasting split.** If both sides have an origin, a publisher and relays, neither can tell that the other runs, so both must go on numbering. They meet after the skipped range, and no numbering gives a viewer
who changes sides increasing numbers in both directions. Each file name still has one body.

**Test.** `TestUnreachablePathSchedules` in `test/simulation`, with and without parts, has the old behaviour as a planted fault. `TestRestartedPathSchedules` covers the restarted origin. `TestSkippedMSNsGetNoGaps` covers the sequencer. The tester's reproduction passes.
