# N109: a parent that had been suspended isolated its edges later

**Found by** an independent tester, which is a model.

**Symptom.** A regional was stopped for 4 s with a monotonic clock that omitted that time, and its connections survived. When the other regional was killed 20 s later, every edge answered `503 isolated`.

**Cause.** A child estimates each announcement's age from the sender's clock, and lets the offset grow by only 2% of the elapsed time. The omitted 4 s looked like a queue for 150 s.

**Fix.** When an announcement seems more than 250 ms old, the child pings the parent. A message that follows the answer was sent after the ping, which corrects the offset. Behind a real queue the answer is as late as the messages, and changes nothing.

**Cost.** Up to ten pings a second on a watch whose announcements seem late.

**Test.** `TestSenderClockTellsASuspensionFromAQueue` in `internal/peer`.
