# N362: a failed `stream takeover` applied when the link healed

**Found by** an independent tester, which is a model.

**Symptom.** `stream takeover` failed on a standby that reached no origin. If the link healed within a few seconds, the healthy writer was replaced. A stream that the operator had ended went live again, however late the link healed.

**Cause.** A forced claim waited for its connection for up to 8 s, and so outlived the command. The publisher also exempted its encoder from the operator's end before it had the epoch, and kept that after a failure.

**Fix.** When the command fails or is interrupted, the publisher stops forcing and aborts the forced claims whose answers have not begun. It exempts the encoder only after a success.
With real processes, the writer stayed when the link healed 0 or 1 s after the failure, and the ended stream stayed ended.

**Cost.** The new broadcast of an ended stream begins when the command succeeds, and not when it starts.

**Limit.** An origin that received the claim before the failure may still grant it. The stream then changes its writer, but stays ended if it was.

**Tests.** `TestFailedTakeoverDoesNotApplyWhenTheOriginAnswersAgain` in `internal/origin`; `TestOnlyASuccessfulTakeoverRestartsAnEndedStream` in `internal/publisher`.
