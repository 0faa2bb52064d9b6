# N143: default Shaka Player with parts froze after a publisher outage

**Found by** an independent tester, which is a model.

**Symptom.** The only publisher was killed within a segment and returned after 10 s. Shaka Player downloaded every new part, but appended it 10 s ahead of its timeline and stayed frozen.

**Cause,** from a trace inside Shaka Player 5.3.8. Its preload hint got 503, so it avoided that edge, which gave it a new `InitSegmentReference`. `StreamingEngine.initSourceBuffer_` records such a reference as loaded,
but loads it only for an independent part. The reference therefore had no timescale, and without one the player never adjusts its timestamp offset. Any change of pathway within a segment has that effect, until the section's URI changes.

**Fix.** For a script that may be Shaka Player, the playlist with parts repeats `EXT-X-MAP` at each discontinuity, with the discontinuity sequence number as a query. The player loads it beside the first part.
It then continued in both of two runs of the tester's scenario. A drain and an encoder restart did not harm it with whole segments, which are always independent, so those playlists are unchanged.

**Rejected.** Avoiding the 503. The player gives up after 10 s anyway, and a real failover would still have the effect.

**Cost.** An edge knows that a script is not Shaka Player only if it answered its join with steering. Elsewhere hls.js and video.js make one more request at a discontinuity.

**Test.** `TestShakaGetsAnotherMapURIAfterADiscontinuity` in `internal/delivery`.
