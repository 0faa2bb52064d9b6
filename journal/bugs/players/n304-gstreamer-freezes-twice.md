# N304: GStreamer froze a second time, for the length of an outage

**Found by** an independent tester, which is a model.

**Symptom.** An RTMP encoder returned after 25 s. GStreamer played for 1 s, froze for another 26 s, and stayed that much later. ea79850 does the same.

**Cause.** The fix of [K23](k23-native-players-at-discontinuities.md) exempted timestamps that kept up with the time between the uploads. The player's clock stops while it rebuffers, so it waits for that jump too.

**Fix.** Every jump of over seven segment durations counts. The reproduction now freezes for 7.9 s after the encoder's return, which is the remainder of K23.
A second tester found that this also took the gaps of a returning variant for a jump, and froze a player that had not rebuffered. Their duration no longer counts (`TestTimeThatGapsCoverIsNoJumpOfTimestamps`).

**Cost.** GStreamer misses the first segment after such an outage. A shorter outage still costs it twice its length.

**Test.** `TestGStreamerSkipsOneSegmentOnlyAtAJumpOfTimestamps` in `internal/delivery`. Its case of an outage required the exemption, and now requires the skip.
