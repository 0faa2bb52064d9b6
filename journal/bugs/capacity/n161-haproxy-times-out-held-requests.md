# N161: the documented HAProxy timed out Chromium's held reloads

**Found by** an independent tester, which is a model.

**Symptom.** With 6 s segments, Chromium's native player ended with a parse error after a pause of 0.7 s. Its reload had got 504.

**Cause.** [N112](../operation/n112-haproxy-long-reloads.md) gave the long timeout only to requests with `_HLS_msn`. An edge also holds the reloads of Chromium's player, and preload hints.

**Fix.** The configuration sends both to the backend `reloads`. The reproduction now survives 14 pauses without a 504. Two of them freeze the player for 4 to 5 s, as they do without HAProxy.

**Failed attempt.** Sending every playlist there is a simpler rule. But ffmpeg then froze for 1.6 to 1.8 s when its edge hung, against 1.3 to 1.4 s, and GStreamer for up to 1.8 s against 0.9 s.

**Cost.** The player, not HAProxy, repeats such a request if it was waiting on a hung edge.

**Tests.** `TestDocumentedHAProxyWaitsForChromiumsReloadAndAHint` in `test/routing`. `TestPlayersSurviveEdgeLossBehindHAProxy` covers the hang.
