# N365: with separate audio, default video.js freezes when its variant stops

**Found by** an independent tester, which is a model. **Open.** No fix was tried.

**Symptom.** The RTMP connection of the playing variant was down for 8 s, while another variant and the audio were live. The player froze for 4.6 to 5 s in 3 of 3 runs, and not with multiplexed audio.

**Cause,** from the player's debug log and buffered ranges in one run. The stopped variant ends with a truncated segment, here of 0.6 s. video.js requests the following gap, gets 404, and switches in time, but continues at the next MSN of the other variant.
Its video buffer therefore has a hole of 0.4 s, and its audio buffer none. Chromium plays the audio for 3 s past the hole without a new frame, and then stalls. After another 1.3 s video.js seeks to the current time, which resumes the video.

**Test.** `TestVideoJSWithSeparateAudioContinuesWhenItsVariantStops` in `test/players`, expected to fail in some runs, because the hole depends on the time of the fault.
It excuses only a freeze after the switch, with a hole in the buffer, and requires that the player recovers.
