# N31: a revoked ingest token still changed the stream

**Found by** an independent tester, which is a model.

**Symptom.** An fMP4 connection that sent only cues stayed open after its token was removed, and inserted ad breaks. A chunked upload of
`master.m3u8` that began before the reload replaced the ladder 10 s after it.

**Cause.** A connection repeated its authorization only when it delivered a frame, and an upload never did.

**Fix.** Every connection and upload registers its check in one table, and the reload repeats all checks. A failed check cancels that client's
context, which closes an RTMP or SRT connection and interrupts an HTTP body, also if the client is silent. Frames, cues and tracks
that were already received are discarded. Each revocation is listed under `problems`.

**Cost.** One more token check for each upload. A revoked RTMP encoder sees a closed connection instead of an error message, and gets the message when it reconnects.

**Test.** `TestReloadClosesSilentConnectionsAndUploadsWithRevokedCredentials` in `internal/publisher`.
