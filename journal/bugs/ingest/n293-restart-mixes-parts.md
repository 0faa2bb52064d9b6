# N293: a restart within a segment still mixed or repeated parts

**Found by** a seeded model of one encoder, which a fixer (a model) wrote after a tester (also a model) had seen untraced wrong answers. The same uploads showed it on real processes.

**Symptom.** A process continued at the open segment's number. The segment had parts of both processes, and the new one's segment was lost without a report, or its first parts were published twice. This needed a listed part without a body, a lost first part, a second restart, `EXT-X-ENDLIST`, or a playlist without a discontinuity. With wrapping names, a dead process's unlisted parts entered a later segment.

**Cause.** N280 recognized the new process only by a playlist with a complete segment that arrived after its first part, and after the rules for two encoders. Any stored file of a part's name was appended.

**Fix.** No part is appended that follows a replacement of the first part, that a failed upload has superseded, or that precedes the process. A part that begins over a part duration after the last playlist waits for the next one. A replaced first file shows a restart without a discontinuity too, and a declared restart starts no tie. After `EXT-X-ENDLIST`, the parts behind a new discontinuity wait for their segment.

**Cost.** The new process's first segment is published when it is complete. The rule does not cover byte ranges (N297).

**Test.** `TestRestartMixesAndRepeatsNoParts` and `TestRestartWithoutADiscontinuityTagMixesNoParts` in `internal/ingest/hlspush`. The second ran only on virtual time.
