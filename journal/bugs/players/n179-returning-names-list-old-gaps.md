# N179: when earlier playlist names returned, their viewers briefly got an older playlist

**Found by** an independent tester, which is a model. It was a regression of the fix for [N136](n136-renamed-audio-freezes.md).

**Symptom.** Two encoder and publisher pairs with different playlist names took over from each other. At the return, a URL of the first names served its old playlist for about 0.4 s, up to 10 MSNs behind.

**Cause.** The redirect ends when any rendition carries the returning ladder, which may be before this rendition's own records arrive. The edge waited for them only for players that cannot switch, and only within 8 MSNs.

**Fix.** After a redirect to another name, the edge holds every player's reload until the rendition has media of a later run, or has passed the replacement's MSN. The tester's scenario then showed no decrease.

**Cost.** The hold lasts up to three target durations. Only an edge that has made the redirect holds the reload.

**Test.** `TestReloadWaitsForTheMediaOfAReturningName` in `internal/delivery`.
