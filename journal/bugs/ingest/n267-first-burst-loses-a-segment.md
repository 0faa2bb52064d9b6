# N267: a restarted encoder's first burst lost a segment

**Found by** an independent tester, which is a model.

**Symptom.** A restarted ffmpeg sent its first three segments at once, and one variant had a reported gap for an uploaded segment.

**Cause.** A body that overtook the first body and the first playlist counted as the old process's.

**Fix.** It counts as the new one's if it began within 0.1 s of the first body and after the old process's last playlist, and is not the old process's next number.

**Cost.** None.

**Test.** `TestBodyThatOvertakesTheFirstOfARestartIsPublished` in `internal/ingest/hlspush`.
