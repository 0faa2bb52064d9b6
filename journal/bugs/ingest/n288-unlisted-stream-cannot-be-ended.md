# N288: a stream that was removed from `allowed_streams` could not be ended

**Found by** an independent tester, which is a model.

**Symptom.** A reload removed a live stream from `ingest.allowed_streams`. `stream end` got 403, its playlists never ended, and `status --check` failed for an hour.

**Cause.** The operator's actions had the authorization of an upload, which includes that list.

**Fix.** The end of a stream does not consult the list. It still needs the stream's token where tokens are required, so the stream's entry must stay in the file until then. Uploads and takeovers are refused as before.

**Cost.** The end of an unknown stream that is not listed gets 409 instead of 403.

**Test.** `TestStreamThatIsNoLongerAllowedCanBeEnded` in `internal/publisher`. The tester's reproduction passes.
