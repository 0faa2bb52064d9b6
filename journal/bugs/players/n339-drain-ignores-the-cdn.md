# N339: a draining edge sent nobody to the CDN

**Found by** an independent tester, which is a model.

**Symptom.** An edge drained while no other edge had room. It redirected no playlist and exited after 8 to 10 s, so GStreamer, mpv and Chromium's player ended, although the CDN served the stream.

**Cause.** `redirectSession` served the playlist if it found no edge. Only a redirect prolonged the drain, so the viewers counted as moved once the redirect period had passed.

**Fix.** A draining edge without a target redirects to the CDN, with the same adaptations as for another edge. It does so only while another edge is healthy, because the CDN needs one. A JavaScript player is [not redirected](n385-videojs-freezes-at-a-drain-to-the-cdn.md).
Without a CDN, a player that uses no backup edge prolongs the drain until `drain_timeout`, and moves if room appears. In the tester's scenario GStreamer then played on, and mpv until `drain_timeout`, as in any drain without a shared host name.

**Not changed.** A lagging edge without a target keeps its viewers. The lag may be common to all edges, including those that supply the CDN.

**Cost.** Such a drain can last until `drain_timeout`.

**Test.** `TestDrainWithoutRoomRedirectsToTheCDNOrContinues` in `internal/delivery`.
