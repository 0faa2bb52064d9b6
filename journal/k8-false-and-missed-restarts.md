# K8: delayed uploads were taken for an encoder restart, or a restart was missed

**Found in** the project's own journal ([encoder restart](encoder-restart.md), [the starved writer](starved-writer.md), [stale pull](stale-pull.md)). An independent tester, which is a model,
got segments in the order 2, 3, 0, 1, 4, and saw false restarts with repeated parts. On virtual time, 68 of 100 seeds with parts repeated after 0.3 s failed; delays alone did not.

**Cause.** Overtaken first uploads look like a new process. A repeated first part was compared with its whole segment, and so counted as changed. Two repeated bodies and a stale playlist counted as a restart.

**Fix.** A listing at most 10 s behind, which precedes the first one seen and brings only first uploads, starts a run only after 1.75 target durations without progress. A first part has its own checksum.
Equal bytes after which the playlist has advanced are a retry.

**Failed attempts.** Deferring the restart let a rendition without a history join the old run, which `TestRandomFaultsKeepTheInvariants` found; it now waits too. Measuring the 10 s on the clock
missed the restart of an encoder that is faster than real time, which `TestHoursOfDriftingMediaLoseNothing` found; they are media time now.

**Cost.** The restart of an encoder that is under 10 s old, and whose start the publisher missed, is noticed up to 0.75 target durations later.

**Still open.** A process that lists one segment, followed by one that starts at the next number, sends the uploads of one healthy encoder. The cases of a pulled origin were not tried, for lack of time.

**Tests.** `TestOvertakenFirstUploadsAreNotARestart`, `TestDelayedAndRepeatedPartsAreNotARestart`, and the expected failure `TestRestartThatContinuesThePlaylistGetsADiscontinuity`, in `internal/ingest/hlspush`.
