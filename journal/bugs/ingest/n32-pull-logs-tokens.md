# N32: a pull logged the origin's tokens

**Found by** independent testers, which are models. The token in a path was a lead from their reading of the code, and reproduced. The RTMP half of N32 has its own entry.

**Symptom.** For `100%-5.ts?token=T`, the log and the request had `100%25-5.ts%3Ftoken=T`. A malformed `Location` was logged with its query. A failed pull from a segrelay
edge logged the session token, which is a path element.

**Cause.** Redaction removed only what had been parsed as a query or as user information. `resolveURI` put a URI that it could not parse into the path, and the errors of
`net/http` and of the playlist parser quote their input.

**Fix.** `resolveURI` escapes the stray percent sign and keeps the query a query, and also resolves `Location`. Reports keep only the last two path elements, which name the
rendition in public anyway. `reportError`, through which every report passes, removes quoted queries.

**Cost.** A report no longer shows the directories above the last one.

**Test.** `TestReportsOmitTokens` in `internal/ingest/hlspull`.
