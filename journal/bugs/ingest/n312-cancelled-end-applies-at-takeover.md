# N312: a cancelled `stream end` ended the stream at the next takeover

**Found by** an independent tester, which is a model.

**Symptom.** The operator ran `stream end` on the standby of a live stream, and interrupted it. A takeover within 5 s, by command or after a crash of the writer, published `EXT-X-ENDLIST`.

**Cause.** The request waits up to 5 s for the epoch, and outlived the command.

**Fix.** A request that fails or is interrupted is withdrawn, and so is one that still waits when `stream takeover` is run. An end that has been sealed stays due.

**Test.** `TestCancelledEndDoesNotApplyAtATakeover` in `internal/publisher`. The tester's reproduction passes.
