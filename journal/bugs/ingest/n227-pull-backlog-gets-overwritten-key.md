# N227: a pull that caught up across an encoder restart gave earlier segments the later key

**Found by** a model that followed a tester's lead, with the real programs and a scripted HLS server.

**Symptom.** The publisher was down, or the server answered 503, for 6 s. Meanwhile the encoder restarted, listed a discontinuity, and overwrote its key or initialization section.
The four segments before the discontinuity were published with the new file, without a report. An AES-128 key stayed right only if the publisher had kept running.

**Cause.** The pull fetched the file again, when the server had only the new one. It also uploaded both versions under one local name before it listed the backlog.

**Fix.** The pull keeps the files of its last segment, and after a restart takes them from the last record. Unrelayed segments before the next listed discontinuity get those copies, under a local name of their own.

**Cost.** None in requests. One copy of those files for each rendition.

**Test.** `TestBacklogBeforeARestartKeepsItsKeyAndSection` in `internal/ingest/hlspull`. The reproduction passes for keys and sections, for both kinds of outage, and with segments that expire in it.

## Segments for which the pull has no copy

| Case | Fix |
|---|---|
| A new stream's first three segments name one file before and after a discontinuity | The stream starts at that discontinuity |
| A new stream's AES-128 key does not decrypt the newest segment, because the restart is not listed yet | It waits for at most two more playlists, and starts at the discontinuity |
| Segments lie between two missed discontinuities | The pull compares the server's file with its copy. If they are equal, the server keeps its files. Otherwise the segments get the AES-128 key that decrypts them, or are omitted and reported |
| A missed discontinuity has expired, or is not listed yet | The segments get the AES-128 key that decrypts them, or are omitted and reported |

**Failed attempt.** Each rendition first chose its own start. On real processes, subtitles and a clear variant then had a discontinuity sequence number one above that of the encrypted variants, for good.
The renditions now share the decision.

**Cost.** A new AES-128 stream fetches one key and segment of each rendition twice, and starts [up to two segments later](n389-wrapped-key-delays-start-of-pull.md) if its key file is not the raw key. A rendition's start waits up to 500 ms for the others' playlists.
Segments between two discontinuities are omitted even if only one of the two changed their section.

**Tests.** `TestNewStreamPublishesNoSegmentWithALaterKey`, `TestRenditionsThatStartOnBothSidesOfADiscontinuityGetEqualSequenceNumbers` and `TestBacklogGetsNoResourceOfAnotherEncoderProcess`.
On real processes, with a scripted server and real AES-128, five cases served undecryptable segments before, and none after.

## Sections and SAMPLE-AES keys, which no segment confirms

**Fix.** A publisher may resume while a restart is not listed yet. If its last segment is still listed and has the published bytes, and the section differs from the copy, the backlog gets the copy.

**Cost.** A resumed pull fetches its section twice.

**Test.** `TestResumedPullGetsNoSectionOfARestartThatIsNotListed`.

**Failed attempts.** The last three were undone, because each harmed streams that had no wrong section.

| Case | Attempt | Result |
|---|---|---|
| A new stream starts while a restart is not listed yet | Wait for the next playlist before any fetch | If the origin failed during that wait, the first three segments were never published |
| The same | Buffer the uploads of all renditions until the next segment or part is listed, and discard them if that follows a restart | Renditions got [different discontinuity sequence numbers](n351-discarded-start-splits-discontinuity-sequences.md), a [late one stalled the others](n352-late-fmp4-rendition-stalls-running-stream.md), and a [rejected upload cost another its start](n374-rejected-upload-discards-another-rendition.md). One rendition's next segment also confirmed the sections of all (N373) |
| A file without a copy is named on both sides of a missed discontinuity | Omit the earlier segments | [Backlogs whose file had not changed were lost](n353-backlog-with-unchanged-section-is-omitted.md) |
| Segments have expired, the section differs, and no discontinuity is listed | Wait for the next playlist, which has the discontinuity unless that has expired | [The waiting variant became gaps](n354-wait-after-expiry-turns-a-variant-into-gaps.md) |

**Still open.** In the three cases of that table, the segments before the restart get the later encoder process's section or SAMPLE-AES key, without a report. So do those between two restarts in one outage of the pull,
if one of the two discontinuities has expired or is not listed yet. Withholding them would also drop the backlog after a single restart, which looks the same.
ffmpeg 5.1 leaves its section empty until it lists its first segment, so a publisher that resumes in that interval, after segments have expired, drops its backlog instead.
`TestNewStreamGetsNoSectionOfARestartThatIsNotListed` and `TestBacklogGetsNoSectionOfALaterEncoderProcess` are expected to fail.

**Later.** [The run model](../../design/ingest/run-model.md) has ended this, or made it a reported refusal. The text above describes the code before it.
