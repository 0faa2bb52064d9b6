# N120: the second of two HLS encoders took over with the wrong section, or not at all

**Found by** independent testers, which are models.

**Symptom.** After 14 to 20 s of overlap, the first stopped. Nothing was published in 3 of 11 runs, and two earlier runs had the wrong section.

**Causes,** from seeded schedules of two encoders on virtual time:

- A playlist of the second encoder that arrived before its segment looked like a delayed one of the first. Its segment then started a third process, which had no files.
- The first encoder's file was written back over the second's, so a rendition that paired later got the wrong one. Keys were swapped in the same way.
- Rejected segments stayed stored under names that the other encoder reached later.
- A restarted publisher gave its stored files to whichever encoder it heard first.

**Fix.** A playlist that does not advance the current process is first compared with the superseded ones. The store keeps the last upload, each process keeps its own file, and only the snapshot selects one.
Rejected segments are removed. The snapshot also holds the second encoder's numbers, its multivariant playlist and the paths that both use. After a restart, an encoder that may be the second gets none of those files.

**Failed attempt.** Treating the encoder that a restarted publisher hears second as a restart cost two discontinuities, and could leave two renditions with different encoders. It is now rejected at once.

**Cost.** After a restart of the publisher, the second encoder must restart before it can take over, if its files differ. So must the first, if the numbers do not tell them apart: they are
within two of each other, or stood still for about as long as they differ. The snapshot has a new optional field, `standby`.

**Tests.** `TestSecondEncoderTakesOverWithItsOwnFiles` and `TestRestartedPublisherGivesNeitherEncoderTheFilesOfTheOther` in `internal/ingest/hlspush`, with equal, partly equal and different playlist names.
The reproduction with ffmpeg passed at three phases, and with SIGKILL.
