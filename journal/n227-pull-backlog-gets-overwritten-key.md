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

**Cost.** A new AES-128 stream fetches one key and segment of each rendition twice, and starts two segments later if its key file is not the raw key. A rendition's start waits up to 500 ms for the others' playlists.
Segments between two discontinuities are omitted even if only one of the two changed their section.

**Tests.** `TestNewStreamPublishesNoSegmentWithALaterKey`, `TestClearRenditionStartsAtTheRestartOfAnEncryptedOne` and `TestBacklogGetsNoResourceOfAnotherEncoderProcess`.
On real processes, with a scripted server and real AES-128, five cases served undecryptable segments before, and none after.

## Sections and SAMPLE-AES keys, which no segment confirms

| Case | Fix |
|---|---|
| A new stream starts while a restart is not listed yet | It buffers the uploads of all renditions until the next segment or part is listed. If that follows a restart, it discards them and starts there |
| That restart has only parts so far | The stream starts at its open segment |
| A publisher resumes while a restart is not listed yet, and its last segment is still listed | If the section differs from the copy and that segment has the published bytes, the backlog gets the copy |
| Segments have expired, the section differs, and no discontinuity is listed | The pull waits for the next playlist, which has the discontinuity unless that has expired |
| A file with a new name is named on both sides of a missed discontinuity | The earlier segments are omitted and reported |

**Failed attempt.** A new stream first waited for the next playlist before it fetched anything. If the origin failed during that wait, its first three segments were never published, which two existing tests showed.

**Cost.** A new stream with such a file starts up to one segment later, and one whose playlist is constant three target durations and 1 s later. A resumed pull fetches its section twice.
The last rule also omits segments whose file was not overwritten.

**Still open.** If the encoder restarts twice in one outage of the pull, and one of the two discontinuities has expired or is not listed yet, the segments between them get another process's section.
Withholding them would also drop the backlog after a single restart, which looks the same. A restart that is listed more than three target durations and 1 s after its file was written outlasts both waits.
`TestBacklogGetsNoSectionOfASecondRestartThatIsNotListed` is expected to fail.

**Tests.** `TestNewStreamGetsNoSectionOfARestartThatIsNotListed` and `unlisted_restart_test.go`. ffmpeg 5.1 leaves its section empty until it lists its first segment, so with it the symptom was a loss:
a publisher that resumed in that interval, after segments had expired, dropped its whole backlog before, and publishes it with the right section now.
