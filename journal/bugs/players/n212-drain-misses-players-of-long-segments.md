# N212: a drain ended before a player of long segments had reloaded

**Found by** an independent tester, which is a model. Release ea79850 has it too.

**Symptom.** GStreamer played 10 s segments, and its edge got SIGTERM just after a reload. The edge closed its port 8 s later, before the next reload, and the player ended with an error.

**Cause.** The drain redirected for a fixed 8 s, and then took every player for moved.

**Fix.** That period is at least the longest target duration of a live rendition, plus 2 s. In the tester's case, GStreamer then continued on the other edge.

**Cost.** With segments over 6 s, a drain takes longer. That one lasted its whole `drain_timeout` of 30 s.

**Test.** `TestDrainOutlastsTheReloadIntervalOfLongSegments` in `internal/delivery`.
