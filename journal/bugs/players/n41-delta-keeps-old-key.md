# N41: delta updates omitted `METHOD=NONE`

**Found by** an independent tester, which is a model.

**Symptom.** An AES-128 stream changed to clear segments. In 21 of 23 delta updates, the key of the skipped segments applied to the clear ones after the merge. With fMP4, it also applied to the repeated `EXT-X-MAP`.

**Cause.** The renderer assumed that no key is in effect after `EXT-X-SKIP`. The existing property test parsed each delta by itself, and so shared the assumption.

**Fix.** The renderer cancels the skipped keys where the next map or segment lacks them, and still repeats those that stay. That is right whether or not a client carries keys over the tag. It costs at most one line.

**Test.** `TestMergedDeltaGivesEachSegmentAndMapItsOwnKeys` in `internal/playlist`.
