# N510: a held steering response returned the segrelay player to the edge that it had just left

**Found by** CI, as one failure of `TestPlayerFailsOverInABrowserThatWronglyReportsOffline` in about twelve runs, with a freeze of over 1.5 s.

**Cause.** The backup holds a steering request for 1.25 s, and answers it for the pathway that the request names. If only the viewer's own requests to the home edge fail, that edge is still healthy
in the reports, so the answer lists it first. The player had failed over by setting `pathwayPriority`, which carries no penalty in hls.js, so the answer moved it back. In the failing run hls.js then requested no further segment.

**Fix.** If the player's pathway differs from the one in the request, it stays first.

**Test.** `TestSteeringResponseFromBeforeAFailoverDoesNotUndoIt` in `test/players` failed in two of two runs without the fix, and passed in five of five with it.
