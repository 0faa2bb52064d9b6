# N397: a takeover just after an outage omits what a persistent connection delivered during its catch-up

**Found by** an independent tester, which is a model.

**Symptom.** A publisher was down for 12 s behind its socket unit, and the writer stopped as soon as it was back. With a round trip of 70 ms, 3 s were missing without a report; with 30 ms, 1 s. ea79850 repeats the outage instead ([N177](n177-backlog-replayed-at-takeover.md)).

**Cause,** from reading. Every request on the connection gets the first one's queue delay, so the segments that were produced during the catch-up are dated 12 s early. The takeover drops them as already shown.

**Failed attempt.** The first fix of [N338](n338-persistent-connection-stays-in-the-backlog.md) gave the later requests no delay, which [replayed the outage](n380-round-trip-ends-the-backlog.md).
Each upload's age would have to follow from the durations of the media before it, which the listener does not know. That was not built.

**Test.** `TestLaterUploadsOfABacklogHaveAShorterQueueDelay` in `internal/listener` shows that cause, and is expected to fail.

**Fixed** by [one time axis](../../design/storage/one-time-axis.md). The takeover waits for the end of a backlog itself, so only requests that were queued get a queue delay. The test is a plain one. The case was not run again with real processes.
