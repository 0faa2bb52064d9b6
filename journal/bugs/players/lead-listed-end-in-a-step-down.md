# Lead: the redirect to a lower variant kept `segrelay-listed`

**Found by** a model, by reading. Reproduced in a unit test, not with real players, and fixed.

**Symptom.** Chromium's player or GStreamer is redirected to another edge, which steps it down. The parameter names an MSN of the refused variant. If the lower variant has lower numbers, the edge holds the request for 8 s and answers 503, which ends those players.

**Fix.** The redirect omits the parameter unless the lower variant continues the numbers. With equal numbers it stays, because it keeps the playlist from moving back.

**Test.** `TestStepDownKeepsTheListedEndOnlyForTheSameNumbers` in `internal/delivery`.
