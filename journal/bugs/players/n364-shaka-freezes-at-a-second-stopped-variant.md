# N364: default Shaka Player freezes when two variants stop in turn

**Found by** an independent tester, which is a model. **Open.** No fix was tried.

**Symptom.** Each of two RTMP connections was down for 8 s, with 10 s in between. The second 410 gave error 1011 and a freeze of 8.9 to 11.4 s, in 5 of 5 runs, also with a backup edge.

**Cause.** The first gap or 410 disables that variant for 30 s (`maxDisabledTime`). Error 1011 is the second variant's gap, which is critical because no other variant is enabled.
The player then repeats the request that gets 410, and requests the first variant only when the 30 s have ended. In one run without audio it then loaded segments, but stayed frozen for the remaining 55 s.
Shaka Player also disables a variant for 30 s if it drops 15% of its frames (`abr.droppedFrames`), after which one stopped variant of two causes the same freeze.

The redirect that [N347](n347-hlsjs-ends-at-a-second-stopped-variant.md) considers would avoid both 410s.

**Test.** `TestShakaContinuesWhenVariantsRestartInTurn` in `test/players`, expected to fail unless a busy machine delays the second fault past the 30 s.
It excuses only a freeze with a 410 and either the critical error 1011 or no request for the variant that has returned. It turns `abr.droppedFrames` off, because that disabled a variant of the test page's hidden video before any fault.
