# N97: default Shaka Player stopped within seconds on a packaged stream with one audio track

**Found by** independent testers, which are models.

**Symptom.** With noise or speech, 9 of 9 players ended with error 3000. The tests' sine tone never showed it.

**Cause.** Shaka Player 5.3.8 looks for captions in every track of a fragment. It reads the first audio bytes as a NAL unit, and throws if the fifth has the type of an SEI unit.

**Fix.** Such a frame gets a leading `data_stream_element` of five bytes, which decoders ignore. ffmpeg decodes the same samples. A separate audio rendition was rejected, because it would
change every such stream's playlists. The promise check ignores exactly this prefix when it compares frames.

**Cost.** Five bytes in a few percent of the parts, whose first audio frame is then no longer byte for byte the encoder's.

**Test.** `TestFirstMultiplexedAudioFrameNeverResemblesAnSEIUnit` in `internal/ingest/packager`.
