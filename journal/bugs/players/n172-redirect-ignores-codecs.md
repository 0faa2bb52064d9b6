# N172: the redirect from a stopped variant ignored CODECS

**Found by** an independent tester, which is a model.

**Symptom.** In a ladder with H.264 and H.265, the encoder of the highest H.264 variant stopped. ffmpeg was redirected to H.265 and decoded no more frames, with status 200.

**Cause.** The choice of a replacement, and of the variant below a refused one, compared only the presence of video and of an audio group.

**Fix.** No redirect leads to a rendition whose declared video or audio codec differs. Profiles, levels and aliases such as `avc1` and `avc3` do not count, and an undeclared codec matches any.
The codecs of a separate audio group apply to its members, and not to the video. A player that can switch by itself still gets 410 while any variant has media.

**Cost.** If only other codecs remain, ffmpeg, mpv, GStreamer and Chromium's player get the gaps. An encoder that restarts with other names and another codec gives its viewers 410.

**Tests.** `TestRedirectKeepsTheCodecs`, `TestRenameKeepsTheCodecs` and `TestCodecOfAnAudioGroupDoesNotRestrictTheVideo` in `internal/delivery`.
