# N84: a month of audience history inflated an origin's memory and writes

**Found by** an independent tester, which is a model.

**Symptom.** With 30 days of figures for 50 streams, an origin used 355 to 374 MB instead of 37, and wrote 4.9 MB/s to the disk of its segments.

**Cause.** Every 10 s it copied, encoded and rewrote the history of all streams, and every minute it fetched all of the other origin's.

**Fix.** Figures merge by maximum, so any part of them is valid by itself.

- `figures.json` holds only the points and counters that have changed. `history/STREAM.json` holds the rest, and is rewritten after 30 minutes of changes.
- The periodic copy covers five minutes. After a start or a longer interruption, an origin fetches the histories one stream at a time.
- Files are decoded one stream at a time.

A first attempt still peaked at 154 MB, because it copied all unsaved points before it divided the old file.

The same case now peaks at 112 MB. Its 40 s include the one division of the old file, 57 MB, which accounts for the remaining 1.44 MB/s.

**What remains.** The history stays in memory, which the page on sizing now states.

**Format.** Both kinds of file have the old format. An older `figures.json` is read as one large change, and divided at the first save. An older release that
is started afterwards does not read `history/`. An older origin answers the shorter copy with everything, as before.

**Tests.** `TestReleasedHistoryIsKeptAndCopiedButNotRewrittenWithEachChange` in `internal/node`, and `TestChecksummedMapIsReadWholeOrNotAtAll` in `internal/diskstore`.

**Upgrade.** A live upgrade from ea79850 of seven nodes in four tiers, edges first, was checked at five stages with a JWT stream. The number of sessions stayed exact.
