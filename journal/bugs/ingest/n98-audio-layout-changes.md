# N98: players ended when a variant gained or lost its audio track

**Found by** independent testers, which are models.

**Symptom.** An RTMP encoder sent its first audio after viewers had joined, or reconnected without audio. hls.js, Shaka Player, video.js and Chromium's player ended with an append error.

**Cause.** Each activation decided the layout afresh, and late audio entered the running variants. Media Source Extensions forbid a change of a rendition's set of tracks.
A reconnect from one audio track to two, or from two to one, changed it too. So did a standby or a restarted publisher whose encoder had other audio tracks.

**Fix.** The packager keeps each address's audio layout until the broadcast ends. A missing default track joins with silence, as a paused one, and the encoder's audio continues it.
Audio that is declared and late gets the same from the start, so watching viewers hear it. Undeclared audio becomes a separate rendition.

A publisher packages before a grant shows it the stream's records. At each new epoch it therefore reads the layouts from the heads' initialization sections. If its own differs, it discards
and reports its backlog, and packages again from the next keyframe.

**Cost.** As in any audio pause, the stream is 1 s later and `status` names the track. Removing the audio for good takes an end of the stream. Viewers must join again to hear undeclared late audio.
Only a takeover with another layout is slower. With ffmpeg and 1 s keyframes, one run each, the edge listed the standby's first whole segment after 1.3 s (with added audio) and 2.1 s (without audio) instead of 0.3 s,
and a restarted publisher's after 3.5 and 4.5 s instead of 1.6 s. Every segment kept its number of tracks. No browser was run across publishers.

**Tests.** `TestReconnectionKeepsTheTracksOfEachVariant`, `TestNextPublisherKeepsTheTracksOfEachVariant` and the others in `internal/ingest/packager/audio_layout_test.go`.
