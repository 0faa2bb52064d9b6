# N274: a grant ignored a failed copy of open parts, and one MSN got two segments

**Found by** the long promise check with seed 27011, once, on two cores that seven other clusters shared.

**Symptom.** The standby replaced a late writer. One origin listed a segment of a single part from the old writer, and the other listed the new writer's segment under the same MSN.

**Likely cause,** from the logs and the code. Both origins had answered, so the grant skipped nothing. The copy of the open parts has 0.6 s, and `recoverOpenSegments` discards its result.
The granting origin had consent but not the part, and the other origin's own grant never came. A unit test shows that grant; the seed was not replayed.

**Open.** Nothing was tried, for lack of time. The origin could refuse the claim while that copy fails, and then skip MSNs as it does for [an unreachable holder](k1-msn-used-twice.md).
That would also delay every takeover of parts beside a slow origin, which needs the fault tests first.

**Test.** The expected failure `TestGrantCoversThePartsOfAHolderThatFailsAfterTheSurvey` in `internal/origin`.
