# N43: with `cut_through`, an interrupted transfer blocked joins, caused second fetches or marked healthy parents corrupt

**Found by** two independent testers, which are models.

| Symptom | Cause | Fix |
|---|---|---|
| Both origins died in the middle of a segment, and joins on a cold edge got 503 | A relay forwarded the dead prefix to every new fetch. The child took it for an arriving body, which suspends backfill | The prefix is cleared when its fetch ends |
| A shield hung in the middle of a segment. The edges left their healthy regional, and fetched the segment twice | A body that had begun counted as held by the parent, which therefore got no time for its own failover | A body that has stalled for 100 ms does not count as arriving while the parent does not announce the segment |
| After a takeover replaced the half-forwarded segment, a whole subtree failed over with `reason=corrupt` | The parent ended the response inside the frame, which a child cannot tell from damage | The parent adds the trailer `Segrelay-Withdrawn`. The child retries there, and counts the retry as `lag` |

**Protocol.** The trailer is new. An earlier release ignores it, and fails over as before.
A rolling upgrade of eight nodes from ea79850 with `cut_through`, edges first, delayed no segment by more than 0.14 s, and none of four viewers skipped a number.

**Cost.** A child leaves a parent that hangs while it forwards after the longer deadline of a waiting parent, as it does without `cut_through`.

**Tests.** `TestStalledForwardedBodyDoesNotCountAsArriving` and `TestWithdrawnFrameDoesNotMarkTheParentCorrupt` in `internal/upstream`.
