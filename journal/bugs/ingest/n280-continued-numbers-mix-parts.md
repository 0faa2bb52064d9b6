# N280: continued numbers mixed the parts of two processes in one segment

**Found by** an independent tester, which is a model.

**Symptom.** An encoder with parts died within a segment, and the next process continued at that number. It kept the playlist and listed a discontinuity, or started an empty one after a run of one segment. The published segment had the first parts of one process and the last of the other, and no discontinuity followed.

**Cause.** The open segment was continued by its part count alone.

**Fix.** If a listing has the open segment's number first, or after a new discontinuity, and the first part has other bytes than the appended one, it is from a new process. The open segment gets no further part, and a new history starts when that process lists the complete segment.

**Cost.** The new process's first segment is published when it is complete, as after any restart. N293 extended the rule to a process that keeps the playlist and lists no discontinuity, which violates HLS. For byte ranges, that case is N297.

**Test.** `TestRestartAtTheOpenSegmentsNumberMixesNoParts` in `internal/ingest/hlspush`.
