# N74: pictures without a PTS were merged, and valid RTMP messages closed the connection

**Found by** independent testers, which are models.

The H.265 part of N74 has its own entry.

| Symptom | Cause | Fix |
|---|---|---|
| With a PTS on every fifth picture, 125 pictures became 25 samples | A PES packet without a PTS counted as a continuation | One that starts with an access unit delimiter is a picture, timed by interpolation. With reordered pictures that would be wrong, so the track is reported |
| An RTMP data message of 80 kB closed the connection | The limit for commands applied to it | It is reported and ignored |
| So did an aggregate message | It was not implemented | It is split into its messages |

**Cost.** Pictures without a PTS wait for the next one, at most 0.7 s.

**Tests.** `TestPicturesWithoutAPTSAreInterpolatedOrReported` in `internal/ingest/srt`, and `TestAggregateAndLargeDataMessagesChangeNoFrame` in `internal/ingest/rtmp`.
`TestMalformedInputNamesItsCause` expected the large data message to close the connection, and now expects that of a large command.
