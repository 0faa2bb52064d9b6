# N306: a delayed first segment misaligned the variants for the whole broadcast

**Found in** the long `TestManyColdStreamsRunBesideTheMainStream` with a [starved publisher](../../design/testing/cost-of-fixes.md), and traced by a developer (a model).

**Symptom.** Viewers got a segment twice or missed up to three, in each of three runs on two cores. Every logged case was a change of variant: one MSN and date stood for different encoder segments.
With real processes, it takes an HLS encoder without dates whose second variant's first upload is 4 s late, and whose next round is 3 s late. ea79850 does the same.

**Cause.** The first variant had been silent for three target durations, so the late one counted as an encoder that had restarted with other names. It started a run, which the first variant joined by its time of arrival.

**Fix.** A variant's first playlist starts no run if the newest run has declared it, began under 10 s earlier, and is at most one segment ahead. The numbers then align it.

**First attempt.** It required equal numbers, and that the multivariant playlist was assigned to a process. 17 of 200 streams still got a second run, because neither holds while the publisher is starved.

**Result.** One run had no discontinuity and no repeated or missing segment. The test still fails on two cores, by its delay limits.

**Limit.** By reading, a first upload that is over 10 s late, while all other variants are silent, still starts a run and can misalign variants without dates.

**Test.** `TestDelayedFirstSegmentOfAVariantStartsNoRun` in `internal/ingest/hlspush`.

An independent check found that the first version added a discontinuity if a first playlist was lost and the encoder restarted with continued numbers. Such a playlist no longer completes the first round (`TestRestartAfterALostFirstPlaylistGetsOneDiscontinuity`).
A tester found that the successor of an encoder that died in its first round joined the dead run. A multivariant playlist that is uploaded again after the siblings' last listing now rules that out (`TestSuccessorOfAnEncoderThatDiedInItsFirstRoundStartsARun`).
