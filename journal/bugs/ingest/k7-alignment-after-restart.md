# K7: dates or discontinuities were misaligned after a restart of the publisher

**Found in** the project's own journal ([the starved writer](../../design/players/starved-writer.md), [publisher restart](../../design/storage/publisher-restart.md)), and reproduced on virtual time.

**Symptom.** After an outage of over 16 segments, undated audio was 0.64 s off its video.

**Cause.** With that many unlisted entries, or irregular durations, only the time of arrival locates a rendition. The playlists that showed it had waited in the listen backlog.

**Fix.** In that case the rendition waits until it and its reference have each listed a segment after the backlog. Only the long outage has a test; irregular durations take the same path.

**Cost.** Such a rendition resumes up to one segment and 0.25 s later. Its position is still only as exact as the encoder's upload times.

## Early discontinuities

After a lost batch of subtitles, and in a rendition that trailed by two segments or more, the discontinuity came earlier than in the other renditions. Only subtitles that directly followed their head could continue its period.

**Fix.** Subtitles, and trailing variants and audio, continue their head's period until the others resume. Up to ten lost segments of subtitles or video become gaps, as they do while the publisher runs.
The leading variants get gaps for the numbers that only a trailing one supplies.

**Failed attempts.** Unlisted segments first got the head's duration, which put the dates of uneven subtitles 0.53 s off, and then their share of the dates' interval, which was 0.10 s off after a takeover.
`TestGeneratedEncodersLoseNothing` found both. They now get the head's duration only if the dates confirm it.

**Changed test.** `TestUnequalRenditionsSurviveAFault` forbade every gap, and so required the early discontinuity. It now expects exactly one gap for each subtitle segment that is missing before the discontinuity, and none elsewhere.

**What remains, by necessity.** A hole in a playlist needs a gap or a discontinuity. The discontinuity therefore stays at the hole in trailing audio, where players stall at a gap, and where the hole's durations are unknown
or it exceeds ten segments. A trailing rendition with parts keeps it too, because a node may have closed its own copy of the head.
The other renditions have already published the media at that position, so they cannot follow. Dropping the trailing media up to their discontinuity would lose it.

**Tests.** `TestBackloggedPlaylistsKeepTheDatesAlignedAfterALongOutage`, `TestSubtitlesAfterALostBatchShareTheDiscontinuityOfARestart` and `TestTrailingRenditionSharesTheDiscontinuityOfARestart`, in `internal/ingest/hlspush`.
`TestTrailingAudioWithAHoleSharesTheDiscontinuityOfARestart` is the expected failure for the rest.
