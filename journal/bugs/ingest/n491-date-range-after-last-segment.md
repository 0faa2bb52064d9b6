# N491: a date range that follows the last segment is lost

**Open. Found by** reading the model of [date ranges](../../design/ingest/date-ranges.md).

A tag travels in the next segment's record. If the encoder first lists it together with `EXT-X-ENDLIST` and no new segment, as it may a post-roll or a
last return cue, no record follows but the end, which no playlist renders. Nothing reports the loss. `TestDateRangeThatFollowsTheLastSegmentIsPublished` shows it.

A fix needs tags in the end record, and a renderer that writes them before `EXT-X-ENDLIST`. Until then, list the tag at least one segment before the end.
