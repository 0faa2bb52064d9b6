# N200: a resumed single-file pull repeated or omitted segments

A defect of the fix of [N178](n178-single-file-pull-restart.md).

**Found by** an independent tester, which is a model.

**Symptom.** After a restart of the publisher, one 503 for the last published segment made a variant publish its whole window again, 9 MSNs above its sibling, with a false report of expiry.
If that segment was in the encoder's first window and expired in the outage, listed segments were omitted without a report. An encoder that restarted in the outage got a false report too.

**Cause.** The search for the published segment took a failed request, or one that took over 1 s, for a mismatch. Without a match it guessed from the published number whether the window had slid.

**Fix.**

- Only entries with the published size are fetched, with a segment's usual timeout. While one of them fails and no other matches, the playlist is retried.
- The window has not slid if fewer bytes precede its first entry than the published segment has. The numbers are then the encoder's, as in any other playlist.
- Otherwise the ranges directly before and after the playlist are compared too. The first finds a segment that has just expired, and the second a cache's previous playlist.

**Cost.** A variant waits while the server fails for its last published segment, at most until that leaves the playlist. Two more requests if no entry matches.

**An older cached playlist.** One that lacked two or more published segments was still taken for a later one, so its window was published again.
The record holds no offset. The pull now searches the file after the playlist's last range for the published size and checksum, with a rolling CRC-32, and ignores the playlist if it finds them.
That replaces the comparison of the one range after the playlist, and changes no stored format. It costs a download of the unlisted end of the file, which is under one segment for a current playlist.
The search ends after 1,024 segments, and finds nothing if the server refuses unlisted ranges. `TestResumedSingleFilePullIgnoresAnOlderCachedPlaylist` covers copies of 1 to 19 s.
With ffmpeg and real processes, a copy of 3 s repeated media before; copies of 3 and 9 s now neither repeat nor omit any.

**The report's count.** It named one expired segment when three were missing, because one MSN stands for any number of expired ranges. For a single file it now says "one or more".
`TestExpiryReportHasARangeOnlyIfTheCountIsKnown` fails without that.

**Test.** `TestResumedSingleFilePullNeitherRepeatsNorOmits` in `internal/ingest/hlspull`; seven of its nine cases fail without the fix. Both of the tester's reproductions pass, and so does that of N178.
