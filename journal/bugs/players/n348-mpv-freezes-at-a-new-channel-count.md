# N348: mpv freezes when multiplexed AAC changes from stereo to 5.1

**Found by** an independent tester, which is a model. **Open.**

**Symptom.** An RTMP encoder reconnected with six channels, or an SRT feed changed its layout. mpv logged "Error decoding audio" and stayed frozen, and ffmpeg kept only the video. GStreamer, video.js and Chromium's player continued.

**Cause,** inferred. As in [N310](n310-mpv-freezes-at-a-new-sample-rate.md), libavformat 5.1 ignores a second initialization section, and fMP4 has no ADTS headers that would describe the change.

**No fix was tried.** The packager does not transcode. The manual asks for one channel layout.

**Test.** `TestMPVContinuesWhenTheChannelCountOfMultiplexedAudioChanges` in `test/players`, expected to fail. It excuses a freeze only with that message.
