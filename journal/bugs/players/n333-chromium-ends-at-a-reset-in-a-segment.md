# N333: Chromium's native player ends if its connection is reset early in a segment

**Found by** CI, in `TestDefaultPlayersDoNotFreezeWhenTheirEdgesAddressMoves`. **Open.**

**Symptom.** The edge's machine was lost during the download of a segment. The neighbor reset the connection 0.54 s later, and the player ended with `DEMUXER_ERROR_COULD_NOT_PARSE`.
With 24 cuts of the emulated machine timed to the players' requests, it happened twice, after 18,312 and 25,552 bytes of the body.

**Cause.** Chromium's network stack repeats a request only if its connection was reused and no header has arrived. After the header, `ResourceMultiBufferDataProvider::DidFail` repeats it only if `pos_ != 0`,
which counts complete blocks of 32 KiB. Between the two nothing repeats it, and `HlsRenditionImpl::OnSegmentData` ends playback for any failed read.

A proxy held one response of each player for 0.65 s and then reset its connection. The segments had 52 kB:

| Reset | Chromium's native player | hls.js, Shaka Player, video.js | ffmpeg, ffplay, mpv |
|---|---|---|---|
| Before a segment's header | Continues | Continue | Continue |
| After 8,000 bytes of a segment | **Ends** | Continue | Continue. ffplay's log shows that it omits the rest of that segment |
| After 33,000 bytes | Continues | Continue | Continue |
| Before a playlist's header, or after 100 bytes | Continues | Continue | Continue |

| Answer of the server or neighbor | Result |
|---|---|
| Send the first 32 KiB as three short 206 responses, each within one TLS record, so that each arrives whole or not at all. The loader requests the rest after 25 ms | Its cost was measured through a proxy, and it was rejected. Every segment takes three more round trips. With 100 ms per request, 22 of 80 requests for video were for the highest variant, instead of 26 of 29. It also needs TLS, and no proxy that splits records |
| Send the header and 32 KiB in one burst | Rejected by reading. A TLS record holds 16 KiB, so the interval only becomes shorter, and the congestion window can still split the burst |
| End the body by closing the connection, which the loader takes for a short response | Rejected by reading. It needs HTTP/1.1 and a connection for each segment, and the protocol is chosen before the player is known |
| No reset | The request then waits for the lost machine |

**Remedy.** The page must load the stream again after the element's `error` event, or use the segrelay player.

**Tests.** `TestChromiumContinuesAfterAResetDuringASegment` in `test/players` forces the reset. It requires playback after a reset before the header and after 32,768 bytes, and is expected to fail after 32,767.
The tests with a fault at a random phase excuse only this player's parse error directly after the reset of a segment's request that was in progress at the fault and had under 32 KiB.
`TestEndAtSegmentResetMatchesNoOtherFailure` checks that rule.
