# N364: default Shaka Player freezes when two variants stop in turn

**Found by** an independent tester, which is a model. **Open.** No fix was tried, and it has no test.

**Symptom.** Each of two RTMP connections was down for 8 s, with 10 s in between. The second 410 gave error 1011 and a freeze of 8.9 to 11.4 s, in 5 of 5 runs, also with a backup edge.

**Cause,** inferred from the timing. The first 410 disables that variant for 30 s (`maxDisabledTime`). The redirect that [N347](n347-hlsjs-ends-at-a-second-stopped-variant.md) considers would avoid both.
