# N274: a grant ignored a failed copy of open parts, and one MSN got two segments

**Found by** the long promise check with seed 27011, once, on two cores that seven other clusters shared.

**Symptom.** The standby replaced a late writer. One origin listed a segment of a single part from the old writer, and the other listed the new writer's segment under the same MSN.

**Likely cause,** from the logs and the code. Both origins had answered, so the grant skipped nothing. The copy of the open parts has 0.6 s, and `recoverOpenSegments` discarded its result.
The granting origin had consent but not the part, and the other origin's own grant never came. A unit test shows that grant; the seed was not replayed.

**Fix.** If the other origin does not answer that copy in time, the grant skips MSNs, as it does for [an unreachable holder](k1-msn-used-twice.md). Refusing the claim instead would delay every takeover of parts beside a slow origin.

**Cost.** Numbers jump forward at such a takeover. The unit test shows the fix; the starved run that first showed the bug was not repeated, so its cause remains a likely one.

**Test.** `TestGrantCoversThePartsOfAHolderThatFailsAfterTheSurvey` in `internal/origin`.
