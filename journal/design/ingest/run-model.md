# One model of an encoder's run

> A run owns its sections and keys, the newer of two runs is published, and the pull passes typed segments. Scenarios with a wrong section or key fell from 28 to 2 or 3 of 1,000 with timestamps, and to 0 with run identifiers. The code did not become smaller.

## Problem

Over 20 known issues gave viewers a wrong section, key or timeline. `hlspush` inferred which of two encoders had sent an upload from
arrival times: a predicted clock for each process, ties, rivals and a standby ladder. Each fix there caused others. `hlspull` knew which
section belonged to a segment, and lost that by rendering a playlist for `hlspush` to parse.

## Design

**Push.** A history is what one run listed in one playlist. It owns the section that it had for its first segment. The store keeps the
last few uploads of each path, so a segment takes the version that was sent before it. The evidence for a listing or a body is, in order:

1. The directory `run=ID`. Its files keep that prefix, so two runs share no name. This needs no inference at all.
2. The playlists' contents: first number, window length, dates and durations.
3. The timestamps, through `internal/mediatime`. An AES-128 segment is decrypted for them if its key was uploaded.
4. That a body arrives with its listing, with a margin of 100 ms.

If that does not decide and the runs' files are equal, the segment is published between discontinuities, which is right under both
readings. If the files differ, they are marked ambiguous, and no segment uses them until they are uploaded again. A superseded run keeps
pairing its own uploads, which keeps them from the newer run, and resumes with its last three segments if the newer stops first.

**Pull.** A response for a section is bound to a span of entries only if it equals the previous span's, if a later playlist extends the
span, or if it is an AES-128 key that decrypts the segment. A SAMPLE-AES key has one span for each entry. This replaced the local playlist,
`previous-` copies, the verdicts at a stream's start and the delegation of keys to `hlspush`.

## Measurements

`TestRunModel` draws up to three processes with overlaps, and lost, slow, retried and repeated uploads. Its oracle knows only what was
produced and what was published or reported. The table counts scenarios of 1,000, with the same seeds. The old code ignores timestamps.

| Violation | cf66230 | Playlists only | Timestamps | `run=ID` |
|---|---|---|---|---|
| Wrong section or key | 28 | 3 | 2 | 0 |
| Parts of two runs in one segment | 8 | 4 | 0 | 0 |
| Repeated or reordered segment | 25 | 5 | 1 | 0 |
| Missing discontinuity | 33 | 7 | 0 | 0 |
| Silent loss | 203 | 0 | 0 | 0 |
| Stream stops without a reported conflict | 11 | 2 | 0 | 0 |
| Reported refusal | 31 | 28 | 3 | 0 |

The old column is from the first version of the oracle, so it is not exactly comparable. That version also counted 28 scenarios with the
other run's entry at the same number, and a change between two runs with one section and continuous timestamps as a missing
discontinuity. Both are right for a viewer, and are now allowed. Most of the old silent losses are a second encoder's segments, which had one
report without their names. The design was debugged on these seeds. The unseen seeds 100,000 to 100,999 gave:

| Violation | Playlists only | Timestamps | `run=ID` |
|---|---|---|---|
| Wrong section or key | 4 | 3 | 0 |
| Parts of two runs in one segment | 7 | 1 | 0 |
| A body under another segment's entry | 5 | 4 | 0 |
| Repeated or reordered segment | 3 | 1 | 0 |
| Missing discontinuity | 11 | 2 | 0 |
| Silent loss, or a stop without a report | 0 | 0 | 0 |
| Reported refusal | 30 | 10 | 0 |

`TestPullModel` has restarts, overwritten files, and failed, slow and cached responses, but no two encoders that write one directory at once.
5 of 1,000 scenarios fail, all with a SAMPLE-AES key: four wrong keys and one missed restart. Of 1,000 unseen ones, 7 have a wrong key. One of those is AES-128: until a key has
decrypted a segment, the pull cannot tell a rotated key from one that only players parse. The model was not run on the old code, whose output has another type.

ffmpeg 5.1 (fMP4 and MPEG-TS, numbers from 0 and from the clock, with and without `run=ID`) and Shaka Packager 3.4.2 run three overlapping
processes with different picture sizes in `test/ingest`, and every period must decode. GStreamer 1.22 has no HLS sink that uploads, so it is pulled, with a restart.

## What failed, and wrong guesses

- **The size.** The aim was about 3,000 fewer lines than 8,271. The result is 8,602. The inference about two encoders was about 1,100 lines, not 3,000.
  Its replacement must keep the older run apart, resume it and read timestamps, and is about as long. I-frame playlists and run identifiers are new.
  The remainder is the pairing of one encoder's opaque uploads and the restoration after a restart of the publisher, which the tests record as real behaviour.
- **Leaving the older run publishing until the newer had a segment** split the renditions between two runs, and one of them never returned.
- **Treating an I-frame playlist as a source with its own inference** had no bodies to infer from. Its ranges are now cut from the appended segment.
- **A predecessor counted as live for two listing timeouts.** Real Shaka Packager showed that this refuses an ordinary overlap: both count from 0, so
  the successor reaches the predecessor's last number within seconds. The model had counted those as permitted refusals. The predecessor must now be due.
- **A run that pauses and then passes the other's number in a burst** was separated by the old clocks. With different sections, no dates and equal timestamps,
  it is now refused. That is a loss of liveness, accepted because the clocks gave wrong sections when an upload was late.
- **The release cf66230 keeps a path contested for good** after an overlap. Discarding such a file stopped the stream at the upgrade, which only a run
  with that binary showed. The file is now discarded only if the snapshot also has a running second encoder.
- **The pull waits one segment** for a section that it has not seen, also after expiry, which [N354](../../bugs/ingest/n354-wait-after-expiry-turns-a-variant-into-gaps.md) had removed. Nothing else excludes a restart that is not listed yet.

## The known issues

- Ended: N227, N255, N259, N296, N298, N327, N376, N377, N384, N388, N391, N394 and N396. N387 ended in the sequencer. N296 ended in its test; a burst of wrapping names without timestamps is part of N295.
- Reported refusals: N297, N386, N399 without timestamps, the pull's half of K8, and N328 for an AES-128 key that has decrypted a segment.
- Remaining, only without `run=ID`: N295, and the push's half of K8 without timestamps.
- Remaining: K11, because nothing that arrives shows it, and N328 for a SAMPLE-AES key with slow or cached responses, or an AES-128 key at a pull's start.
- K7 is unchanged. The sequencer cannot give trailing audio the earlier period without a gap in it, at which players stall.

## Tests that were deleted or changed

Every test below still checks that no segment has another run's section or key.

| Test | Change and reason |
|---|---|
| FirstEncoderKeepsItsLadderAfterASecondOne | Now `TestFirstEncoderResumesWithItsLadderAfterASecondOne`. The newer run is published, so the first must return after it, and the second's renditions may have records. |
| `TestOverlappingEncodersKeepTheirOwnSectionsAndKeys` | Expects the first encoder from the end of the overlap. |
| SecondEncoderThatUploadsAtTheSameTimesCostsTheFirstNoSegment | Now `TestSecondEncoderThatUploadsAtTheSameTimesReplacesTheFirstWithoutALoss`. |
| `TestSecondEncoderOfOneSharedVariantCausesNoGapInAnother` | Gaps are allowed only while the second encoder, which lacks that variant, is published. |
| `TestRestartedPublisherGivesNeitherEncoderTheFilesOfTheOther` | Always expects the refusal. Either encoder may be heard first. **Weaker in liveness.** |
| `TestPauseGivesNeitherOfTwoEncodersTheOthersSection` | Accepts a reported refusal with different sections and no dates, and a last segment of the encoder that stopped last. **Weaker in liveness.** |
| `TestPausedEncoderThatResumesBesideItsReplacementKeepsItsSection` | Expects the refusal instead of five records. **Weaker in liveness.** |
| `TestSuccessorKeepsItsSectionIfTheLastPlaylistStartsAtItsFirstNumber` | Was an expected failure with a wrong section. Expects the refusal. |
| StreamContinuesWhenOneOfTwoTiedEncodersStops | Now `TestOverlapAtOneNumberIsDecidedByTimestamps`, with timestamps in place of fragment numbers, and a longer overlap. |
| `TestSegmentsOfADiscardedTieAreReported` | Expects no violation at all, in place of a report of two encoders. |
| SegmentsThatWaitForAReplacedSectionAreNotReported | Now `TestSectionThatIsReplacedWithoutADiscontinuityIsRefusedUntilItIsResent`. The input has two readings. |
| `TestRandomSingleEncoderKeepsTheInvariants` | Five known seeds in place of eleven. |
| The pull's recorders | Take typed segments. They compare the section and keys of each, where they parsed the local playlist. `TestKeysTagsAndLimits` no longer sees tags, which are not rewritten any more. |
| The fuzz test of the local playlist | Now `FuzzWindow`. There is no local playlist. |
| ResumedPullWithALostKeyKeepsThePlaylistLength | Deleted with the local playlist. `TestResumedPullWithholdsTheSegmentsOfALostKey` has the case. |
| ClearRenditionStartsAtTheRestartOfAnEncryptedOne, LeadingAndTrailingRenditionsStartOnOneSideOfADiscontinuity, RenditionThatTrailsByOverTwoSegmentsStartsAtTheSameDiscontinuity | Now `TestRenditionsThatStartOnBothSidesOfADiscontinuityGetEqualSequenceNumbers`, which checks the sealed numbers in 30 cases in place of where the renditions start. |
| KeyThatIsOverwrittenBeforeItsOnlySegmentIsListedIsFetched | Now `TestSegmentWhoseKeyIsOverwrittenBeforeItIsListedIsReported`. |
| UnansweredRequestForAConstantSampleKeyDelaysNoPart | Now `TestPartsThatWaitForTheirSampleKeyAreReported`. Not waiting would risk a wrong key. |
| PullFollowsAnUnseenRestartThatRepeatsItsBytes | Now `TestUnseenRestartThatRepeatsItsBytesIsReported`. |
| BacklogWithAnotherSectionIsRelayedWithoutAWaitAfterExpiry | Now `TestBacklogWithAnotherSectionIsRelayedWithTheNextSegmentAfterExpiry`. |
| `TestBacklogBeforeARestartKeepsItsKeyAndSection` | After expiry, segment 104 is reported in place of getting the pull's copy. |
| The SAMPLE-AES tests in `lost_key_test.go` | A new stream starts at 101 in place of 98. The case of an expired discontinuity is `TestSampleKeyThatChangedWhileSegmentsExpiredReachesOnlyLaterSegments`. The outage in `TestSampleKeyThatChangesAtADiscontinuityLosesNoSegment` is 1 s in place of 3 s, because a longer backlog is now reported. |
| `TestKeyThatRotatesUnderOneNameIsFetchedAgain`, `TestOutageOfTheKeyServerLosesNoSegment`, `TestOpaqueKeyThatDiffersInEachResponseIsUploadedOnce` | Check each segment's key in place of counting uploads of the key. |
| `TestNewStreamPublishesNoSegmentWithALaterKey` | With a key that only players parse, it starts at 98 in place of 99. |

## Independent check

A tester, which is a model, compared these tests with cf66230, traced the remaining seeds, and ran 87 scenarios with ffmpeg 5.1 and GStreamer on real processes. The figures above precede its fixes,
[N430](../../bugs/ingest/n430-pull-ends-second-broadcast.md) to [N433](../../bugs/ingest/n433-publisher-restart-at-overlap-start.md) and [N438](../../bugs/ingest/n438-survivor-in-superseded-history.md). The models had no restart of the publisher, no `EXT-X-ENDLIST` in a pull, and no pulled numbers from the clock.

The list above lacked two changes. `TestBacklogWithAnotherSectionIsRelayedWithTheNextSegmentAfterExpiry` also loses the first three segments, with a report. `TestRestartWithoutADiscontinuityTagMixesNoByteRanges` and the other former
expected failures are plain tests. No replacement permits a wrong byte.

| Test | Does the input have two readings? |
|---|---|
| `TestRestartedPublisherGivesNeitherEncoderTheFilesOfTheOther` | No. The numbers are at least 8 apart. This is [N435](../../bugs/ingest/n435-restart-in-overlap-is-refused.md) |
| `TestPauseGivesNeitherOfTwoEncodersTheOthersSection` | Yes if an encoder pauses. A pause of the publisher may no longer end in a refusal, and only the other encoder's segment may follow the last period |
| `TestPausedEncoderThatResumesBesideItsReplacementKeepsItsSection` | Yes, but only if an encoder may run ahead of real time, which the adapter permits |
| `TestSuccessorKeepsItsSectionIfTheLastPlaylistStartsAtItsFirstNumber` | Yes, if either process's uploads may be 0.8 s late |
| `TestSectionThatIsReplacedWithoutADiscontinuityIsRefusedUntilItIsResent` | Yes, as its comment says |

`TestRunModel` only logged its refusals, and now bounds them. `TestSecondEncoderThatUploadsAtTheSameTimesReplacesTheFirstWithoutALoss` checks the second encoder's whole period.
`TestPulledTagsAndTitlesStayWithTheirSegment` restores the check that `TestKeysTagsAndLimits` lost.
