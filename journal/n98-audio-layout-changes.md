# N98: players ended when a variant gained or lost its audio track

**Found by** independent testers, which are models.

**Symptom.** An RTMP encoder sent its first audio after viewers had joined, or reconnected without audio. hls.js, Shaka Player, video.js and Chromium's player ended with an append error.

**Cause.** Each activation decided the layout afresh, and late audio entered the running variants. Media Source Extensions forbid a change of a rendition's set of tracks.
A reconnect from one audio track to two, or from two to one, changed it too.

**Fix.** The packager keeps each address's audio layout until the broadcast ends. A missing default track joins with silence, as a paused one, and the encoder's audio continues it.
Audio that is declared and late gets the same from the start, so watching viewers hear it. Undeclared audio becomes a separate rendition.

**Still open.** A restarted publisher or a standby does not know the layout, so other audio tracks at that moment still change it. It packages its first parts before a grant
shows it the stream's records. Nothing was tried for that, and `TestNextPublisherKeepsTheTracksOfEachVariant` is the expected failure.

**Cost.** As in any audio pause, the stream is 1 s later and `status` names the track. Removing the audio for good takes an end of the stream. Viewers must join again to hear undeclared late audio.

**Tests.** `TestReconnectionKeepsTheTracksOfEachVariant` and the others in `internal/ingest/packager/audio_layout_test.go`.
