# K7: dates or discontinuities were misaligned after a restart of the publisher

**Found in** the project's own journal ([the starved writer](starved-writer.md), [publisher restart](publisher-restart.md)), and reproduced on virtual time.

**Symptom.** After an outage of over 16 segments, undated audio was 0.64 s off its video.

**Cause.** With that many unlisted entries, or irregular durations, only the time of arrival locates a rendition. The playlists that showed it had waited in the listen backlog.

**Fix.** In that case the rendition waits until it and its reference have each listed a segment after the backlog. Only the long outage has a test; irregular durations take the same path.

**Cost.** Such a rendition resumes up to one segment and 0.25 s later. Its position is still only as exact as the encoder's upload times.

**Still open.** After a lost batch of subtitles, and in a variant that trails by two segments or more, the discontinuity comes at the hole, earlier than in the other renditions. A record may
continue an earlier epoch without one only if it directly follows the head. An earlier attempt filled the hole with gaps, which an existing test forbids, and dropping the trailing media would lose accepted uploads.
Nothing further was built.

**Tests.** `TestBackloggedPlaylistsKeepTheDatesAlignedAfterALongOutage`, and the expected failure `TestSubtitlesAfterALostBatchShareTheDiscontinuityOfARestart`, in `internal/ingest/hlspush`.
