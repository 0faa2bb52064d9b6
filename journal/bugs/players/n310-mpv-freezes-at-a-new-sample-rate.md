# N310: mpv freezes when the sample rate of separate audio changes

**Found by** an independent tester, which is a model.

**Symptom.** An SRT encoder with two audio tracks reconnected with 44.1 kHz in place of 48 kHz. mpv froze for good, as with ea79850. Chromium's player and GStreamer continued.

**Cause,** inferred. The packager's audio timescale is the sample rate, and its timestamps count from 1970. libavformat ignores a second `moov`, so the audio's time falls by years, and it then reads only that playlist.

**Open.** No fix was tried. Keeping a rendition's first timescale would round the frame durations, and would not cover a standby or a restarted publisher, which do not know that timescale.
The manual now asks for one sample rate.

**Test.** `TestMPVContinuesWhenTheSampleRateOfSeparateAudioChanges` in `test/players`, expected to fail.
