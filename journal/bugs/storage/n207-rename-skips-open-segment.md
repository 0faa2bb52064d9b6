# N207: a change of names within a segment of parts skipped that segment

**Found by** independent testers, which are models.

**Symptom.** An HLS encoder with parts stopped within a segment and restarted with other playlist names. Viewers of whole segments were redirected past that segment's MSN, and GStreamer ended with 410.

**Cause.** Only a rendition's next record closed its open segment. For the old name that is its first gap, seconds after the edges have begun to redirect.

**Fix.** The start of a period closes the open segment of each track that has left the ladder, with an empty last part, which the writer omits.

**Rejected.** An immediate gap would close it too, but takes an MSN that the track needs if it is only reconnecting.

**Cost.** Further parts of that segment are reported instead of published.

**Test.** `TestRenameClosesTheOpenSegmentOfTheOldName` in `internal/publisher/sequencer`. The tester's script, with real GStreamer, passes.
