# N50: players that overflowed to the CDN defeated its cache

**Found by** independent testers, which are models.

**Symptom.** Five segrelay players that an edge had redirected caused 2.4 to 3.2 fetches of each segment.

**Cause.** The player decided on CMCD once, at the join. The redirect and the samples' cache keys kept the parameter.

**Fix.** The player decides for each request, the redirect omits the parameter, and the samples leave it out of their keys, which covers other players too. There is no cost.

**Tests.** `TestRedirectToTheCDNOmitsCMCD` in `internal/delivery`, and `TestSampleCachesShareCopiesAndSurviveAnEdge` in `test/routing`.

The testers' script knows only the earlier sample's one edge, so its set-up fails. A copy that substitutes both edges, and is otherwise unchanged, passes.
