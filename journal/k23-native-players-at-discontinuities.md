# K23: native players freeze at a discontinuity, or end after a pause

**Found by** the project's own player tests. **Open.**

GStreamer with pushed fMP4 still freezes when the encoder restarts its timestamps: 14.9 s of 16 s. ffmpeg with separate audio did not freeze in the one run of that case.
Chromium's end after a pause ([chromium-resume](chromium-resume.md)) was not run again. No fix was tried. A relay may not change a pushed segment's bytes, and so not its timestamps.

**Test.** `TestGStreamerContinuesWhenPushedTimestampsRestart` in `test/players`, expected to fail. The long `TestChromiumResumesAtEveryPhase` covers the pause.
