# N435: a publisher's restart in an overlap refuses both runs (open)

**Found by** an independent tester, which is a model, in a changed test, and with ffmpeg on real processes.

**Symptom.** Two runs without `run=ID` have different sections, and the publisher restarts. The rendition has only gaps until an encoder restarts, with a report. cf66230 continued with the older run, which helped if the newer one stopped first.
With numbers from the clock, it gave that run the wrong section.

**Cause.** The snapshot keeps neither section. If the runs' numbers or timestamps are far apart, the input has only one reading, so the refusal is needless.

**Failed attempt.** The snapshot kept each run's file and last number, and a segment got the file of the only run that could have reached its number in real time. Of 1,000 scenarios with timestamps,
those that stop fell from 58 to 31, but wrong sections rose from 6 to 13. The older run also got the newer one's multivariant playlist, and the run that was heard second revived a stream after `stream end`.
The refusal hides all that. A fix must restore each run as a history, with its start, clock and playlist, and not only its file.

**Test.** `TestRestartedPublisherContinuesAnOverlapWithDistantNumbers` in `internal/ingest/hlspush` is expected to fail.
