# N227: a pull that caught up across an encoder restart gave earlier segments the later key

**Found by** a model that followed a tester's lead, with the real programs and a scripted HLS server.

**Symptom.** The publisher was down, or the server answered 503, for 6 s. Meanwhile the encoder restarted, listed a discontinuity, and overwrote its key or initialization section.
The four segments before the discontinuity were published with the new file, without a report. An AES-128 key stayed right only if the publisher had kept running.

**Cause.** The pull fetched the file again, when the server had only the new one. It also uploaded both versions under one local name before it listed the backlog.

**Fix.** The pull keeps the files of its last segment, and after a restart takes them from the last record. Unrelayed segments before the next listed discontinuity get those copies, under a local name of their own.

**Cost.** None in requests. One copy of those files for each rendition.

**Still open.** The pull has no copy for a new stream's first three segments, or for segments between two discontinuities that it both missed. They get the server's present file, as a player of that server does.
The right file cannot be obtained, and nothing shows that the server overwrote it. Omitting such segments would drop good media of every server that keeps its files, and was not tried.
`TestNewStreamPublishesNoSegmentWithALaterKey` shows the first case, and is expected to fail.

**Test.** `TestBacklogBeforeARestartKeepsItsKeyAndSection` in `internal/ingest/hlspull`. The reproduction passes for keys and sections, for both kinds of outage, and with segments that expire in it.
