# N393: an outage of the key at a restart left a pull's encrypted section with the old key

**Found by** an independent tester, which is a model, on real processes with a scripted HLS server. It is a regression of an unreleased fix of [N328](n328-pull-keeps-rotated-key.md).

**Symptom.** An encoder restarted and overwrote its AES-128 key, whose requests got 503 until 5 s after the discontinuity. For 30 segments, the served key of the section did not decrypt it. Only the failed requests were reported.

**Cause.** The key has two local names, and `relayResources` fetches it for each. The requests for the section's name timed out, and one for the segments' name then succeeded. hlspush paired the new section with the previous file.

**Fix.** The successful response is uploaded under both names, the section's first.

**Failed attempt.** With the segments' name first, an outage of 13.5 s still failed: that upload released the withheld segment before the section's key arrived.

**Cost.** None.

**Test.** `TestEncryptedSectionGetsTheKeyThatArrivesAfterItsOwnRequestsFailed` in `internal/ingest/hlspull`. The reproduction passes on real processes with nine outages that end 2 to 21.5 s after the discontinuity. No tester has examined the fix.
