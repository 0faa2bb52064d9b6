# N365: with separate audio, default video.js freezes when its variant stops

**Found by** an independent tester, which is a model. **Open.** No fix was tried, and it has no test.

**Symptom.** The RTMP connection of the playing variant was down for 8 s, while another variant and the audio were live. The player froze for 4.6 to 5 s in 3 of 3 runs, and not with multiplexed audio. The cause was not traced.
