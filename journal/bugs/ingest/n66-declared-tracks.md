# N66: the layout ignored tracks that the PMT or the moov box declared

**Found by** independent testers, which are models.

**Symptoms.** At an SRT reconnect whose second audio track started 2 s late, the rendition `audio` was withdrawn for good. fMP4 with one track in each fragment started as an audio-only stream.

**Cause.** A track existed only from its first frame, so the probe did not wait for it.

**Fix.** A PMT, a `moov` box or an RTMP sequence header creates the track. The probe waits for its first frame until 3 s after the connection's first sample, and a connection that closes
meanwhile is still published. A track that stays away is a standing problem. [N98](n98-audio-layout-changes.md) covers tracks that come later still.

**Cost.** A connection that declares a track and never sends it starts up to 2 s later, and fails `status --check`.

**Tests.** The three `TestDeclared…` tests in `internal/ingest/packager`.
