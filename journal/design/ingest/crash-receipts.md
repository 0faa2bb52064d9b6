# Uploads that a crash loses

> Write an upload's name before answering, without fsync. A crash reports what it lost; a power cut may not.

## Problem

A complete upload to the active publisher is published or reported. A crash broke that for everything that had got 200 and was not in the spool:
a body without its playlist entry, a pair that waits up to 3 s for other renditions, and a record that waits for the disk.

## Options

The rejected ones were judged on paper.

| Option | Verdict |
|---|---|
| Answer the upload that completes a pair only once it is spooled | The body has had its 200 by then. An encoder that uploads one file at a time would also wait 3 s for a rendition that it cannot send meanwhile. |
| After the restart, report what the playlist lists and nobody holds | ffmpeg lists five entries, and a restarted encoder none. It cannot tell a lost upload from one that was refused or published. |
| Write every body to disk before the answer | Twice the writes and a second recovery path, for segments that are stale when the process is back. |
| Write the names before the answer, with fsync | 800 more fsyncs a second for 200 streams of four renditions. It adds only the names after a power cut. |
| Write the names before the answer, without fsync | Chosen. The page cache outlives the process. |

The file holds the present state and is no log, so the many paths that publish, report or discard media need no hook. It may still name
a segment that has been spooled since. The next process recognises that one by the start of its upload, which is the record's `ingested_at`.

Publication never waits for the file. A blocked write delays responses once, by 200 ms. `TestCrashReportsEveryAnsweredUploadThatItLoses`
kills a real publisher with an unlisted body, a waiting pair and spooled segments.
