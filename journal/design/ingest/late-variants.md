# Late variants after restarts and lost uploads

> Align by the encoder's listed durations and numbers. From 31 failures in 12,000 generated cases to none in 26,500.

## Problem

`TestGeneratedEncodersLoseNothing` failed about 1 of 16,000 cases of [the media timeline](media-timeline.md). Four were known by their symptoms: a variant five MSNs off, twice,
and a date off by 0.5 or 2 s. Their inputs had not been recorded, and a case costs up to 100 ms.

## Search

The same generator and checks ran with other weights: 60% of the renditions after the first late or batched, 40% of the keyframe intervals 0.8 s, one or two faults,
and always 3% of the uploads lost. That failed 31 of the first 12,000 cases, and found 52 in all while the causes were corrected. The belief that no such case affects
media was wrong: one published a segment of the previous encoder process under an entry of the new one.

| Defect | Correction |
|---|---|
| With uneven segments, three known durations rejected the encoder's numbers, and media time gave an MSN one off. This was more than half of the first failures | Media carries the listed durations before it, and the sequencer counts through them. |
| The overlap with a sibling's head was measured by dates, whose origin each process of the publisher chooses anew | The encoder's number in the head gives it. |
| The origin of the dates rose for a variant that had not resumed, and fell by a missed segment | For the same encoder, it follows from the heads and the listed durations. |
| At a takeover, the date of the first subtitle was raised alone | The origin rises for all renditions. |
| Variants stopped being siblings when the only known duration of one was unusual | Listed durations count, and one head is no evidence against it. |
| A saved time, relative to late subtitles, outranked a sibling with the same numbers | The sibling comes first. The snapshot shows equal numbers even if the playlists no longer overlap. |
| A batch overlapped a discontinuity that its sibling had before a restart | It is reported as lost, as it is without the restart. |
| A variant's first record after a takeover got the audio's MSN, or an MSN of an earlier period, or was ignored by its siblings | It gets the variants' minimum, and the sibling relation is symmetric. Earlier media is reported. |
| A stopped variant got one gap for each shorter audio segment | Its gaps have its own duration. |
| An upload whose playlist was lost stayed until the next encoder process listed that name | An upload from before the restart that another rendition has shown belongs to the old process. |

`TestRareBroadcastsLoseNothing` has a case for each. The final code passed all 52, and 26,500 new cases: 22,500 with these weights, a third of them with
an encoder that was already running, and 4,000 with the test's own. The two batches before the last corrections failed 5 of 59,500, so rarer failures probably remain.

A first rule for stale uploads used the time at which the old process's next playlist was due. A batch 18 ms later disproved it.

## Subtitles after a healed split

Promise seed 9016 listed a subtitle after the discontinuity of a healed split, although it preceded audio before that discontinuity. The sequencer had
forgotten the earlier period when the batch arrived. Late subtitles now stay in that period. If the other side has used their MSN, they are reported as lost, as at a takeover.
This was derived from the violation and reproduced in `TestLateSubtitlesStayBeforeTheDiscontinuityOfAHealedSplit`; the run's logs were not read.

Seed 9170 violated the same rule after a publisher restarted with an old disk. Its snapshot preceded the encoder's start, so the late batch of subtitles could
not continue their head. The head's own time now shows as well that the encoder was running.
