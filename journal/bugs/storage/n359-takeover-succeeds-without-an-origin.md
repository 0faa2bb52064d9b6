# N359: `stream takeover` reported success on a publisher that reached no origin

**Found by** an independent tester, which is a model.

**Symptom.** The writer was cut off from both origins, and the standby took over. `stream takeover` on the former writer exited with 0 and changed nothing.

**Cause.** The command trusted the publisher's own role, which stays `active` until an origin tells it of the higher epoch.

**Fix.** On an active publisher, the command waits for an origin's next inventory. If that shows a higher epoch, it claims the stream. If none arrives within 5 s, it fails with `no origin has answered`.
The tester's reproduction now exits with 1, and succeeds after the link has healed.

**Cost.** On the writer, the command takes up to 0.6 s longer.

**Test.** `TestTakeoverOnTheWriterRequiresAnOriginsAnswer` in `internal/origin`.
