# N123: a takeover ended default Shaka Player with error 3000

**Found by** independent testers, which are models.

**Symptom.** After a few percent of the takeovers of a stream with multiplexed AAC, every Shaka viewer of whole segments froze for good.

**Cause.** The fix of N97 edited the first audio frame of each fragment that the packager wrote. A takeover drops leading frames and writes its own fragment, which missed that step.

**Fix.** `joinParts` applies `avoidSEIHeader` too. The cost is that of N97.

**Test.** `TestFirstAudioFrameOfAJoinedPartNeverResemblesAnSEIUnit` in `internal/ingest/packager`. The tester's script passes four takeovers with the real player.
