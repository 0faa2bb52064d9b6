# N216: a reloaded part_duration was pending without a report

**Found by** an independent tester, which is a model.

**Symptom.** After a reload from 200 ms to 500 ms, a connected RTMP encoder kept its parts of 0.2 s, and `status` had no problem. The change came at the encoder's next connection.

**Cause.** The packager reads the key at the start of a run. That is right, because players derive their latency from `PART-TARGET`. But the manual misstated it as immediate, and `status` did not report the pending key as it does for others.

**Fix.** While a connection is cut with an outdated duration, the publisher reports the key as one that needs a restart. A reconnection of the encoder ends that too. The manual says so.

**Cost.** `status --check` fails while the change is pending, as for any such key.

**Test.** `TestReloadedPartDurationNeedsARestartUntilTheEncoderReconnects` in `internal/publisher`. It fails without the fix's calls in `connection.go`. The tester's reproduction passes, also with a reconnection.
