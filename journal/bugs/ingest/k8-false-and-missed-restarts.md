# K8: delayed uploads were taken for an encoder restart, or a restart was missed

**Found in** the project's own journal ([encoder restart](../../design/ingest/encoder-restart.md), [the starved writer](../../design/players/starved-writer.md), [stale pull](../../design/ingest/stale-pull.md)). An independent tester, which is a model,
got segments in the order 2, 3, 0, 1, 4, and saw false restarts with repeated parts. On virtual time, 68 of 100 seeds with parts repeated after 0.3 s failed; delays alone did not.

**Cause.** Overtaken first uploads look like a new process. A repeated first part was compared with its whole segment, and so counted as changed. Two repeated bodies and a stale playlist counted as a restart.

**Fix.** A listing at most 10 s behind, which precedes the first one seen and brings only first uploads, starts a run only after 1.75 target durations without progress. A first part has its own checksum.
Equal bytes after which the playlist has advanced are a retry.

**Failed attempts.** Deferring the restart let a rendition without a history join the old run, which `TestRandomFaultsKeepTheInvariants` found; it now waits too. Measuring the 10 s on the clock
missed the restart of an encoder that is faster than real time, which `TestHoursOfDriftingMediaLoseNothing` found; they are media time now.

**Cost.** The restart of an encoder that is under 10 s old, and whose start the publisher missed, is noticed up to 0.75 target durations later.

## A restart at the next number

A process that lists one segment, followed by one that starts at the next number, sends the uploads of an encoder whose playlist has one entry. Their next playlists differ, so the second segment now waits for that,
at most 1.5 durations, unless its date continues the first. That delays one segment of an encoder whose playlist has one entry. If the second process also stops after one segment, every request equals that encoder's,
so no rule can tell them apart.

## A pulled origin

| Case | Before | Fix |
|---|---|---|
| A restart within the first three segments, or during an outage of the origin | No discontinuity, and the old section | A short playlist that goes back, and the first playlist after a pause, are checked by the bytes of a relayed segment |
| A restart to numbers from before the pull began | A stall until it reached the first relayed number | A playlist that is behind and advances is a restart |
| A cache returns one of the first two playlists, or one over 30 segments old | A restart, and repeated media | A playlist that is behind and stands still is a copy |
| ffmpeg's `single_file`, whose `EXT-X-MEDIA-SEQUENCE` stays 0 | The pull stopped once the window slid | Segments are numbered by their byte ranges |

With ffmpeg behind nginx, four restarts of a single-file origin gave three discontinuities before, and four after.

**Cost.** One more request after each pause of an undated origin. A restart that neither bytes nor dates prove is noticed one segment later, and loses none.

**Limits.** An undated encoder whose constant input repeats its bytes, and whose first two playlists the pull has missed, sends what a trailing backup origin sends. It is ignored for up to 30 segments.

**A later review of the pull's case** found no safe rule, and built none. Such an encoder differs from a backup origin that trails by the same count in no request or response. Following both at once would publish up to 30 segments
twice after every change to a trailing backup, whereas the wait repeats nothing. `Last-Modified` does not tell them apart, because a trailing backup writes its files later too.

**Tests.** `TestOvertakenFirstUploadsAreNotARestart`, `TestDelayedAndRepeatedPartsAreNotARestart`, `TestRestartThatContinuesThePlaylistGetsADiscontinuity` and `TestPlaylistWithOneEntryGetsNoDiscontinuity` in `internal/ingest/hlspush`;
`TestPullTellsRestartsFromOldCopies` in `internal/ingest/hlspull`.
The two cases that no rule can decide are the expected failures `TestTwoProcessesWithOneSegmentEachGetADiscontinuity` and `TestUnseenRestartThatRepeatsItsBytesIsReported` in those packages.

**Later.** [The run model](../../design/ingest/run-model.md) has narrowed this. The text above describes the code before it.
